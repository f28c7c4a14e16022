// Finds a replica that is slow but not silent. It follows client/latency_monitor.go.
import { setTimeout as sleep } from "node:timers/promises";

/** A whole second could always miss the bursts of a stream. */
const [CHECK_INTERVAL_MS, LOSS_CHECK_INTERVAL_MS] = [700, 200];
/** A loss adds its weight to the score, and any other check subtracts 1. So a replica that loses more than a fifth of its checks is left. */
const [LOSS_WEIGHT, MAX_SCORE] = [4, 12];
/** The difference that is not worth a move. */
const LATENCY_MARGIN_MS = 25;
/** If the client's own link is full, the replica with the stream always loses. So each move doubles the time to the next check. */
const MAX_MOVE_INTERVAL_MS = 300_000;

function getLossLatencyMs(peerLatencyMs: number): number {
  return 2 * peerLatencyMs + LATENCY_MARGIN_MS;
}

/** Decides when a client's streams leave one replica. */
export class LatencyMonitor {
  /** It grows whenever the open streams should move. */
  moveCount = 0;
  #nextCheckAt = 0;
  #score = 0;
  /** At most the latency of the fastest peer in the last race. It spares a distant client a race in each check. */
  #peerLatencyMs = 0;
  /** The delay of the first check after the last move to this replica, or 0 once it has passed one. */
  #moveIntervalMs = 0;

  constructor(
    private readonly index: number,
    /** Has the monitors of all replicas of the ledger. */
    private readonly monitors: readonly LatencyMonitor[],
    /** Runs a small linearizable read on a replica. */
    private readonly askReplica: (index: number) => Promise<unknown>,
  ) {}

  /** Checks the replica, if that is due. It resolves to the index of a faster one if the streams should move. */
  async checkLatency(): Promise<number | undefined> {
    if (performance.now() < this.#nextCheckAt) return undefined;
    this.#nextCheckAt = Infinity;
    const winner = await this.#raceReplicas();
    this.#score = winner ? this.#score + LOSS_WEIGHT : Math.max(this.#score - 1, 0);
    if (!winner) this.#moveIntervalMs = 0;
    if (this.#score >= MAX_SCORE) this.#score = 0;
    this.#nextCheckAt = performance.now() + (this.#score > 0 ? LOSS_CHECK_INTERVAL_MS : CHECK_INTERVAL_MS);
    if (!winner || this.#score > 0) return undefined;
    winner.#score = 0;
    winner.#moveIntervalMs = Math.min(2 * Math.max(this.#moveIntervalMs, CHECK_INTERVAL_MS), MAX_MOVE_INTERVAL_MS);
    winner.#nextCheckAt = performance.now() + winner.#moveIntervalMs;
    this.moveCount++;
    return winner.index;
  }

  /** Resolves to the monitor of a peer that is far faster, if there is one. It asks the peers only if the replica would lose at the last latency. */
  async #raceReplicas(): Promise<LatencyMonitor | undefined> {
    const startedAt = performance.now();
    // A refusal, as for the client's load, says nothing about the replica's streams.
    const answered = this.askReplica(this.index).catch(() => undefined);
    const isInTime = () =>
      Promise.race([
        answered.then(() => true),
        sleep(Math.max(startedAt + getLossLatencyMs(this.#peerLatencyMs) - performance.now(), 0), false, { ref: false }),
      ]);
    this.#peerLatencyMs *= 7 / 8;
    if (await isInTime()) {
      this.#peerLatencyMs = Math.min(this.#peerLatencyMs, performance.now() - startedAt);
      return undefined;
    }
    const racedAt = performance.now();
    const peerAnswers = this.monitors.filter((peer) => peer !== this).map((peer) => this.askReplica(peer.index).then(() => peer));
    const winner = await Promise.race([answered.then(() => undefined), Promise.any(peerAnswers).catch(() => undefined)]);
    this.#peerLatencyMs = performance.now() - racedAt;
    return winner && !(await isInTime()) ? winner : undefined;
  }
}
