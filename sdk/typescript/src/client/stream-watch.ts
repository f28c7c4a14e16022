// The sequences that have a verdict at either end of a stream. It follows client/stream_watch.go.
import { setTimeout as sleep } from "node:timers/promises";
import { HopgateError } from "../verifier/errors.js";
import type { Responses } from "./responses.js";

const RESUBSCRIBE_DELAY_MS = 500;

export type FollowSequences = (ledger: string, buildRequest: () => object, signal: AbortSignal) => AsyncIterable<Responses["FollowSequences"]>;

export interface Waiter {
  sequence: bigint;
  /** Set if the message is known to exist, so that a report that precedes its send does not wake it. */
  isSaved: boolean;
  wake: () => void;
}

/** A set of sequences, as sorted and disjoint ranges from `first` to `end - 1`. */
export class SequenceSet {
  readonly #ranges: { first: bigint; end: bigint }[] = [];

  /** Returns the index of the first range whose `end` is at least `sequence`. */
  #findIndex(sequence: bigint): number {
    let [low, high] = [0, this.#ranges.length];
    while (low < high) {
      const middle = (low + high) >>> 1;
      if ((this.#ranges[middle]?.end ?? sequence) < sequence) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  hasSequence(sequence: bigint): boolean {
    const range = this.#ranges[this.#findIndex(sequence + 1n)];
    return range !== undefined && range.first <= sequence;
  }

  addRange(first: bigint, end: bigint): void {
    const start = this.#findIndex(first);
    let stop = start;
    for (let range = this.#ranges[stop]; range && range.first <= end; range = this.#ranges[++stop]) {
      [first, end] = [range.first < first ? range.first : first, range.end > end ? range.end : end];
    }
    this.#ranges.splice(start, stop - start, { first, end });
  }
}

/** What one end has reported on its current connection. `next` is 0 before the first report. */
class SequenceView {
  next = 0n;
  watermark = 0n;
  readonly sequences = new SequenceSet();
}

/** Wakes the waiters of one stream. A report is only a hint for when to read: no outcome comes from it. */
export class StreamWatch {
  readonly #waiters = new Map<bigint, Waiter[]>();
  readonly #views = { source: new SequenceView(), destination: new SequenceView() };
  readonly #stopper = new AbortController();

  constructor(
    private readonly stream: { source: string; destination: string; application: string },
    private readonly followSequences: FollowSequences,
  ) {
    void this.#followEnd("source");
    void this.#followEnd("destination");
  }

  get isIdle(): boolean {
    return this.#waiters.size === 0;
  }

  /** Whether both ends are reporting. */
  get isReliable(): boolean {
    return this.#views.source.next > 0n && this.#views.destination.next > 0n;
  }

  /** Ends the subscriptions, and wakes every waiter. */
  stop(): void {
    this.#stopper.abort();
    this.#wakeWaiters(() => true);
  }

  hasVerdict(sequence: bigint): boolean {
    return this.#views.destination.sequences.hasSequence(sequence) || this.#views.source.sequences.hasSequence(sequence);
  }

  /** Wakes `waiter` whenever an end reports a verdict for its sequence, or that the source lacks it. */
  addWaiter(waiter: Waiter): void {
    this.#waiters.set(waiter.sequence, [...(this.#waiters.get(waiter.sequence) ?? []), waiter]);
    if (this.hasVerdict(waiter.sequence) || this.#isMissing(waiter)) waiter.wake();
  }

  removeWaiter(waiter: Waiter): void {
    const others = this.#waiters.get(waiter.sequence)?.filter((other) => other !== waiter) ?? [];
    if (others.length > 0) this.#waiters.set(waiter.sequence, others);
    else this.#waiters.delete(waiter.sequence);
  }

  #isMissing({ sequence, isSaved }: Waiter): boolean {
    return !isSaved && this.#views.source.next > 0n && sequence >= this.#views.source.next;
  }

  async #followEnd(end: "source" | "destination"): Promise<void> {
    const buildRequest = () => {
      this.#views[end] = new SequenceView();
      return this.stream;
    };
    let lastCode: string | undefined;
    while (!this.#stopper.signal.aborted) {
      try {
        for await (const report of this.followSequences(this.stream[end], buildRequest, this.#stopper.signal)) {
          lastCode = undefined;
          if (report.next) this.#applyReport(this.#views[end], BigInt(report.next), report);
        }
      } catch (error) {
        this.#views[end] = new SequenceView();
        const code = error instanceof HopgateError ? error.code : "internal";
        // Each read fails likewise, as after a revocation.
        if (code !== lastCode && code !== "rolled_back") this.#wakeWaiters(() => true);
        lastCode = code;
      }
      await sleep(RESUBSCRIBE_DELAY_MS, undefined, { ref: false });
    }
  }

  #applyReport(view: SequenceView, next: bigint, { watermark = "0", ranges = [] }: Responses["FollowSequences"]): void {
    const isFirst = view.next === 0n;
    view.next = next;
    if (isFirst) this.#wakeWaiters((waiter) => this.#isMissing(waiter));
    this.#addRange(view, view.watermark + 1n, BigInt(watermark) - view.watermark);
    view.watermark = BigInt(watermark);
    for (let index = 0; index < ranges.length; index += 2) this.#addRange(view, BigInt(ranges[index] ?? 0), BigInt(ranges[index + 1] ?? 0));
  }

  /** Takes time in proportion to `count` or to the number of waiters, whichever is less. */
  #addRange(view: SequenceView, first: bigint, count: bigint): void {
    if (count <= 0n) return;
    const end = first + count;
    view.sequences.addRange(first, end);
    if (count > this.#waiters.size) this.#wakeWaiters(({ sequence }) => sequence >= first && sequence < end);
    else for (let sequence = first; sequence < end; sequence++) for (const waiter of this.#waiters.get(sequence) ?? []) waiter.wake();
  }

  #wakeWaiters(isSelected: (waiter: Waiter) => boolean): void {
    for (const waiters of this.#waiters.values()) for (const waiter of waiters) if (isSelected(waiter)) waiter.wake();
  }
}
