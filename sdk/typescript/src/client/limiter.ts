// The bound on a client's requests in flight to one ledger.
import { HopgateError } from "../verifier/errors.js";

/** It keeps the bodies below a client's share of a replica's memory. */
const MAX_BYTES = 8 * 2 ** 20;

interface Waiter {
  weight: number;
  resolve: () => void;
  reject: (error: HopgateError) => void;
  next?: Waiter;
}

/**
 * Starts requests in order, within a replica's limits. Beyond them, refused and queued requests would take the
 * connection from the others until all have timed out.
 */
export class RequestLimiter {
  #usedBytes = 0;
  #successCount = 0;
  #first: Waiter | undefined;
  #last: Waiter | undefined;

  constructor(
    private readonly maxCount: number,
    /** Reports whether a request has given up on the ledger. */
    private readonly isOutage?: (error: unknown) => error is HopgateError,
  ) {}

  get isIdle(): boolean {
    return this.#usedBytes === 0;
  }

  /** Resolves, once `size` bytes are free, to the function that frees them again. */
  async acquireBytes(size: number): Promise<() => void> {
    const weight = Math.min(Math.max(size, Math.floor(MAX_BYTES / this.maxCount)), MAX_BYTES);
    await new Promise<void>((resolve, reject) => {
      const waiter = { weight, resolve, reject };
      if (this.#first && this.#last) this.#last.next = waiter;
      else this.#first = waiter;
      this.#last = waiter;
      this.#startWaiters();
    });
    return () => {
      this.#usedBytes -= weight;
      this.#startWaiters();
    };
  }

  /** Calls `send` once `size` bytes are free. If it gives up, and no other request has succeeded meanwhile, the waiting ones fail too. */
  async runRequest<T>(size: number, send: () => Promise<T>): Promise<T> {
    const release = await this.acquireBytes(size);
    const successCount = this.#successCount;
    try {
      const result = await send();
      this.#successCount++;
      return result;
    } catch (error) {
      if (this.isOutage?.(error) && this.#successCount === successCount) {
        for (; this.#first; this.#first = this.#first.next) this.#first.reject(new HopgateError(error.code, `not sent: ${error.detail}`));
      }
      throw error;
    } finally {
      release();
    }
  }

  #startWaiters(): void {
    for (; this.#first && this.#usedBytes + this.#first.weight <= MAX_BYTES; this.#first = this.#first.next) {
      this.#usedBytes += this.#first.weight;
      this.#first.resolve();
    }
  }
}
