// Signatures and attestations: the specification's section 5.
import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { checkRule } from "./errors.js";
import type { Epoch, KeySet } from "./records.js";
import { listSigners, type Quorum } from "./values.js";

/** A quorum's signatures of a digest. `keySet` is undefined if the registry has none for the role. */
export interface Attestation {
  keySet: KeySet | undefined;
  digest: Uint8Array;
  quorum: Quorum;
}

/** Reports whether `key`, in hexadecimal, is a curve point that is not of small order. */
export function isValidKey(key: string): boolean {
  try {
    return !ed25519.Point.fromBytes(hexToBytes(key), true).isSmallOrder();
  } catch {
    return false;
  }
}

/** Applies rules A3 and A4. */
export function checkSigners(epoch: Epoch, quorum: Quorum): void {
  const detail = `quorum has ${quorum.signatures.length} signatures, expected ${epoch.threshold}`;
  checkRule(quorum.signatures.length >= epoch.threshold, "below_threshold", detail);
  checkRule(quorum.signatures.length === epoch.threshold, "malformed", detail);
  checkRule(quorum.signers < 2 ** epoch.keys.length, "malformed", `quorum has a signer outside the epoch's ${epoch.keys.length} keys`);
}

/** Applies rule A5. */
export function checkSignatures(epoch: Epoch, quorum: Quorum, digest: Uint8Array): void {
  for (const [index, member] of listSigners(quorum.signers).entries()) {
    const [key, signature] = [epoch.keys[member], quorum.signatures[index]];
    checkRule(
      key && signature && ed25519.verify(signature, digest, hexToBytes(key), { zip215: true }),
      "invalid_signature",
      `signature of member ${member} is invalid`,
    );
  }
}

/** Reports whether an epoch is neither revoked nor ended at `now`. */
export function isEpochActive(epoch: Epoch, now: number): boolean {
  return !epoch.revoked && (epoch.valid_until === 0 || epoch.valid_until >= now);
}

/** Applies rules A1 to A5 at the time `now`, and returns the highest threshold. */
export function checkAttestations(attestations: Attestation[], now: number): number {
  const resolved = attestations.map(({ keySet, digest, quorum }) => {
    checkRule(keySet, "unknown_epoch", "the registry has no key set for a role of the protocol");
    const epoch = keySet.epochs[quorum.epoch - 1];
    checkRule(epoch, "unknown_epoch", `key set ${keySet.name} has no epoch ${quorum.epoch}`);
    checkRule(isEpochActive(epoch, now), "inactive_profile", `epoch ${quorum.epoch} of key set ${keySet.name} is revoked or has ended`);
    checkSigners(epoch, quorum);
    return { epoch, digest, quorum };
  });
  for (const { epoch, digest, quorum } of resolved) checkSignatures(epoch, quorum, digest);
  return Math.max(...resolved.map(({ epoch }) => epoch.threshold));
}
