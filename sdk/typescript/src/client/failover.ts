// The choice among a ledger's replicas.
import { randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { checkRule, HopgateError } from "../verifier/errors.js";
import type { Confirmation } from "./confirmation.js";
import { CertificateError, type Endpoint, ReplicaError } from "./endpoint.js";
import { LatencyMonitor } from "./latency-monitor.js";
import { RequestLimiter } from "./limiter.js";

const RETRYABLE_CODES = ["not_leader", "unavailable", "overloaded", "rate_limited"];
const BACKOFF_STEP_MS = 10;
const MAX_BACKOFF_MS = 200;
const MAX_OVERLOAD_DELAY_MS = 500;
const MAX_TIMEOUT_FACTOR = 8;
/** No ledger has a revision above it, so the answer is small. */
const LATENCY_REQUEST = { after: String(2n ** 63n) };
/** Together they stay below the 1,000 streams of a connection. */
const [MAX_CONCURRENT_WRITES, MAX_CONCURRENT_INBOX_CALLS, MAX_CONCURRENT_READS] = [768, 16, 192];

/** A write reached a ledger but got no final answer, so it may have been saved. Repeat it only with an idempotency key. */
export class UnknownFateError extends HopgateError {
  override name = "UnknownFateError";

  constructor(override readonly cause: HopgateError) {
    super("unknown_fate", `the write may have been saved (${cause.message})`);
  }
}

/** Reports whether `refusal` is transient, and has left the idempotency key of its write unused. */
export function isUnstoredRefusal({ detail }: HopgateError): boolean {
  return detail.startsWith("not stored for its key: ");
}

/** Reports whether another replica or a later try may succeed. The sender of a write decides about the repeat of a refused message. */
export function isRetryable(error: unknown): error is HopgateError {
  return error instanceof HopgateError && RETRYABLE_CODES.includes(error.code) && !isUnstoredRefusal(error);
}

function sleepAfterRefusal(refusal: HopgateError): Promise<void> {
  return sleep(refusal.retryAfterMs + randomInt(MAX_OVERLOAD_DELAY_MS));
}

export interface Timeouts {
  /** How long a replica may be silent before the next one is tried. The default is 1,000. */
  failoverTimeoutMs: number;
  /** After this time, plus the finality delay for a write, a request is not tried again. The default is 20,000. */
  requestTimeoutMs: number;
}

export interface PollResult {
  hasAnswer: boolean;
  isConfirmed: boolean;
}

type Role = "leader" | "reader";

interface CallHooks {
  /** Its exception ends the call. */
  onFailure?: (error: ReplicaError) => void;
  /** Runs before each try, and resolves to a function that runs after it. Its wait does not count towards the timeout. */
  acquireSlot?: () => Promise<() => void>;
}

/** Moves a write, which `cause` has refused, to the limiter of `queue`. */
class QueueRefusal extends Error {
  constructor(
    override readonly cause: ReplicaError,
    readonly queue: string,
  ) {
    super(cause.message);
  }
}

/** The replicas of one ledger. */
export class ReplicaSet {
  /** The indices of the replicas that writes, and that reads and streams, try first. */
  readonly #preferred = { leader: 0, reader: 0 };
  /** The last leader that a read has named. */
  #leaderName = "";
  readonly #monitors: LatencyMonitor[] = [];
  #pendingWriteCount = 0;
  #writeWatchdog: NodeJS.Timeout | undefined;
  readonly #writes = new RequestLimiter(MAX_CONCURRENT_WRITES, isRetryable);
  /**
   * The writes that wait for a congested queue, by its name. They have a slot of `#writes` only during a try, and so delay no write to
   * another destination. Later writes to `destinations` wait behind them.
   */
  readonly #congestedQueues = new Map<string, { limiter: RequestLimiter; destinations: Set<string> }>();
  /** A write keeps its slot while it waits for its source. The inbox's calls send nothing, and a worker's lease depends on them. */
  readonly #inboxCalls = new RequestLimiter(MAX_CONCURRENT_INBOX_CALLS, isRetryable);
  readonly #reads = new RequestLimiter(MAX_CONCURRENT_READS, isRetryable);

  constructor(
    private readonly ledgerName: string,
    /** Returns the replicas at their newest known addresses. */
    private readonly getEndpoints: () => Endpoint[],
    /** Starts a search for newer addresses. */
    private readonly startDiscovery: () => void,
    private readonly confirmation: Confirmation,
    private readonly timeouts: Timeouts,
    private readonly closed: AbortSignal,
  ) {}

  #callBriefly(endpoint: Endpoint | undefined, method: string, request: object): Promise<unknown> {
    checkRule(endpoint && !this.closed.aborted, "closed", "the client is closed");
    // A timeout drops the connection, which other requests share.
    return endpoint.call(method, request, this.timeouts.failoverTimeoutMs * MAX_TIMEOUT_FACTOR);
  }

  /** Moves all requests to a new leader. A known one does not undo a failover, because the client may be unable to reach it. */
  #observeLeader({ leaderName }: Endpoint): void {
    if (leaderName === this.#leaderName) return;
    const index = this.getEndpoints().findIndex(({ name }) => name === leaderName);
    if (index >= 0) [this.#leaderName, this.#preferred.leader, this.#preferred.reader] = [leaderName, index, index];
  }

  #getMonitor(index: number): LatencyMonitor | undefined {
    const askReplica = async (asked: number) => this.#callBriefly(this.getEndpoints()[asked], "ListRevisions", LATENCY_REQUEST);
    if (this.#monitors.length === 0) this.#monitors.push(...this.getEndpoints().map((_, own) => new LatencyMonitor(own, this.#monitors, askReplica)));
    return this.#monitors[index];
  }

  async #checkLatency(index: number): Promise<void> {
    const replacement = await this.#getMonitor(index)?.checkLatency();
    if (replacement !== undefined && this.#preferred.reader === index) this.#preferred.reader = replacement;
  }

  /** A write is silent for the finality delay. So while one is pending, this drops the connection to a leader that is silent and replaced. */
  async #watchWrite<T>(answer: Promise<T>): Promise<T> {
    if (this.#pendingWriteCount++ === 0)
      this.#writeWatchdog = setInterval(() => void this.#checkLeader(), this.timeouts.failoverTimeoutMs / 2).unref();
    try {
      return await answer;
    } finally {
      if (--this.#pendingWriteCount === 0) clearInterval(this.#writeWatchdog);
    }
  }

  async #checkLeader(): Promise<void> {
    const leader = this.getEndpoints()[this.#preferred.leader];
    const readLeaderName = async (asked?: Endpoint) => ((await this.#callBriefly(asked, "GetReplicaStatus", {})) as { leader?: string }).leader;
    const state = { hasAnswered: false };
    const answered = readLeaderName(leader)
      .catch(() => undefined)
      .then(() => (state.hasAnswered = true));
    if (await Promise.race([answered, sleep(this.timeouts.failoverTimeoutMs / 2, false, { ref: false })])) return;
    const peers = this.getEndpoints().filter((peer) => peer !== leader);
    const name = await Promise.any(peers.map(readLeaderName)).catch(() => undefined);
    if (name && name !== leader?.name && !state.hasAnswered) leader?.close();
  }

  #selectEndpoint(role: Role): Endpoint {
    const endpoint = this.getEndpoints()[this.#preferred[role]];
    checkRule(endpoint && !this.closed.aborted, "closed", "the client is closed");
    return endpoint;
  }

  /** The timeout grows with every round of failures, so that a slow network still makes progress. */
  #getTimeout(failureCount: number): number {
    return this.timeouts.failoverTimeoutMs * Math.min(2 ** Math.floor(failureCount / this.getEndpoints().length), MAX_TIMEOUT_FACTOR);
  }

  /** Prefers the hinted leader or the next replica, unless a concurrent request has moved on already, and backs off. */
  async #recordFailure(failed: Endpoint, error: HopgateError, failureCount: number): Promise<void> {
    const endpoints = this.getEndpoints();
    const leaderIndex = endpoints.findIndex(({ name }) => error instanceof ReplicaError && name === error.leader);
    for (const role of ["leader", "reader"] as const) {
      if (endpoints[this.#preferred[role]] === failed)
        this.#preferred[role] = leaderIndex >= 0 ? leaderIndex : (this.#preferred[role] + 1) % endpoints.length;
    }
    if (error.code === "unavailable") this.startDiscovery();
    await sleep(Math.min(failureCount * BACKOFF_STEP_MS, MAX_BACKOFF_MS));
  }

  async #call(method: string, request: object, delayMs: number, { onFailure, acquireSlot }: CallHooks = {}): Promise<unknown> {
    const timeoutMs = this.timeouts.requestTimeoutMs + delayMs;
    let deadline = performance.now() + timeoutMs;
    for (let failureCount = 0; ; failureCount++) {
      const [queuedAt, releaseSlot] = [performance.now(), acquireSlot && (await acquireSlot())];
      deadline += performance.now() - queuedAt;
      let endpoint: Endpoint | undefined;
      try {
        const isWrite = method === "Submit";
        endpoint = this.#selectEndpoint(isWrite ? "leader" : "reader");
        const answer = endpoint.call(method, request, this.#getTimeout(failureCount) + delayMs);
        const isWatched = delayMs > this.timeouts.failoverTimeoutMs;
        const response = await this.confirmation.checkAnswer(endpoint.name, isWatched ? this.#watchWrite(answer) : answer).finally(releaseSlot);
        if (!isWrite) this.#observeLeader(endpoint);
        return response;
      } catch (error) {
        if (!endpoint) {
          releaseSlot?.();
          throw error;
        }
        if (error instanceof ReplicaError) onFailure?.(error);
        if (!isRetryable(error)) throw error;
        // The wait for a link's rate_limit can exceed any timeout, and ends by itself.
        if (error.code === "rate_limited" && error.retryAfterMs > 0) deadline = performance.now() + error.retryAfterMs + timeoutMs;
        else if (performance.now() + error.retryAfterMs > deadline) {
          if (error.retryAfterMs > 0) throw error;
          throw new HopgateError(
            error.code === "not_leader" ? "unavailable" : error.code,
            `ledger ${this.ledgerName} does not answer (${error.detail}); \`hopgate health\` shows why`,
          );
        }
        // Only the leader takes a transaction, so another replica would receive its bytes for nothing.
        if (method === "Submit" && (error.code === "overloaded" || error.retryAfterMs > 0)) {
          await sleepAfterRefusal(error);
        } else await this.#recordFailure(endpoint, error, failureCount);
      }
    }
  }

  /** Calls a method without effects on any replica. */
  read(method: string, request: object): Promise<unknown> {
    return this.#reads.runRequest(0, () => this.#call(method, request, 0));
  }

  /** Calls `visit` for every replica. It returns when a majority has succeeded, all have finished, or the failover timeout has passed. */
  async poll(visit: (read: ReplicaSet["read"]) => Promise<void>): Promise<PollResult> {
    let timer: NodeJS.Timeout | undefined;
    let answerCount = 0;
    // One replica more than the ledger may lose. A lost machine then cannot hide its revocation.
    const [threshold, startedAt] = [Math.ceil(this.getEndpoints().length / 2), performance.now()];
    await new Promise((resolve) => {
      timer = setTimeout(resolve, this.timeouts.failoverTimeoutMs);
      const visits = this.getEndpoints().map(async (endpoint) => {
        await visit((method, request) => this.#callBriefly(endpoint, method, request));
        const leaderIndex = this.getEndpoints().findIndex(({ name }) => name === endpoint.leaderName);
        if (leaderIndex >= 0) this.#preferred.leader = leaderIndex; // The first write then waits for no other replica.
        if (++answerCount === threshold) this.confirmation.recordPoll(startedAt);
        if (answerCount > this.getEndpoints().length / 2) resolve(undefined);
      });
      void Promise.allSettled(visits).then(resolve);
    });
    clearTimeout(timer);
    return { hasAnswer: answerCount > 0, isConfirmed: answerCount >= threshold };
  }

  /** Submits the same bytes until the leader gives a final answer. Only an UnknownFateError leaves open whether they were applied. */
  async submit(transaction: Uint8Array, finalityDelayMs: number, calledApplication?: string, destinations: readonly string[] = []): Promise<unknown> {
    const [fate, size, writes] = [{ isUnknown: false }, transaction.length, calledApplication === "inbox" ? this.#inboxCalls : this.#writes];
    const callSubmit = (acquireSlot?: CallHooks["acquireSlot"]) =>
      this.#call("Submit", { transaction: Buffer.from(transaction).toString("base64") }, finalityDelayMs, {
        acquireSlot,
        onFailure: (error) => {
          fate.isUnknown ||= error.mayHaveEffect;
          // The refusal of a call names no queue, because its application chooses the destinations.
          const isDelayedCall = calledApplication !== undefined && error.retryAfterMs > 0;
          const queue = isDelayedCall ? `calls of ${calledApplication}` : error.retryScope?.queue;
          if (queue !== undefined && !acquireSlot) throw new QueueRefusal(error, queue);
        },
      });
    const submitInQueue = async (name: string, refusal?: ReplicaError) => {
      const queue = this.#congestedQueues.get(name) ?? { limiter: new RequestLimiter(MAX_CONCURRENT_WRITES, isRetryable), destinations: new Set() };
      this.#congestedQueues.set(name, queue);
      for (const destination of refusal?.retryScope?.destinations ?? []) queue.destinations.add(destination);
      const waited = refusal && sleepAfterRefusal(refusal);
      try {
        return await queue.limiter.runRequest(size, async () => {
          await waited;
          return callSubmit(() => writes.acquireBytes(size));
        });
      } finally {
        if (queue.limiter.isIdle && this.#congestedQueues.get(name) === queue) this.#congestedQueues.delete(name);
      }
    };
    try {
      for (const [name, queue] of this.#congestedQueues) {
        if (destinations.some((destination) => queue.destinations.has(destination))) return await submitInQueue(name);
      }
      return await writes.runRequest(size, callSubmit).catch((error: unknown) => {
        if (!(error instanceof QueueRefusal)) throw error;
        return submitInQueue(error.queue, error.cause);
      });
    } catch (error) {
      throw fate.isUnknown && error instanceof HopgateError ? new UnknownFateError(error) : error;
    }
  }

  /** Yields a stream's messages across failovers and outages. `buildRequest` runs for each connection. */
  async *follow(method: string, buildRequest: () => object, signal?: AbortSignal): AsyncGenerator<unknown, never> {
    /** The replicas whose handshakes have failed on a certificate since the last message. */
    const untrusted = new Set<string>();
    for (let failureCount = 0; ; failureCount++) {
      signal?.throwIfAborted();
      const [index, endpoint] = [this.#preferred.reader, this.#selectEndpoint("reader")];
      const monitor = this.#getMonitor(index);
      const moveCount = monitor?.moveCount;
      let firstMessageAt: number | undefined;
      try {
        for await (const message of endpoint.follow(method, buildRequest(), this.#getTimeout(failureCount))) {
          await this.confirmation.checkReplica(endpoint.name);
          untrusted.clear();
          firstMessageAt ??= performance.now();
          signal?.throwIfAborted();
          yield message;
          void this.#checkLatency(index);
          if (monitor?.moveCount !== moveCount) break;
        }
        failureCount = -1; // A move is no failure.
      } catch (error) {
        if (!isRetryable(error)) throw error;
        if (error instanceof CertificateError && untrusted.add(endpoint.name).size > this.getEndpoints().length / 2) {
          throw new HopgateError("unauthorized", error.detail);
        }
        // A replica that answers and then ends the stream at once would otherwise be retried without a delay.
        if (firstMessageAt !== undefined && performance.now() - firstMessageAt >= MAX_BACKOFF_MS) failureCount = 0;
        await this.#recordFailure(endpoint, error, failureCount);
      }
    }
  }
}
