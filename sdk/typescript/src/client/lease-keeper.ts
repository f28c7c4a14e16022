// Keeps a worker's lease while a synchronous handler blocks its event loop.
import { Worker } from "node:worker_threads";
import type { ClientOptions } from "./client.js";

/** The indices of the values that both threads share. The lease is 0 before the first join. */
export const [LEASE, EXPIRES_AT] = [0, 1];

/** The input of lease-thread.ts. */
export interface LeaseThreadData {
  directory: string;
  options: ClientOptions;
  ledger: string;
  group: string;
  leaseTimeoutMs: number;
  shared: BigInt64Array;
}

/** Returns the milliseconds of a monotonic clock that all threads share. */
export function getMonotonicTime(): bigint {
  return process.hrtime.bigint() / 1_000_000n;
}

/** Records that the ledger has renewed the lease for a call that began at `startedAt`. */
export function recordRenewal({ shared, leaseTimeoutMs }: LeaseThreadData, startedAt: bigint): void {
  Atomics.store(shared, EXPIRES_AT, startedAt + BigInt(leaseTimeoutMs));
}

/** The lease of one worker, and a thread that renews it whenever the worker is late with that. */
export class LeaseKeeper {
  readonly #data: LeaseThreadData;
  readonly #thread: Worker;

  constructor(data: Omit<LeaseThreadData, "shared">) {
    this.#data = { ...data, shared: new BigInt64Array(new SharedArrayBuffer(16)) };
    this.#thread = new Worker(new URL("lease-thread.js", import.meta.url), { workerData: this.#data, execArgv: [] });
    // Without the thread, as in a bundle that lacks its file, the worker still renews its lease between entries.
    this.#thread.on("error", () => undefined).unref();
  }

  recordRenewal(lease: number, startedAt: bigint): void {
    recordRenewal(this.#data, startedAt);
    Atomics.store(this.#data.shared, LEASE, BigInt(lease));
  }

  /** Reports whether another worker can have taken over. */
  mayHaveExpired(): boolean {
    return getMonotonicTime() > Atomics.load(this.#data.shared, EXPIRES_AT);
  }

  async close(): Promise<void> {
    await this.#thread.terminate();
  }
}
