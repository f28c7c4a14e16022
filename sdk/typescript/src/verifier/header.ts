// What the operators sign of a revision: the specification's section 6.
import { sha256 } from "@noble/hashes/sha2.js";
import { checkSignatures, checkSigners } from "./attestation.js";
import { encodeSigners } from "./entries.js";
import { checkRule, relabelErrors } from "./errors.js";
import { hashRole } from "./hashes.js";
import type { Epoch } from "./records.js";
import type { Quorum } from "./values.js";
import { Writer } from "./wire.js";

export interface RevisionHeader {
  number: number;
  bodyHash: Uint8Array;
  /** The operators of the later revisions, if this one is a handover. */
  operators: Epoch | undefined;
}

/** Returns the revision digest. */
export function hashRevision(network: Uint8Array, root: Uint8Array, header: RevisionHeader): Uint8Array {
  const writer = new Writer().writeRaw(network).writeRaw(root).writeUint(header.number).writeRaw(header.bodyHash);
  return hashRole(sha256(writer.writeRaw(encodeSigners(header.operators)).finish()), "revision");
}

/** Applies rule R3 or E3. */
export function checkOperatorQuorum(operators: Epoch, quorum: Quorum, digest: Uint8Array): void {
  checkRule(quorum.epoch === 0, "unauthorized", `operators' quorum has epoch ${quorum.epoch}, expected 0`);
  relabelErrors({ code: "unauthorized" }, () => {
    checkSigners(operators, quorum);
    checkSignatures(operators, quorum, digest);
  });
}
