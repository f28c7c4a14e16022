// The Connect protocol with JSON over HTTP/2 and mutual TLS, to one replica.
import { once } from "node:events";
import { type ClientHttp2Session, connect, type IncomingHttpHeaders } from "node:http2";
import { performance } from "node:perf_hooks";
import type { PeerCertificate } from "node:tls";
import { HopgateError } from "../verifier/errors.js";
import { decodeText, Reader } from "../verifier/wire.js";
import type { CertificateFile } from "./certificate.js";

const MAX_RESPONSE_SIZE = 256 * 2 ** 20;
const ENVELOPE_HEADER_SIZE = 5;
const MAX_TIMEOUT_EXTENSIONS = 8;
/** Node.js counts queued request bodies, and refuses responses above its default of 10 MB. */
const MAX_SESSION_MEGABYTES = 1024;
const END_STREAM_FLAG = 2;
const LEADER_HEADER = "hopgate-leader";
const [RETRY_AFTER_FIELD, RETRY_QUEUE_FIELD, RETRY_DESTINATIONS_FIELD] = [5, 7, 8];
/** OpenSSL's codes for a certificate of another authority. */
const UNTRUSTED_CODES: unknown[] = ["UNABLE_TO_VERIFY_LEAF_SIGNATURE", "CERT_SIGNATURE_FAILURE"];

/** A failed exchange with one replica. */
export class ReplicaError extends HopgateError {
  /** The queue for which a write was refused, and the destinations of the write that cross it. It is undefined if every write must wait. */
  retryScope?: { queue: string; destinations: string[] };

  /** `mayHaveEffect` is set if the replica may have accepted the request. `leader` is its hint with `not_leader`. */
  constructor(
    code: string,
    detail: string,
    readonly mayHaveEffect: boolean,
    readonly leader = "",
  ) {
    super(code, detail);
  }
}

/** A handshake's failure on the client's own certificate, or on a replica's that it cannot trust. */
export class CertificateError extends ReplicaError {}

interface RpcError {
  code?: string;
  message?: string;
  details?: { type: string; value: string }[];
}

/** Converts a Connect error. Its detail is a hopgate.v1.Error in the protobuf encoding. */
export function convertRpcError({ code, message = "", details }: RpcError): ReplicaError {
  const reader = new Reader(Buffer.from(details?.find(({ type }) => type === "hopgate.v1.Error")?.value ?? "", "base64"));
  const texts: (string | undefined)[] = [];
  const numbers: (number | undefined)[] = [];
  const destinations: string[] = [];
  while (reader.remaining > 0) {
    const tag = reader.readByte();
    if ((tag & 7) === 0) numbers[tag >> 3] = Number(reader.readUint());
    else if (tag >> 3 === RETRY_DESTINATIONS_FIELD) destinations.push(decodeText(reader.readBytes()));
    else texts[tag >> 3] = decodeText(reader.readBytes());
  }
  // Connect also gives `invalid_argument` to a request that a broken connection truncated.
  const isUndecodable = code === "invalid_argument" && message.startsWith("unmarshal");
  const defaultCode = isUndecodable ? code : code === "resource_exhausted" ? "too_large" : "unavailable";
  const [, hopgateCode = defaultCode, , detail = message, leader] = texts;
  const error = new ReplicaError(hopgateCode, detail, hopgateCode === "unavailable" || hopgateCode === "internal", leader);
  error.retryAfterMs = numbers[RETRY_AFTER_FIELD] ?? 0;
  if (destinations.length > 0) error.retryScope = { queue: texts[RETRY_QUEUE_FIELD] ?? "", destinations };
  return error;
}

function encodeEnvelope(message: Buffer): Buffer {
  const header = Buffer.alloc(ENVELOPE_HEADER_SIZE);
  header.writeUInt32BE(message.length, 1);
  return Buffer.concat([header, message]);
}

/** The API of one replica. */
export class Endpoint {
  #connection: { session: ClientHttp2Session; ready: Promise<unknown> } | undefined;
  /** Counts the chunks of all responses. A refusal also shows that the replica answers. */
  #receivedChunkCount = 0;
  /** The leader that the replica named in its last answer to a read, or "". */
  leaderName = "";

  constructor(
    readonly name: string,
    private readonly address: string,
    private readonly certificate: CertificateFile,
    private readonly getMinGeneration: () => number,
  ) {}

  /** Node.js verifies the chain. A process is identified by its name, at any address, and the subject's serial number is its generation. */
  #checkIdentity({ subject }: PeerCertificate): Error | undefined {
    if (subject.CN !== this.name) return new Error(`the certificate is not that of ${this.name}`);
    const [generation, minGeneration] = [Number((subject as { serialNumber?: string }).serialNumber ?? 0), this.getMinGeneration()];
    return generation >= minGeneration
      ? undefined
      : new Error(`the certificate is revoked: it has generation ${generation}, expected at least ${minGeneration}`);
  }

  #connect() {
    if (!this.#connection || this.#connection.session.closed || this.#connection.session.destroyed) {
      const session = connect(`https://${this.address}`, {
        secureContext: this.certificate.loadSecureContext(),
        maxSessionMemory: MAX_SESSION_MEGABYTES,
        checkServerIdentity: (_, certificate) => this.#checkIdentity(certificate),
      });
      // The session's requests report its errors.
      session.on("error", () => undefined);
      const ready = Promise.race([once(session, "connect"), once(session, "close")]);
      this.#connection = { session, ready };
    }
    return this.#connection;
  }

  /**
   * Destroys `session` after `timeoutMs`, unless the returned function is called first. The timeout is extended while the replica
   * answers other requests, since this one may wait behind the client's own backlog, and once if the event loop was mostly busy,
   * since the request may not have been written. No timer fires before `timeoutMs`: Node.js does not poll for I/O while one is due.
   */
  #startWatchdog(session: ClientHttp2Session, timeoutMs: number): () => void {
    let timer: NodeJS.Timeout | undefined;
    const startTimer = (extensionCount: number) => {
      const [chunkCount, idleMs] = [this.#receivedChunkCount, performance.eventLoopUtilization().idle];
      const checkProgress = () => {
        const hasAnswered = this.#receivedChunkCount > chunkCount;
        const wasBusy = performance.eventLoopUtilization().idle - idleMs < timeoutMs / 2;
        if ((hasAnswered && extensionCount < MAX_TIMEOUT_EXTENSIONS) || (wasBusy && extensionCount === 0)) startTimer(extensionCount + 1);
        else session.destroy(new Error(`no answer within ${timeoutMs} ms`));
      };
      // An immediate runs after a poll for I/O, which reads the responses that have arrived.
      timer = setTimeout(() => (immediate = setImmediate(checkProgress)), timeoutMs);
    };
    // `setTimeout` updates the event loop's clock. In the timers phase, that can make the application's next timer due before the poll.
    let immediate = setImmediate(startTimer, 0);
    return () => {
      clearTimeout(timer);
      clearImmediate(immediate);
    };
  }

  /** Yields the chunks of a response's body. A watchdog limits the wait for each. */
  async *#exchange(method: string, contentType: string, body: Buffer, timeoutMs: number): AsyncGenerator<Buffer, void> {
    const { session, ready } = this.#connect();
    let stopWatchdog = this.#startWatchdog(session, timeoutMs);
    let isSent = false;
    try {
      await ready;
      const stream = session.request({
        ":method": "POST",
        ":path": `/hopgate.v1.LedgerService/${method}`,
        "content-type": contentType,
        // With the length, a replica reserves the body's memory or refuses it before any of it is read.
        "content-length": body.length,
      });
      // A refusal can arrive before the body is written, so the stream can fail after the loop below has ended.
      stream.on("error", () => undefined);
      isSent = true;
      let status: unknown;
      const errorChunks: Buffer[] = [];
      stream.once("response", (headers: IncomingHttpHeaders) => {
        status = headers[":status"];
        this.leaderName = String(headers[LEADER_HEADER] ?? this.leaderName);
      });
      stream.end(body);
      for await (const chunk of stream as AsyncIterable<Buffer>) {
        stopWatchdog();
        this.#receivedChunkCount++;
        if (status === 200) yield chunk;
        else errorChunks.push(chunk);
        stopWatchdog = this.#startWatchdog(session, timeoutMs);
      }
      if (status === undefined) throw new Error("the connection ended before the response");
      if (status !== 200) throw convertRpcError(JSON.parse(Buffer.concat(errorChunks).toString()) as RpcError);
    } catch (error) {
      if (error instanceof ReplicaError) throw error;
      if (this.certificate.hasExpired()) {
        throw new CertificateError("unavailable", "the client's certificate has expired; renew it with `hopgate certificate renew`", isSent);
      }
      const ErrorType = UNTRUSTED_CODES.includes((error as { code?: string }).code) ? CertificateError : ReplicaError;
      throw new ErrorType("unavailable", `replica ${this.name}: ${String(error)}`, isSent);
    } finally {
      stopWatchdog();
    }
  }

  #parseMessage(encoded: Buffer): unknown {
    try {
      return JSON.parse(encoded.toString());
    } catch {
      throw new ReplicaError("unavailable", `the response of replica ${this.name} is truncated`, true);
    }
  }

  #checkSize(size: number): void {
    if (size > MAX_RESPONSE_SIZE) throw new ReplicaError("internal", `the response of replica ${this.name} exceeds ${MAX_RESPONSE_SIZE} bytes`, true);
  }

  /** Calls a unary method. Every failure is a ReplicaError. */
  async call(method: string, request: object, timeoutMs: number): Promise<unknown> {
    const chunks: Buffer[] = [];
    let size = 0;
    for await (const chunk of this.#exchange(method, "application/json", Buffer.from(JSON.stringify(request)), timeoutMs)) {
      this.#checkSize((size += chunk.length));
      chunks.push(chunk);
    }
    return this.#parseMessage(Buffer.concat(chunks));
  }

  /** Yields the messages of a server stream, which ends only with a ReplicaError. */
  async *follow(method: string, request: object, timeoutMs: number): AsyncGenerator<unknown, never> {
    let chunks: Buffer[] = [];
    let [size, neededSize] = [0, ENVELOPE_HEADER_SIZE];
    for await (const chunk of this.#exchange(method, "application/connect+json", encodeEnvelope(Buffer.from(JSON.stringify(request))), timeoutMs)) {
      chunks.push(chunk);
      size += chunk.length;
      while (size >= neededSize) {
        const buffered = Buffer.concat(chunks);
        neededSize = ENVELOPE_HEADER_SIZE + buffered.readUInt32BE(1);
        this.#checkSize(neededSize);
        if (size < neededSize) break;
        const message = this.#parseMessage(buffered.subarray(ENVELOPE_HEADER_SIZE, neededSize));
        if (buffered[0] === END_STREAM_FLAG) throw convertRpcError((message as { error?: RpcError }).error ?? {});
        yield message;
        [chunks, size, neededSize] = [[buffered.subarray(neededSize)], size - neededSize, ENVELOPE_HEADER_SIZE];
      }
    }
    throw new ReplicaError("unavailable", `replica ${this.name} ended the stream`, true);
  }

  close(): void {
    this.#connection?.session.destroy();
  }
}
