import { convertError, fetchJson, type Resource } from "../api";
import {
  type Page, renderBytes, renderCard, renderDirection, renderFields, renderHeading, renderMessageLink, renderNotice, renderProtocol,
  renderResource, renderTable, renderUserText, renderVerdict,
} from "../components";
import { type Child, createElement, patchContent } from "../dom";
import { formatTime } from "../format";
import type { ValidProof, Verification } from "../types";

export function showVerify({ root, signal }: Page): void {
  const text = createElement("textarea", { "aria-label": "Proof as JSON", placeholder: "Paste the output of hopgate proof", spellcheck: "false", required: "", rows: 9 });
  const file = createElement("input", { type: "file" });
  const form = createElement("form", "proof-form", text, createElement("div", "actions", createElement("button", "primary", "Verify"), createElement("label", "muted", "or upload a JSON or binary proof ", file)));
  const output = createElement("div", { class: "stack", "aria-live": "polite" });
  let latest: Resource<Verification> | undefined;
  const verifyProof = async (body: BodyInit) => {
    const resource: Resource<Verification> = (latest = {});
    patchContent(output, renderResource(resource, renderVerification));
    try {
      resource.value = await fetchJson<Verification>("/api/verify", signal, body);
    } catch (error) {
      resource.error = convertError(error);
    }
    if (resource === latest) patchContent(output, renderResource(resource, renderVerification));
  };
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    file.value = "";
    void verifyProof(text.value);
  });
  text.addEventListener("input", () => {
    latest = undefined;
    patchContent(output);
  });
  file.addEventListener("change", () => {
    text.value = "";
    if (file.files?.[0]) void verifyProof(file.files[0]);
  });
  patchContent(root, renderHeading("Verify a proof", "The explorer's server checks every signature and receipt against this network's registry, as hopgate verify does."), renderCard("Proof", "", form), output);
}

/** Renders whether a proof is valid, and its warnings. */
export function renderValidity(verification: Verification): Child {
  if (verification.error) {
    const { code, hop, detail } = verification.error;
    return renderNotice("bad", "Invalid proof", renderUserText(`${code}${hop ? ` at hop ${hop}` : ""}: ${detail}`));
  }
  const scope = verification.hops ? "Every hop's evidence and the destination's certificate are verified." : "The destination's validators certify the verdict. This kind of proof has no hops and no payload.";
  return [renderNotice("good", "Valid proof", scope), verification.warnings?.map((warning) => renderNotice("warning", "Warning", warning))];
}

export function renderPayload({ hops, payload, payload_bytes }: ValidProof): Child {
  return hops && renderBytes("Payload", payload ?? "", payload_bytes);
}

function renderVerification(verification: Verification): Child {
  if (verification.error) return renderValidity(verification);
  const { id, verdict, time, hops } = verification;
  return [
    renderValidity(verification),
    renderCard(
      "What it proves",
      "",
      renderFields(["Message", renderMessageLink(id)], ["Verdict", renderVerdict(verdict)], ["Decided", time !== undefined && formatTime(time)]),
      hops && renderTable(
        hops,
        "No hops.",
        ["Hop", renderDirection],
        ["Protocol", renderProtocol],
        ["Threshold", ({ threshold }) => String(threshold), "number"],
        ["Received", ({ received_at }) => formatTime(received_at), "number"],
      ),
    ),
    renderPayload(verification),
  ];
}
