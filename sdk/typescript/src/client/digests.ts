// Names a message by its digest. An ID alone does not: stolen keys or a source's rollback can give one ID to two.
import { checkRule } from "../verifier/errors.js";
import { checkKeys } from "./input.js";

/** The least number of recent messages whose digests a client keeps. */
const CAPACITY = 1 << 16;

export interface MessageOptions {
  /** The digest in hexadecimal. The default is that of the client's own recent send, or else the source's. */
  digest?: string;
}

/** The message that a read is about. `isExplicit` is set if the caller gave `digest`. */
export interface MessageQuery extends MessageOptions {
  id: string;
  isExplicit: boolean;
}

interface SentMessage {
  digest: string;
  /** Set if the source gave the ID to an earlier message of this client too. */
  isReused: boolean;
  /** The value of `performance.now()` when the send was confirmed. */
  confirmedAt: number;
}

/** The digests of a client's recent messages, in two generations. */
export class SentDigests {
  #current = new Map<string, SentMessage>();
  #previous = new Map<string, SentMessage>();

  findMessage(id: string): SentMessage | undefined {
    return this.#current.get(id) ?? this.#previous.get(id);
  }

  addMessage(id: string, digest: string | undefined): void {
    const earlier = this.findMessage(id);
    if (digest === undefined || earlier?.digest === digest) return;
    if (this.#current.size >= CAPACITY) {
      this.#previous = this.#current;
      this.#current = new Map();
    }
    this.#current.set(id, { digest, isReused: earlier !== undefined, confirmedAt: performance.now() });
  }

  /** Returns the milliseconds since the send of the message of `query` was confirmed, or 0 if it is not known. */
  getAge({ id, digest }: MessageQuery): number {
    const sent = this.findMessage(id);
    return sent !== undefined && sent.digest === digest ? performance.now() - sent.confirmedAt : 0;
  }

  createQuery(id: string, options: MessageOptions): MessageQuery {
    checkKeys("the options", options, ["digest"]);
    const { digest } = options;
    if (digest !== undefined) {
      checkRule(/^[\da-f]{64}$/i.test(digest), "invalid_argument", "digest must have 64 hexadecimal digits");
      return { id, digest: digest.toLowerCase(), isExplicit: true };
    }
    const sent = this.findMessage(id);
    checkRule(
      !sent?.isReused,
      "invalid_argument",
      `the source was rolled back and gave the ID ${id} to two messages of this client; name one by its digest`,
    );
    return { id, digest: sent?.digest, isExplicit: false };
  }
}

/** Throws unless the source's message, which has `sourceDigest` until that is pruned, is the one of `query`. */
export function checkSourceDigest({ id, digest, isExplicit }: MessageQuery, sourceDigest: string | undefined): void {
  checkRule(
    sourceDigest !== undefined || !isExplicit,
    "pruned",
    `the source has pruned the digest of ${id}, and the destination does not confirm it; ask by ID, or an archive`,
  );
  if (sourceDigest === undefined || digest === undefined) return;
  const detail = `the source's message ${id} has the digest ${sourceDigest}, expected ${digest}`;
  checkRule(sourceDigest === digest, "unknown_message", detail);
}
