// A sender that was told of an unknown fate never gets the refusal of the resubmission, so the client must not skip that message.
import { HopgateError } from "../verifier/errors.js";

const TRANSIENT_CODES = ["rate_limited", "backlog_full", "paused", "overloaded", "unavailable"];

/** Submits one transaction, the same on every call, and returns the result or refusal of each operation. */
export type Submission = () => Promise<unknown[]>;

export interface ChannelOperation {
  /** The ordered channel of a send. */
  channel: string | undefined;
  encoded: Uint8Array;
}

/** The refusal of a resend. The transaction's channels other than `channels` may continue. */
export class ResendRefusedError extends HopgateError {
  readonly channels: Set<string>;

  constructor({ code, detail }: HopgateError, refused: ChannelOperation[]) {
    super(code, detail);
    this.channels = new Set(refused.flatMap(({ channel }) => channel ?? []));
  }
}

function isTransientRefusal({ code, detail }: HopgateError): boolean {
  return TRANSIENT_CODES.includes(code) || (code === "too_large" && detail.startsWith("not run: "));
}

/** Returns the ordered sends with a transient refusal that follow the last saved one of their channel. */
function selectRefusedOperations(operations: ChannelOperation[], results: unknown[]): (ChannelOperation & { refusal: HopgateError })[] {
  const lastSavedIndexes = new Map(operations.flatMap(({ channel }, index) => (results[index] instanceof HopgateError ? [] : [[channel, index]])));
  return operations.flatMap(({ channel, encoded }, index) => {
    const refusal = results[index];
    const isResendable = channel !== undefined && index > (lastSavedIndexes.get(channel) ?? -1);
    return isResendable && refusal instanceof HopgateError && isTransientRefusal(refusal) ? [{ channel, encoded, refusal }] : [];
  });
}

/**
 * Returns a function that repeats `submit`, and sends its transiently refused ordered `operations` again in transactions from `createSubmission`.
 * It throws the refusal if a new transaction makes no progress, and continues from there on its next call.
 */
export function createResubmission(
  operations: ChannelOperation[],
  submit: Submission,
  createSubmission: (operations: Uint8Array[]) => Submission,
): () => Promise<void> {
  return async () => {
    for (let isNew = false; ; isNew = true) {
      const refused = selectRefusedOperations(operations, await submit());
      if (!refused[0]) return;
      if (isNew && refused.length === operations.length) throw new ResendRefusedError(refused[0].refusal, refused);
      [operations, submit] = [refused, createSubmission(refused.map(({ encoded }) => encoded))];
    }
  };
}
