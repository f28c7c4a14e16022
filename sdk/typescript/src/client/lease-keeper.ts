// Keeps a worker's lease while a synchronous handler blocks its event loop.
import { Worker } from "node:worker_threads";
import type { ClientOptions } from "./client.js";

/** The indices of the values that both threads share. The lease is 0 before the first join. */
export const [LEASE, EXPIRES_AT, WALL_EXPIRES_AT, TIMEOUT_MS] = [0, 1, 2, 3];

/** The input of lease-thread.ts. */
export interface LeaseThreadData {
  directory: string;
  options: ClientOptions;
  ledger: string;
  group: string;
  shared: BigInt64Array;
}

/** Milliseconds on two clocks. The monotonic one stops while the machine is suspended, and the wall clock can be set back. */
export interface ClockReading {
  monotonic: bigint;
  wall: bigint;
}

/** Reads the clocks, which all threads share. */
export function readClocks(): ClockReading {
  return { monotonic: process.hrtime.bigint() / 1_000_000n, wall: BigInt(Date.now()) };
}

/** Returns the least time until another worker can take over, by either clock. */
export function getRemainingMs({ shared }: LeaseThreadData): number {
  const now = readClocks();
  return Math.min(Number(Atomics.load(shared, EXPIRES_AT) - now.monotonic), Number(Atomics.load(shared, WALL_EXPIRES_AT) - now.wall));
}

/** Records that the ledger has renewed the lease for a call that began at `startedAt`. */
export function recordRenewal({ shared }: LeaseThreadData, startedAt: ClockReading): void {
  const timeoutMs = Atomics.load(shared, TIMEOUT_MS);
  Atomics.store(shared, EXPIRES_AT, startedAt.monotonic + timeoutMs);
  Atomics.store(shared, WALL_EXPIRES_AT, startedAt.wall + timeoutMs);
}

/** The lease of one worker, and a thread that renews it whenever the worker is late with that. */
export class LeaseKeeper {
  readonly #data: LeaseThreadData;
  readonly #thread: Worker | undefined;

  constructor(data: Omit<LeaseThreadData, "shared">) {
    this.#data = { ...data, shared: new BigInt64Array(new SharedArrayBuffer(32)) };
    // Without the thread, the worker still renews its lease between entries.
    try {
      this.#thread = new Worker(new URL("lease-thread.js", import.meta.url), { workerData: this.#data, execArgv: [] });
      this.#thread.on("error", () => undefined).unref(); // A bundle may lack its file.
    } catch {
      // Node's permission model may forbid threads.
    }
  }

  recordRenewal(lease: number, timeoutMs: number, startedAt: ClockReading): void {
    Atomics.store(this.#data.shared, TIMEOUT_MS, BigInt(timeoutMs));
    recordRenewal(this.#data, startedAt);
    Atomics.store(this.#data.shared, LEASE, BigInt(lease));
  }

  /** Reports whether another worker can have taken over. */
  mayHaveExpired(): boolean {
    return getRemainingMs(this.#data) < 0;
  }

  async close(): Promise<void> {
    await this.#thread?.terminate();
  }
}
