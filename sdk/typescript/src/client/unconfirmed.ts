// The status of a message whose source cannot say which message it saved under the ID.
import { checkRule, HopgateError } from "../verifier/errors.js";
import type { Pending, Responses } from "./responses.js";

/** The size of the range from which one incarnation of a ledger takes its sequences. */
export const INCARNATION_SPAN = 10_000_000_000_000n;

/** The error of a source that does not answer or, with `isLost`, was restored without the message. */
export interface SourceFailure {
  error: unknown;
  isLost: boolean;
}

/** Throws unless the destination, whose answer is `arrival`, may have decided the message. */
export function describeWithoutSource(source: SourceFailure, arrival?: Responses["GetDestinationStatus"]): Pending {
  // Unlike an outage, a rollback does not end by itself, and the source may have given the ID to two messages.
  if (source.error instanceof HopgateError && source.error.code === "rolled_back") throw source.error;
  const cause = source.isLost ? "the source was restored without this message" : "the source does not answer";
  // unknown_message would make the sender of a lost message send it again.
  checkRule(arrival !== undefined || !source.isLost, "unavailable", `${cause}, and the destination does not answer`);
  const { verdict, digest } = arrival ?? {};
  if (!verdict || (verdict === "outcome_unknown" && !source.isLost)) throw source.error;
  const unconfirmed = verdict === "outcome_unknown" ? undefined : { verdict, digest };
  const finding = unconfirmed ? `has the verdict ${verdict} under this ID` : "cannot tell whether it executed";
  return {
    state: "pending",
    outcomeUnknown: true,
    unconfirmed,
    late: true,
    blockedBy: source.isLost ? "operator" : "ledger_unreachable",
    reason: `${cause}, and the destination ${finding}`,
  };
}
