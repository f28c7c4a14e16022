// Combines concurrent reads about the messages of one stream.
import type { MessageQuery } from "./digests.js";

/** The limit of `GetDestinationStatuses` and of `GetSettlements`. */
const MAX_BATCH_LENGTH = 256;

export class BatchReader<Response> {
  /** It is undefined while no batch is running. */
  #queue: { query: MessageQuery; resolve: (response?: Response) => void }[] | undefined;

  /** `readBatch` resolves to one response per query. */
  constructor(private readonly readBatch: (queries: MessageQuery[]) => Promise<Response[] | undefined>) {}

  /** Resolves to the response for `query`, or to undefined after any error. */
  readMessage(query: MessageQuery): Promise<Response | undefined> {
    if (!this.#queue) setImmediate(() => void this.#runBatches());
    return new Promise((resolve) => (this.#queue ??= []).push({ query, resolve }));
  }

  async #runBatches(): Promise<void> {
    while (this.#queue?.length) {
      const reads = this.#queue.splice(0);
      let responses: Response[] | undefined = [];
      for (let start = 0; start < reads.length; start += MAX_BATCH_LENGTH) {
        const batch = reads.slice(start, start + MAX_BATCH_LENGTH);
        responses &&= await this.readBatch(batch.map(({ query }) => query)).catch(() => undefined);
        for (const [index, { resolve }] of batch.entries()) resolve(responses?.[index]);
      }
    }
    this.#queue = undefined;
  }
}
