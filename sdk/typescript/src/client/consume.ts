// One worker of a consumer group. docs/reference/api.md describes the calls.
import { randomUUID } from "node:crypto";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { checkRule, HopgateError, quoteText } from "../verifier/errors.js";
import type { Ledger } from "../verifier/records.js";
import { decodeText } from "../verifier/wire.js";
import { isRetryable, UnknownFateError } from "./failover.js";
import { checkKeys } from "./input.js";
import { type LeaseKeeper, readClocks } from "./lease-keeper.js";
import { type CallResult, convertInboxEntry, type InboxEntry, type Responses } from "./responses.js";
import { INCARNATION_SPAN } from "./unconfirmed.js";

/** A worker calls the ledger this long after its last call if it has advanced, and otherwise after at most MAX_RENEWAL_INTERVAL_MS. */
const COMMIT_INTERVAL_MS = 100;
const MAX_RENEWAL_INTERVAL_MS = 1000;
/** How long a synchronous handler may keep the event loop, which the commits need, beyond its current entry. */
const MAX_BUSY_MS = 5;
const DEFAULT_BLOCK_INTERVAL_MS = 70;
/** This times a ledger's block interval is the longest time between its ticks. */
const MAX_TICK_FACTOR = 4;
const TRANSIENT_CODES = ["backlog_full", "paused", "rolled_back", "transaction_expired"];

export interface ConsumeOptions {
  /**
   * This, plus twice the ledger's finality delay, is how long after the last sign of this worker the others take over its partitions. It is from
   * 1,000 to 3,600,000, and does not limit the handler's time. The default is 10,000. The lease is longer on a ledger that answers too slowly to renew it.
   */
  workerTimeoutMs?: number;
  /** Resolves once the group has committed the entry that was the newest at the start. A failed call of the ledger then rejects. */
  stopAtEnd?: boolean;
  signal?: AbortSignal;
}

/** An inbox entry that a worker gets. */
export interface GroupEntry extends InboxEntry {
  /** The same for all entries of a channel. */
  partition: number;
  /** A fencing token: a worker that takes over `partition` has a greater one. */
  lease: bigint;
}

interface GroupCall {
  action: "create" | "delete" | "advance" | "join" | "commit" | "leave";
  group: string;
  worker?: string;
  timeout_ms?: number;
  lease?: number;
  cursor?: number;
}

interface GroupResult {
  lease?: number;
  should_rejoin?: boolean;
  committed: number;
  last: number;
}

/** The inbox of one ledger. */
export interface InboxConnection {
  call(input: string): Promise<CallResult>;
  follow(buildRequest: () => object, signal: AbortSignal): AsyncIterable<Responses["FollowInbox"]>;
  isClosed(): boolean;
  startLeaseKeeper(group: string): LeaseKeeper;
}

function isRefusal(error: unknown, prefix: string): boolean {
  return error instanceof HopgateError && error.code === "application_error" && error.detail.startsWith(prefix);
}

export async function callGroup(inbox: InboxConnection, call: GroupCall): Promise<GroupResult> {
  checkRule(typeof (call.group as unknown) === "string", "invalid_argument", "group must be a string");
  checkRule(
    /^[A-Za-z0-9][\w.-]{0,63}$/.test(call.group),
    "invalid_argument",
    `group is ${quoteText(call.group)}, expected 1 to 64 letters, digits, '.', '_' or '-' that start with a letter or digit`,
  );
  const { output } = await inbox.call(JSON.stringify(call)).catch((error: unknown) => {
    checkRule(
      !isRefusal(error, "the input is not an inbox commit"),
      "invalid_argument",
      "below rules version 4, the ledger has no consumer groups; run `hopgate registry activate-rules`",
    );
    throw error;
  });
  return JSON.parse(decodeText(output) || "{}") as GroupResult;
}

export class GroupWorker {
  readonly #name = randomUUID();
  readonly #renewalIntervalMs: number;
  readonly #workerTimeoutMs: number;
  /** The timeout of the last join. */
  #leaseTimeoutMs = 0;
  /** The durations of the last two answered calls. */
  #callDurationsMs: [number, number] = [0, 0];
  /** 0 before the first join. */
  #lease = 0;
  /** The cursor of the newest entry at the first join. */
  #end = 0;
  /** The cursor up to which the entries of the lease are processed. */
  #cursor = 0;
  readonly #keeper: LeaseKeeper;
  #isAtEnd = false;

  constructor(
    private readonly inbox: InboxConnection,
    private readonly group: string,
    private readonly handle: (entry: GroupEntry) => unknown,
    private readonly options: ConsumeOptions,
    private readonly ledger: Pick<Ledger, "finality_delay_ms" | "block_interval_ms">,
  ) {
    checkKeys("the options", options, ["workerTimeoutMs", "stopAtEnd", "signal"]);
    checkRule(typeof (handle as unknown) === "function", "invalid_argument", "handle must be a function");
    const { workerTimeoutMs = 10_000 } = options;
    const isValid = Number.isInteger(workerTimeoutMs) && workerTimeoutMs >= 1000 && workerTimeoutMs <= 3_600_000;
    checkRule(isValid, "invalid_argument", `workerTimeoutMs is ${quoteText(String(workerTimeoutMs))}, expected an integer from 1000 to 3600000`);
    this.#renewalIntervalMs = Math.min(workerTimeoutMs / 4, MAX_RENEWAL_INTERVAL_MS);
    this.#workerTimeoutMs = workerTimeoutMs;
    this.#keeper = inbox.startLeaseKeeper(group);
  }

  /** Returns a timeout that lasts from the start of one call to the answer of the next. One slow call, as during a failover, does not raise it. */
  #computeLeaseTimeout(): number {
    const { finality_delay_ms, block_interval_ms } = this.ledger;
    const tickMs = MAX_TICK_FACTOR * (block_interval_ms || DEFAULT_BLOCK_INTERVAL_MS);
    const callMs = Math.max(finality_delay_ms + tickMs, Math.min(...this.#callDurationsMs));
    return Math.max(this.#workerTimeoutMs + 2 * finality_delay_ms, Math.ceil(this.#workerTimeoutMs / 2) + 2 * callMs);
  }

  async run(): Promise<void> {
    try {
      while (!this.#isAtEnd) await this.#runLease();
    } finally {
      await this.#keeper.close();
      // If this fails, the lease expires and the uncommitted entries are delivered again.
      if (this.#lease !== 0) await callGroup(this.inbox, this.#buildCall("leave")).catch(() => undefined);
    }
  }

  #buildCall(action: GroupCall["action"]): GroupCall {
    return { action, group: this.group, lease: this.#lease, cursor: this.#cursor };
  }

  /** Repeats `call`, a join or a commit, until the ledger has decided it. */
  async #renewLease(call: GroupCall, signal?: AbortSignal): Promise<GroupResult> {
    for (;;) {
      signal?.throwIfAborted();
      const startedAt = readClocks();
      try {
        const result = await callGroup(this.inbox, call);
        this.#keeper.recordRenewal(result.lease ?? this.#lease, this.#leaseTimeoutMs, startedAt);
        this.#callDurationsMs = [this.#callDurationsMs[1], Number(readClocks().monotonic - startedAt.monotonic)];
        return result;
      } catch (error) {
        const isTransient = error instanceof UnknownFateError || (error instanceof HopgateError && TRANSIENT_CODES.includes(error.code));
        if (!(isTransient || isRetryable(error)) || this.options.stopAtEnd || this.inbox.isClosed()) throw error;
      }
      await sleep(MAX_RENEWAL_INTERVAL_MS, undefined, { signal });
    }
  }

  /** Reports whether the worker must stop reading. */
  #applyResult({ committed, should_rejoin = false }: GroupResult): boolean {
    this.#isAtEnd ||= Boolean(this.options.stopAtEnd) && committed >= this.#end;
    // A lease that is longer than necessary delays a takeover.
    return this.#isAtEnd || should_rejoin || this.#computeLeaseTimeout() < this.#leaseTimeoutMs / 2;
  }

  /** Joins the group, and processes entries until the worker needs a new lease. */
  async #runLease(): Promise<void> {
    this.#leaseTimeoutMs = this.#computeLeaseTimeout();
    const join = { ...this.#buildCall("join"), worker: this.#name, timeout_ms: this.#leaseTimeoutMs };
    const result = await this.#renewLease(join, this.options.signal);
    const { lease = 0 } = result;
    // A restore renumbers the entries.
    if (this.#lease === 0 || BigInt(this.#lease) / INCARNATION_SPAN !== BigInt(lease) / INCARNATION_SPAN) this.#end = result.last;
    [this.#lease, this.#cursor] = [lease, 0];
    if (this.#applyResult(result)) return;
    // The commits outlast the reads, so that the lease does not expire while the handler finishes its entry.
    const [reads, commits] = [new AbortController(), new AbortController()];
    const commitFailure = this.#runCommits(commits.signal, reads).catch((error: unknown) => {
      reads.abort();
      return commits.signal.aborted || isRefusal(error, "fenced: ") ? undefined : { error };
    });
    try {
      await this.#processEntries(reads.signal);
    } finally {
      commits.abort();
      await commitFailure;
    }
    const failure = await commitFailure;
    if (failure) throw failure.error;
  }

  /** Yields the responses for the lease, until it is fenced or `signal` aborts. */
  async *#followLease(signal: AbortSignal): AsyncGenerator<Responses["FollowInbox"], void> {
    try {
      yield* this.inbox.follow(() => ({ after: String(this.#cursor), group: this.group, lease: String(this.#lease) }), signal);
    } catch (error) {
      if (!signal.aborted && !isRefusal(error, "fenced: ")) throw error;
    }
  }

  async #processEntries(stopSignal: AbortSignal): Promise<void> {
    const stopped = new AbortController();
    const stop = () => {
      stopped.abort();
    };
    // AbortSignal.any would retain each lease's signal for the lifetime of the caller's.
    for (const signal of [stopSignal, this.options.signal]) signal?.addEventListener("abort", stop, { signal: stopped.signal });
    if (this.options.signal?.aborted) stop();
    let yieldedAt = performance.now();
    try {
      for await (const { entries = [], cursor = "0" } of this.#followLease(stopped.signal)) {
        for (const entry of entries) {
          if (stopped.signal.aborted || this.#keeper.mayHaveExpired()) return;
          await this.handle({ ...convertInboxEntry(entry), partition: entry.partition ?? 0, lease: BigInt(this.#lease) });
          this.#cursor = Number(entry.cursor);
          if (performance.now() - yieldedAt < MAX_BUSY_MS) continue;
          await setImmediate();
          yieldedAt = performance.now();
        }
        this.#cursor = Math.max(this.#cursor, Number(cursor));
      }
    } finally {
      stop();
    }
  }

  /** Commits and renews the lease until `signal` aborts or the ledger refuses. */
  async #runCommits(signal: AbortSignal, reads: AbortController): Promise<undefined> {
    for (let committed = 0, renewedAt = performance.now(); ;) {
      await sleep(COMMIT_INTERVAL_MS, undefined, { signal });
      const cursor = this.#cursor;
      if (cursor === committed && performance.now() - renewedAt < this.#renewalIntervalMs) continue;
      if (this.#applyResult(await this.#renewLease(this.#buildCall("commit"), signal))) reads.abort();
      [committed, renewedAt] = [cursor, performance.now()];
    }
  }
}
