import { convertError, fetchJson, type Resource } from "../api";
import {
  type Page,
  renderBytes,
  renderCard,
  renderDirection,
  renderFields,
  renderHeading,
  renderMessageLink,
  renderNotice,
  renderProtocol,
  renderResource,
  renderUserText,
  renderVerdict,
} from "../components";
import { type Child, createElement, patchContent } from "../dom";
import { formatBytes, formatTime } from "../format";
import { renderReason } from "../reason";
import { renderTable } from "../table";
import type { ValidProof, Verification } from "../types";
import { buildUrl } from "../urls";

export function showVerify({ root, signal }: Page): void {
  const text = createElement("textarea", {
    "aria-label": "Proof as JSON",
    placeholder: "Paste the output of hopgate proof",
    spellcheck: "false",
    required: "",
    rows: 9,
  });
  const file = createElement("input", { type: "file", class: "visually-hidden" });
  const upload = createElement("label", "upload", "Upload a JSON or binary proof", file);
  const actions = createElement("div", "actions", createElement("button", "primary", "Verify"), upload);
  const expectedId = createElement("input", { name: "id", type: "search", spellcheck: "false" });
  const expectedDigest = createElement("input", { name: "digest", type: "search", spellcheck: "false" });
  const expectation = createElement(
    "div",
    "filters",
    createElement("label", "", "ID that the send returned", expectedId),
    createElement("label", "", "Digest that the send returned", expectedDigest),
  );
  const form = createElement("form", "proof-form", text, expectation, actions);
  const output = createElement("div", { class: "stack", "aria-live": "polite" });
  // Only the verification of the latest input is shown, under that input's description.
  let latest: Resource<Verification> | undefined;
  const verifyProof = async (body: BodyInit, description: Child) => {
    const resource: Resource<Verification> = (latest = {});
    const render = () => {
      const input = createElement("p", "muted", "Input: ", description);
      if (resource === latest) patchContent(output, input, renderResource(resource, renderVerification));
    };
    render();
    try {
      const url = buildUrl("api/verify", { id: expectedId.value.trim(), digest: expectedDigest.value.trim() });
      resource.value = await fetchJson<Verification>(url, signal, body);
    } catch (error) {
      resource.error = convertError(error);
    }
    render();
  };
  const clearVerdict = () => {
    latest = undefined;
    patchContent(output);
  };
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    void verifyProof(text.value, "the text above");
  });
  for (const field of [text, expectedId, expectedDigest]) field.addEventListener("input", clearVerdict);
  file.addEventListener("click", clearVerdict);
  file.addEventListener("change", () => {
    const chosen = file.files?.[0];
    // A browser reports no change if the selected path is chosen again, even though the contents may differ.
    file.value = "";
    if (!chosen) return;
    text.value = "";
    void verifyProof(chosen, [
      renderUserText(chosen.name),
      `, ${formatBytes(chosen.size)}, as read at ${formatTime(Date.now())}`,
    ]);
  });
  patchContent(
    root,
    renderHeading(
      "Verify a proof",
      "The explorer's server checks every signature and receipt against this network's registry, as hopgate verify does.",
    ),
    renderCard("Proof", "", form),
    output,
  );
}

/** Renders whether a proof is valid, and its warnings. */
export function renderValidity(verification: Verification): Child {
  if (verification.error) {
    const { code, hop, detail } = verification.error;
    return renderNotice("bad", "Invalid proof", renderReason(`${code}${hop ? ` at hop ${hop}` : ""}: ${detail}`));
  }
  const certifier = verification.by_source ? "source" : "destination";
  const scope = verification.hops
    ? "Every hop's evidence and the destination's certificate are verified."
    : `The ${certifier}'s validators certify the verdict. This kind of proof has no hops and no payload.`;
  return [
    renderNotice("good", "Valid proof", scope),
    verification.warnings?.map((warning) => renderNotice("warning", "Warning", renderReason(warning))),
  ];
}

export function renderPayload({ hops, payload, payload_bytes }: ValidProof): Child {
  return hops && renderBytes("Payload", payload ?? "", payload_bytes);
}

function renderVerification(verification: Verification): Child {
  if (verification.error) return renderValidity(verification);
  const { id, digest, verdict, time, hops } = verification;
  return [
    renderValidity(verification),
    renderCard(
      "What it proves",
      "",
      renderFields(
        ["Message", renderMessageLink(id)],
        ["Digest", digest ? renderUserText(digest) : "None: the proof names the message by its ID alone."],
        ["Verdict", renderVerdict(verdict)],
        ["Decided", time !== undefined && formatTime(time)],
      ),
      hops &&
        renderTable(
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
