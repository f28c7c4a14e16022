// The requests and responses of `Client.listMessages`.
import { checkRule, HopgateError } from "../verifier/errors.js";
import { checkKeys, checkTexts } from "./input.js";
import { convertOutcomePage, type RawOutcomePage, type SettledOutcome } from "./responses.js";

type ListedVerdict = SettledOutcome["verdict"] | "pending" | "outcome_unknown";

/** Selects messages in any state. An absent key matches all. */
export interface MessageFilter {
  destination?: string;
  application?: string;
  /** Matches a message's `sender` or `caller`. */
  sender?: string;
  channel?: string;
  /** `pending` is every unsettled message, and `failed` every verdict without an execution. */
  verdicts?: (ListedVerdict | "failed")[];
  /** The range of a message's `time`, without `until` itself. */
  since?: Date;
  until?: Date;
  /** The most messages in a page, up to the default of 1,000. */
  pageLength?: number;
  /** A `nextPageToken` of the same query. */
  pageToken?: string;
}

/** A message as its source knows it. */
export interface ListedMessage extends Omit<SettledOutcome, "cursor" | "state" | "verdict" | "settledAt"> {
  state: "pending" | "executed" | "failed";
  verdict: ListedVerdict;
  /** The time of the settlement, or that of the send for a pending message. */
  time: Date;
}

/** The list may lack matching messages whose time is `end` or earlier. */
export interface ListGap {
  cause: "pruned" | "older_rules" | "restored";
  end: Date;
  detail: string;
}

/** A filter can make a page short or empty. Only the last page has `gaps`, and an empty `nextPageToken`. */
export interface MessagePage {
  messages: ListedMessage[];
  nextPageToken: string;
  gaps: ListGap[];
}

export interface RawMessagePage {
  /** They have no cursor, and the verdicts of `ListedMessage`. */
  messages?: RawOutcomePage["outcomes"];
  nextPageToken?: string;
  gaps?: (Omit<ListGap, "end"> & { end?: string })[];
}

function formatQueryTime(name: string, time: unknown): string | undefined {
  if (time === undefined) return undefined;
  if (time instanceof Date && !Number.isNaN(time.getTime())) return time.toISOString();
  throw new HopgateError("invalid_argument", `${name} must be a valid Date`);
}

export function buildListRequest(query: MessageFilter) {
  checkKeys("the query", query, ["destination", "application", "sender", "channel", "verdicts", "since", "until", "pageLength", "pageToken"]);
  const { verdicts = [], since, until, pageLength = 1000, ...texts } = query;
  checkTexts(texts);
  checkRule(
    Array.isArray(verdicts) && verdicts.every((verdict) => typeof verdict === "string"),
    "invalid_argument",
    "verdicts must be an array of strings",
  );
  checkRule(Number.isInteger(pageLength) && pageLength > 0, "invalid_argument", "pageLength must be a positive integer");
  return { ...texts, verdicts, since: formatQueryTime("since", since), until: formatQueryTime("until", until), limit: Math.min(pageLength, 1000) };
}

export function convertMessagePage({ messages = [], nextPageToken = "", gaps = [] }: RawMessagePage): MessagePage {
  return {
    messages: convertOutcomePage({ outcomes: messages }).outcomes.map(
      ({ id, state, verdict, result, sender, caller, channel, resolved, settledAt }) => {
        const isPending = ["pending", "outcome_unknown"].includes(verdict);
        return { id, state: isPending ? "pending" : state, verdict, result, sender, caller, channel, resolved, time: settledAt };
      },
    ),
    nextPageToken,
    gaps: gaps.map((gap) => ({ ...gap, end: new Date(gap.end ?? 0) })),
  };
}
