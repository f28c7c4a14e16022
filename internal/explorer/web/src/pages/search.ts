import { fetchJson, pollResource } from "../api";
import { type Page, renderCard, renderHeading, renderResource, renderUserText } from "../components";
import { patchContent } from "../dom";
import type { Network } from "../types";
import { buildUrl, getLedgerUrl, getMessageUrl } from "../urls";
import { renderLedgerTable } from "./network";

/** Opens the message or the ledger that the query names, or lists the ledgers whose names contain it. */
export function showSearch({ root, parameters, signal, redirect }: Page): void {
  const query = (parameters.get("q") ?? "").trim();
  if (query.includes("/")) {
    redirect(getMessageUrl(query));
    return;
  }
  const render = () => {
    const { ledgers = [], retired_ledgers: retiredLedgers = [] } = network.value ?? {};
    const matches = [...ledgers, ...retiredLedgers].filter(({ name }) => name.toLowerCase().includes(query.toLowerCase()));
    const match = matches.length === 1 ? matches[0] : matches.find(({ name }) => name === query);
    if (match) {
      redirect(getLedgerUrl(match.name));
      return;
    }
    if (network.value && matches.length === 0 && query.toLowerCase() === "failed") {
      redirect(buildUrl("failed"));
      return;
    }
    patchContent(
      root,
      renderHeading(
        ["Search: ", renderUserText(query)],
        "Enter a ledger's name, or a message ID in the form source/destination/application/sequence.",
      ),
      renderResource(network, () => renderCard("Ledgers", "", renderLedgerTable(matches))),
    );
  };
  const network = pollResource(() => fetchJson<Network>(buildUrl("api/network"), signal), signal, render);
  render();
}
