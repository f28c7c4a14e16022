// The comparison of a valid proof with the expected message: the specification's rules M1 to M5.
import { checkRule } from "./errors.js";
import type { Verdict } from "./values.js";

/** The message that a proof must be of. Take its fields from the send, and never from the proof. */
export interface Expectation {
  /** `source/destination/application/sequence`. */
  id?: string | undefined;
  /** The message's digest in hexadecimal. */
  digest?: string | undefined;
  /** Accepts a proof of `id_conflict` that has no digest, although another message with its ID may have executed. */
  allowUnbound?: boolean | undefined;
}

interface Subject {
  kind: "journey" | "status";
  id: string;
  digest: string | undefined;
  verdict: Verdict;
}

export function checkExpectation(subject: Subject, { id, digest, allowUnbound, ...others }: Expectation): void {
  const unknownKeys = Object.keys(others);
  checkRule(
    unknownKeys.length === 0,
    "invalid_argument",
    `the expected message has the keys ${unknownKeys.join(", ")}, expected id, digest and allowUnbound`,
  );
  checkRule(id === undefined || id === subject.id, "wrong_endpoint", `the proof is of message ${subject.id}, expected ${id ?? ""}`);
  checkRule(
    digest === undefined || digest.toLowerCase() === subject.digest,
    "invalid_outcome",
    `the proof binds ${subject.digest ?? "no digest"}, expected the digest ${digest ?? ""}`,
  );
  checkRule(
    subject.kind !== "status" || digest === undefined || id !== undefined,
    "invalid_outcome",
    "a status proof does not show that its digest belongs to its ID; also give the ID that the send returned",
  );
  checkRule(
    subject.verdict !== "id_conflict" || subject.digest === undefined || digest !== undefined,
    "invalid_outcome",
    "another message with this ID may have executed; give the ID and the digest that the send returned",
  );
  checkRule(
    allowUnbound === true || subject.digest !== undefined || subject.verdict !== "id_conflict",
    "invalid_outcome",
    "another message with this ID may have executed, and the proof has no digest that tells them apart; get a proof by the digest, or set allowUnbound",
  );
}
