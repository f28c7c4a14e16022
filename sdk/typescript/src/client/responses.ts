// The API's responses in protobuf's JSON mapping, which omits zero values, and the results made of them.
import type { RawMessagePage } from "./message-list.js";
import { HopgateError } from "../verifier/errors.js";
import { getVerdictStatus, type Verdict } from "../verifier/values.js";

interface RawOperationResult {
  error?: { code: string; detail?: string; hop?: number };
  sent?: string[];
  digests?: string[];
  output?: string;
}
interface RawInboxEntry {
  cursor: string;
  id: string;
  sender?: string;
  channel?: string;
  ordered?: boolean;
  payload?: string;
  partition?: number;
}
interface RawInboxGroup {
  name: string;
  committed?: string;
  lag?: string;
  workerCount?: number;
  progressTime: string;
}
export interface RawLink {
  id: number;
  from: string;
  to: string;
}
export interface RawAttempt {
  kind?: string;
  path: RawLink[];
  height: string;
  time: string;
  expectedBy?: string;
}
interface RawSourceStatus {
  id?: string;
  verdict?: Verdict;
  digest?: string;
  needsResolution?: boolean;
  resolved?: boolean;
  maxAgeMs?: string;
  header?: { deadline?: string };
  attempts?: RawAttempt[];
  expectedBy?: string;
  settleBy?: string;
  overdueAt?: string;
  deferred?: boolean;
  withheld?: boolean;
  stoppedLink?: RawLink;
  cancelling?: boolean;
  channelClosedBy?: string;
  noPath?: string;
}

export interface RawOutcomePage {
  outcomes?: (Partial<Pick<SettledOutcome, "sender" | "caller" | "channel" | "resolved">> &
    Pick<SettledOutcome, "cursor" | "id" | "verdict"> & { result?: string; time: string })[];
  cursor?: string;
}

/** The responses by method. */
export interface Responses {
  Submit: { results?: RawOperationResult[] };
  GetSourceStatus: { status: RawSourceStatus };
  FindArrival: {
    accepted?: boolean;
    height?: string;
    time?: string;
    blocked?: string;
    windowEnd?: string;
    refusals?: { claimedId?: string; error: { code: string; hop?: number; detail?: string } }[];
  };
  GetDestinationStatus: {
    verdict?: Verdict | "outcome_unknown";
    digest?: string;
    result?: string;
    header?: object;
    waitsFor?: string;
    blockerSequence?: string;
    deferralReason?: string;
    released?: boolean;
  };
  GetDestinationStatuses: { statuses?: Responses["GetDestinationStatus"][] };
  GetSettlements: { settlements?: Pick<RawSourceStatus, "digest" | "verdict" | "resolved">[] };
  GetKeyResult: { results?: RawOperationResult[] };
  FollowOutcomes: RawOutcomePage;
  ListMessages: RawMessagePage;
  FollowSequences: { watermark?: string; ranges?: string[]; next?: string };
  GetOverview: { restore?: { unreconciledOwners?: string[] }; inboxGroups?: RawInboxGroup[] };
  GetProof: { proof?: string };
  Query: { response?: string };
  FollowInbox: { entries?: RawInboxEntry[]; cursor?: string };
  ListRevisions: { revisions?: string[]; timeMs?: string; incarnation?: number; rulesVersion?: number; fenceTerm?: string };
}

/** What a successful call did. `sent` has the IDs of the messages that it saved. */
export interface CallResult {
  output: Uint8Array;
  sent: string[];
}

/** A message that the inbox application executed. Cursors follow the order of execution. */
export interface InboxEntry {
  cursor: bigint;
  id: string;
  sender: string;
  channel: string;
  ordered: boolean;
  payload: Uint8Array;
}

/** A consumer group of an inbox. */
export interface InboxGroup {
  name: string;
  /** The cursor up to which the group has committed every entry. `lag` entries follow it. */
  committed: bigint;
  lag: bigint;
  workerCount: number;
  /** When `committed` last rose, or a call found it at the newest entry. */
  progressAt: Date;
}

/** A decided message. */
export interface Outcome {
  state: "executed" | "failed";
  verdict: Verdict;
  result: Uint8Array;
  /** Set for the verdict `executed` if the destination does not answer or no longer has the result. `result` is then empty. */
  resultUnknown?: boolean;
  /** Set while the source cannot learn this outcome, and its callback waits for `hopgate resolve`. */
  needsResolution?: boolean;
  /** Set once an administrator has settled the message. `verdict` is then the administrator's, unless `resolvedVerdict` is set. */
  resolved?: boolean;
  /** The administrator's verdict, which the callback got, if `verdict` is the destination's. */
  resolvedVerdict?: Verdict;
}

/** A message's outcome as its source has settled it. */
export interface SettledOutcome {
  /** The `after` with which a reader continues behind this outcome. */
  cursor: string;
  id: string;
  state: "executed" | "failed";
  verdict: Verdict;
  /** The application's result, or the text of its error. */
  result: Uint8Array;
  /** Empty for an application's message. `caller` is then the client whose call caused it, if any. */
  sender: string;
  caller: string;
  channel: string;
  /** Set if an administrator chose `verdict`. */
  resolved: boolean;
  settledAt: Date;
}

/** Consecutive outcomes that match a filter, or none. `cursor` is the `after` with which a reader continues behind the page. */
export interface OutcomePage {
  outcomes: SettledOutcome[];
  cursor: string;
}

/** What a pending message waits for. docs/reference/api.md describes the values. */
export type Blocker =
  | "finality"
  | "challenge_window"
  | "relay"
  | "link"
  | "ledger_unreachable"
  | "channel_predecessor"
  | "channel_closed"
  | "retry"
  | "no_path"
  | "deadline"
  | "application"
  | "operator";

/** A message without a known outcome. */
export interface Pending {
  state: "pending";
  /** Set if one end cannot confirm the status: the destination may have decided the message. */
  outcomeUnknown: boolean;
  /** The destination's decision under the ID, if the source does not answer or has lost the message. */
  unconfirmed?: { verdict: Verdict; digest?: string };
  /** Set if the message is overdue, or waits for more than its path's delays. A retry does not clear it. */
  late: boolean;
  blockedBy?: Blocker;
  /** Explains `outcomeUnknown`, `late` and `blockedBy`. */
  reason?: string;
  /** When the latest attempt's outcome is final if nothing fails. */
  expectedBy?: Date;
  /** The channel sequence that an early ordered message waits for at its destination. */
  waitsFor?: bigint;
  /** The ID of the message that holds up its ordered channel, or whose failure has closed it. */
  blockerId?: string;
  /** Why the source has no allowed path for another attempt. */
  noPath?: string;
}

export function decodeBytes(base64 = ""): Uint8Array {
  return Buffer.from(base64, "base64");
}

export function convertOperationResult({ error, sent = [], output }: RawOperationResult): CallResult | HopgateError {
  return error ? new HopgateError(error.code, error.detail ?? "", error.hop) : { output: decodeBytes(output), sent };
}

export function convertInboxEntry({ cursor, id, sender = "", channel = "", ordered = false, payload }: RawInboxEntry): InboxEntry {
  return { cursor: BigInt(cursor), id, sender, channel, ordered, payload: decodeBytes(payload) };
}

export function convertInboxGroup({ name, committed = "0", lag = "0", workerCount = 0, progressTime }: RawInboxGroup): InboxGroup {
  return { name, committed: BigInt(committed), lag: BigInt(lag), workerCount, progressAt: new Date(progressTime) };
}

export function convertOutcomePage(page: RawOutcomePage): OutcomePage {
  const outcomes = (page.outcomes ?? []).map(({ cursor, id, verdict, result, sender = "", caller = "", channel = "", resolved = false, time }) => {
    const state = getVerdictStatus(verdict);
    return { cursor, id, state, verdict, result: decodeBytes(result), sender, caller, channel, resolved, settledAt: new Date(time) };
  });
  return { outcomes, cursor: page.cursor ?? "" };
}

/** `decision` is the destination's. It has the application's result, even an empty one, as long as it has the header. */
export function convertOutcome(verdict: Verdict, decision: Responses["GetDestinationStatus"] = {}): Outcome {
  const outcome = { state: getVerdictStatus(verdict), verdict, result: decodeBytes(decision.result) };
  return outcome.state === "executed" && !decision.header && !decision.result ? { ...outcome, resultUnknown: true } : outcome;
}
