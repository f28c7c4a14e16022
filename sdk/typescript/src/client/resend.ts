// A sender that was told of an unknown fate never gets the refusal of the resubmission, so the client must not skip that message.
import { HopgateError } from "../verifier/errors.js";
import { UnknownFateError } from "./failover.js";
import { VALIDITY_MS } from "./transaction.js";

const TRANSIENT_CODES = ["rate_limited", "backlog_full", "paused", "overloaded", "unavailable"];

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

/** The messages of a resubmission that are not saved yet. The transaction's other channels may continue. */
export interface RemainingResend {
  channels: Set<string>;
  /** Set if the resend cannot continue now: a new transaction has saved nothing, the refusal is stored under a key, or the ledger was restored. */
  refusal: HopgateError | undefined;
}

/** Gets the answer to one transaction. It resolves to undefined once no message remains. */
export type Resubmission = () => Promise<RemainingResend | undefined>;

function isTransientRefusal({ code, detail }: HopgateError): boolean {
  return TRANSIENT_CODES.includes(code) || (code === "too_large" && detail.startsWith("not run: "));
}

/** Returns the ordered sends with a transient refusal or `rolled_back` that follow the last saved one of their channel. */
function selectRefusedOperations(operations: ChannelOperation[], results: unknown[]): (ChannelOperation & { refusal: HopgateError })[] {
  const lastSavedIndexes = new Map(operations.flatMap(({ channel }, index) => (results[index] instanceof HopgateError ? [] : [[channel, index]])));
  return operations.flatMap(({ channel, encoded }, index) => {
    const refusal = results[index];
    const isUnsaved = channel !== undefined && index > (lastSavedIndexes.get(channel) ?? -1) && refusal instanceof HopgateError;
    return isUnsaved && (isTransientRefusal(refusal) || refusal.code === "rolled_back") ? [{ channel, encoded, refusal }] : [];
  });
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
    const refused = selectRefusedOperations(operations, results);
    if (!refused[0]) return undefined;
    // After a restore, the messages of the lost blocks must come first.
    const restoreRefusal = refused.find(({ refusal }) => refusal.code === "rolled_back")?.refusal;
    const refusal = restoreRefusal ?? (!createSubmission || (isNew && refused.length === operations.length) ? refused[0].refusal : undefined);
    [operations, isRefused] = [refused, true];
    return { channels: new Set(refused.flatMap(({ channel }) => channel ?? [])), refusal };
  };
}
