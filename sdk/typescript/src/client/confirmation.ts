// Whether a client's registry is recent enough to have every revocation.
import { ReplicaError } from "./endpoint.js";
import { isRetryable } from "./failover.js";

/** The last poll for revisions that at least half of the replicas of one ledger have answered. */
export class Confirmation {
  #polledAt = -Infinity;
  #runningPoll: Promise<unknown> | undefined;

  constructor(
    private readonly maxAgeMs: number,
    private readonly pollAnyLedger: () => Promise<unknown>,
  ) {}

  recordPoll(startedAt: number): void {
    this.#polledAt = Math.max(this.#polledAt, startedAt);
  }

  #isRecent(): boolean {
    return performance.now() - this.#polledAt < this.maxAgeMs;
  }

  /** Rejects with a retryable error if the certificate of `replicaName` may be revoked without the client's knowledge. */
  async checkReplica(replicaName: string): Promise<void> {
    if (this.#isRecent()) return;
    await (this.#runningPoll ??= this.pollAnyLedger().finally(() => (this.#runningPoll = undefined)));
    if (this.#isRecent()) return;
    const cause = "on every ledger, fewer than half of the replicas answer a poll for revisions";
    throw new ReplicaError("unavailable", `replica ${replicaName} cannot be checked against the revoked certificates: ${cause}`, true);
  }

  /** Returns `answer`, or its final refusal, after `checkReplica`. */
  async checkAnswer(replicaName: string, answer: Promise<unknown>): Promise<unknown> {
    await answer.catch((error: unknown) => {
      // A revoked client gets no answer to a poll, and must learn why.
      if (isRetryable(error) || (error instanceof ReplicaError && error.code === "unauthorized")) throw error;
    });
    await this.checkReplica(replicaName);
    return answer;
  }
}
