// When a wait for an outcome reads its message's status. It follows client/wait.go.
import { checkRule } from "../verifier/errors.js";
import { BatchReader } from "./batch-reader.js";
import type { MessageQuery } from "./digests.js";
import { RequestLimiter } from "./limiter.js";
import { convertOutcome, type Outcome, type Responses } from "./responses.js";
import { type FollowSequences, StreamWatch } from "./stream-watch.js";

/** A wait polls at these intervals while it cannot rely on its watch, and for `onPending`. */
const [MIN_POLL_INTERVAL_MS, MAX_POLL_INTERVAL_MS] = [25, 500];
/** The least time between the reads of a wait that relies on its watch. They find what no sequence shows. */
const RECHECK_INTERVAL_MS = 10_000;
/** Times the number of waits, the least interval of each, which bounds their total rate. */
const POLL_SPACING_MS = 50;
/** The number of waits up to which each starts with a read, and reads by itself. */
const MAX_UNBATCHED_WAITS = 64;
const MAX_CONCURRENT_READS = 32;
const WATCH_IDLE_TIMEOUT_MS = 3000;
/** Those of the error with which the functions of Node.js reject after an abort. */
const ABORT_ERROR_FIELDS = { name: "AbortError", code: "ABORT_ERR" };

export interface WaitServices {
  closed: AbortSignal;
  followSequences: FollowSequences;
  readDecisions: (ledger: string, requests: object[]) => Promise<Responses["GetDestinationStatuses"]>;
  readSettlements: (ledger: string, ids: string[]) => Promise<Responses["GetSettlements"]>;
}

/** What the waits of one stream share. */
interface StreamWaits {
  watch: StreamWatch;
  reads: RequestLimiter;
  idleTimer: NodeJS.Timeout;
  decisions: BatchReader<Responses["GetDestinationStatus"]>;
  settlements: BatchReader<NonNullable<Responses["GetSettlements"]["settlements"]>[number]>;
}

/** A client's waits for outcomes. */
export class OutcomeWaits {
  #waitCount = 0;
  readonly #streams = new Map<string, StreamWaits>();
  /** Each signal gets one listener, because adding one takes time in proportion to those that it has. */
  readonly #abortCallbacks = new WeakMap<AbortSignal, Set<() => void>>();

  constructor(private readonly services: WaitServices) {
    services.closed.addEventListener("abort", () => {
      for (const { watch } of this.#streams.values()) watch.stop();
    });
  }

  /** Calls `readOutcome` until it returns an outcome. With `isPolling` it also does so while no end has reported a verdict. */
  async waitForOutcome(
    query: MessageQuery,
    signal: AbortSignal | undefined,
    isPolling: boolean,
    readOutcome: () => Promise<Outcome | undefined>,
  ): Promise<Outcome> {
    try {
      const outcome = ++this.#waitCount <= MAX_UNBATCHED_WAITS ? await readOutcome() : undefined;
      return outcome ?? (await this.#watchOutcome(query, signal, isPolling, readOutcome));
    } finally {
      this.#waitCount--;
    }
  }

  async #watchOutcome(
    query: MessageQuery,
    signal: AbortSignal | undefined,
    isPolling: boolean,
    readOutcome: () => Promise<Outcome | undefined>,
  ): Promise<Outcome> {
    const separator = query.id.lastIndexOf("/");
    const [stream, sequence] = [this.#openStream(query.id.slice(0, separator)), BigInt(query.id.slice(separator + 1))];
    const { watch } = stream;
    let endSleep: () => void = () => undefined;
    const createSleep = () => new Promise<void>((resolve) => (endSleep = resolve));
    let sleeping = createSleep();
    const wake = () => {
      endSleep();
    };
    const [waiter, abortCallbacks] = [{ sequence, isSaved: query.digest !== undefined, wake }, signal && this.#getAbortCallbacks(signal)];
    const checkEnded = () => {
      if (signal?.aborted) throw Object.assign(new Error("The operation was aborted", { cause: signal.reason }), ABORT_ERROR_FIELDS);
      checkRule(!this.services.closed.aborted, "closed", "the client is closed");
    };
    abortCallbacks?.add(wake);
    watch.addWaiter(waiter);
    try {
      await Promise.resolve(); // The waits that start together count before any selects its delay.
      for (let intervalMs = MIN_POLL_INTERVAL_MS; ; intervalMs = Math.min(intervalMs * 1.25, MAX_POLL_INTERVAL_MS)) {
        checkEnded();
        const minDelayMs = watch.isReliable && !isPolling ? RECHECK_INTERVAL_MS : intervalMs;
        // After a verdict, no further report may come.
        const delayMs = watch.isReliable && watch.hasVerdict(sequence) ? intervalMs : Math.max(minDelayMs, this.#waitCount * POLL_SPACING_MS);
        const timer = setTimeout(wake, delayMs);
        await sleeping;
        clearTimeout(timer);
        sleeping = createSleep();
        checkEnded();
        const isBatched = this.#waitCount > MAX_UNBATCHED_WAITS && watch.hasVerdict(sequence);
        let outcome = isBatched ? await readBatchedOutcome(stream, query) : undefined;
        outcome ??= await stream.reads.runRequest(0, () => (signal?.aborted ? Promise.resolve(undefined) : readOutcome()));
        if (outcome) return outcome;
      }
    } finally {
      abortCallbacks?.delete(wake);
      watch.removeWaiter(waiter);
      if (watch.isIdle) stream.idleTimer.refresh();
    }
  }

  #getAbortCallbacks(signal: AbortSignal): Set<() => void> {
    const callbacks = this.#abortCallbacks.get(signal) ?? new Set();
    if (!this.#abortCallbacks.has(signal)) {
      this.#abortCallbacks.set(signal, callbacks);
      signal.addEventListener("abort", () => {
        for (const callback of callbacks) callback();
      });
    }
    return callbacks;
  }

  /** `name` is source/destination/application. */
  #openStream(name: string): StreamWaits {
    let stream = this.#streams.get(name);
    if (!stream) {
      checkRule(!this.services.closed.aborted, "closed", "the client is closed");
      const [source = "", destination = "", application = ""] = name.split("/");
      const watch = new StreamWatch({ source, destination, application }, this.services.followSequences);
      const idleTimer = setTimeout(() => {
        if (!watch.isIdle) return;
        this.#streams.delete(name);
        watch.stop();
      }, WATCH_IDLE_TIMEOUT_MS).unref();
      const decisions = new BatchReader(async (queries) => {
        const requests = queries.map(({ id, digest }) => ({ id, digest }));
        return (await this.services.readDecisions(destination, requests)).statuses;
      });
      const settlements = new BatchReader(async (queries) => {
        const ids = queries.map(({ id }) => id);
        return (await this.services.readSettlements(source, ids)).settlements;
      });
      stream = { watch, idleTimer, decisions, settlements, reads: new RequestLimiter(MAX_CONCURRENT_READS) };
      this.#streams.set(name, stream);
    }
    return stream;
  }
}

/** Returns the outcome of `getStatus` if that is the destination's decision alone. */
async function readBatchedOutcome(stream: StreamWaits, query: MessageQuery): Promise<Outcome | undefined> {
  const decision = await stream.decisions.readMessage(query);
  if (!decision?.verdict || decision.verdict === "outcome_unknown") return undefined;
  if (query.digest === undefined || decision.released) {
    const settlement = await stream.settlements.readMessage(query);
    const isSettledAlike = settlement?.verdict === decision.verdict && !settlement.resolved;
    const digest = query.digest ?? settlement?.digest;
    // A source that has pruned the digest matched it when it settled.
    const isMatched = digest === undefined ? isSettledAlike : digest === decision.digest;
    if (!isMatched || (decision.released && !isSettledAlike)) return undefined;
  }
  return convertOutcome(decision.verdict, decision);
}
