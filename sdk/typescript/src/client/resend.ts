// A sender that was told of an unknown fate never gets the refusal of the resubmission, so the client must not skip that message.
import { HopgateError } from "../verifier/errors.js";
import { UnknownFateError } from "./failover.js";
import { selectAction } from "./ordering.js";
import { VALIDITY_MS } from "./transaction.js";

/** How long after its signing a ledger answers the repeat of an applied transaction: its validity and 24 hours, minus a margin of one. */
export const PRODUCER_RETENTION_MS = VALIDITY_MS + 23 * 3_600_000;

/** One signed transaction. */
export interface Submission {
  /** Returns the result or refusal of each operation. */
  submit: () => Promise<unknown[]>;
  /**
   * Signs `operations` with a new validity, under the same producer and sequence, so that at most one of the two transactions is applied.
   * It resolves to undefined if the ledger may have pruned that producer.
   */
  renew: (operations: Uint8Array[]) => Promise<Submission | undefined>;
}

export interface ChannelOperation {
  /** The ordered channel of a send. */
  channel: string | undefined;
  encoded: Uint8Array;
}

/** The messages of a resubmission that are not saved. The transaction's other channels may continue. */
export interface RemainingResend {
  /** The channels with messages to send again. */
  channels: Set<string>;
  /** Set if the resend cannot continue now, because a new transaction has saved nothing. */
  refusal: HopgateError | undefined;
  /** The cause for each channel that lacks a message that must not be sent again. */
  gaps: Map<string, HopgateError>;
}

/** Gets the answer to one transaction. */
export type Resubmission = () => Promise<RemainingResend>;

/** Returns the ordered sends to repeat, and the gaps. A channel with a gap has no send to repeat, which could skip the missing one. */
function selectRefusedOperations(operations: ChannelOperation[], results: unknown[], hasKey: boolean) {
  const gaps = new Map<string, HopgateError>();
  const refused = operations.flatMap(({ channel, encoded }, index) => {
    const refusal = results[index];
    if (channel === undefined || gaps.has(channel) || !(refusal instanceof HopgateError)) return [];
    if (selectAction(refusal, true, hasKey) === "add_gap") gaps.set(channel, refusal);
    return [{ channel, encoded, refusal }];
  });
  return { refused: refused.filter(({ channel }) => !gaps.has(channel)), gaps };
}

/** Returns the refusal or failure behind an unknown fate, and any other `error` unchanged. */
export function unwrapUnknownFate(error: unknown): unknown {
  return error instanceof UnknownFateError ? error.cause : error;
}

/**
 * Returns a function that repeats `submission`, renews it if it has expired, and sends its transiently refused ordered `operations` again in
 * transactions from `createSubmission`. Each call handles one of those transactions.
 * `createSubmission` is undefined for an idempotency key: a new transaction would get its stored refusals, or save a pruned key's messages again.
 */
export function createResubmission(
  operations: ChannelOperation[],
  submission: Submission,
  createSubmission: ((operations: Uint8Array[]) => Submission) | undefined,
): Resubmission {
  const renewIfExpired = async (error: unknown) => {
    const cause = unwrapUnknownFate(error);
    if (!createSubmission || !(cause instanceof HopgateError) || cause.code !== "transaction_expired") throw error;
    const retained = operations.filter(({ channel }) => channel !== undefined);
    const renewed = await submission.renew(retained.map(({ encoded }) => encoded));
    if (!renewed) throw error;
    [operations, submission] = [retained, renewed];
    return submission.submit();
  };
  let isRefused = false;
  return async () => {
    const isNew = isRefused;
    if (isNew && createSubmission) [submission, isRefused] = [createSubmission(operations.map(({ encoded }) => encoded)), false];
    const results = await submission.submit().catch(renewIfExpired);
    const { refused, gaps } = selectRefusedOperations(operations, results, !createSubmission);
    const refusal = isNew && refused.length === operations.length ? refused[0]?.refusal : undefined;
    [operations, isRefused] = [refused, true];
    return { channels: new Set(refused.map(({ channel }) => channel)), refusal, gaps };
  };
}
