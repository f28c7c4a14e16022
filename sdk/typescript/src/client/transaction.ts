// The encoding of client transactions: the specification's section 12.
import { createHash, randomBytes, sign } from "node:crypto";
import { PROTOCOL_ROLES } from "../verifier/chain.js";
import { checkRule, quoteText } from "../verifier/errors.js";
import { isWellFormed } from "../verifier/json.js";
import type { Registry } from "../verifier/registry.js";
import { encodePolicy, MAX_HOPS, MAX_POLICY_LIST_LENGTH } from "../verifier/values.js";
import { MAX_NAME_SIZE, Writer } from "../verifier/wire.js";
import type { Credentials } from "./directory.js";
import { clampValidUntil, type GeneratedKey, KEY_LIFETIME_MS, parseGeneratedKey } from "./generated-key.js";
import { checkKeys, convertToBytes } from "./input.js";

const MAX_OPERATIONS = 4096;
const MAX_OPERATIONS_SIZE = 2 ** 21;
const MAX_TIMEOUT_MS = 30 * 24 * 3_600_000;
export const VALIDITY_MS = 3_600_000;
const UNKNOWN_KEY_TIME_MS = 1;
const MAX_KEY_CLOCK_SKEW_MS = 60_000;
const PRODUCER_ID_SIZE = 16;
const FLAG_KEEPS_KEYS_UNUSED = 2;
const OPERATION_KINDS = ["send", "call"];

/** Restricts the paths of one message. */
export interface Policy {
  protocols?: string[];
  minThreshold?: number;
  maxHops?: number;
  excludedLedgers?: string[];
}

/** A message to send. */
export interface Message {
  destination: string;
  /** Text is sent as UTF-8. */
  payload: Uint8Array | string;
  /** The default is `inbox`. */
  application?: string;
  channel?: string;
  /** Ordered messages of one channel execute in the order in which the source saved them. */
  ordered?: boolean;
  /** The time until the deadline. The default is 24 hours. */
  timeoutMs?: number;
  /** Pins the path to these ledgers, both ends included. */
  path?: string[];
  policy?: Policy;
  /** As in `WriteOptions`, but for this message alone, whichever batch repeats it. It needs rules version 4. */
  idempotencyKey?: string;
  keyCreatedAt?: Date;
}

/** A series of transactions, and the sequence of the next one. */
export interface Producer {
  id: Uint8Array;
  sequence: bigint;
  /** Set if `id` is derived from an idempotency key, which was not used before `createdAtMs`. */
  key?: { createdAtMs: number; createdAt: Date | undefined; generated: GeneratedKey | undefined };
  /** The ledger's incarnation at the first transaction. */
  incarnation?: number;
}

/** The only incarnation that may apply a transaction. */
export interface Scope {
  incarnation: number;
  /** Whether an earlier incarnation may have applied the idempotency key. */
  hasEarlierKey: boolean;
  /** Whether a transient refusal is the result of none of the transaction's idempotency keys. It needs rules version 5. */
  keepsKeysUnused: boolean;
}

function hashParts(...parts: (Uint8Array | string)[]): Buffer {
  return parts.reduce((hash, part) => hash.update(part), createHash("sha256")).digest();
}

/** Returns the producer that `idempotencyKey` names, or a random one. */
export function createProducer(clientName: string, idempotencyKey?: string, keyCreatedAt?: Date): Producer {
  checkRule(
    idempotencyKey === undefined || (typeof idempotencyKey === "string" && idempotencyKey !== "" && isWellFormed(idempotencyKey)),
    "invalid_argument",
    "idempotencyKey must be non-empty, well-formed text",
  );
  if (idempotencyKey === undefined) return { id: randomBytes(PRODUCER_ID_SIZE), sequence: 1n };
  checkRule(
    keyCreatedAt === undefined || (keyCreatedAt instanceof Date && +keyCreatedAt <= Date.now() + MAX_KEY_CLOCK_SKEW_MS),
    "invalid_argument",
    "keyCreatedAt must be a valid Date that is not in the future",
  );
  const generated = parseGeneratedKey(idempotencyKey);
  const createdAtMs = generated ? generated.expiryMs - KEY_LIFETIME_MS : Math.max(keyCreatedAt?.getTime() ?? 0, UNKNOWN_KEY_TIME_MS);
  const id = hashParts(`hopgate idempotency key\0${clientName}\0${idempotencyKey}`);
  return { id: id.subarray(0, PRODUCER_ID_SIZE), sequence: 1n, key: { createdAtMs, createdAt: keyCreatedAt, generated } };
}

function checkName(field: string, text: string): string {
  checkRule(
    isWellFormed(text) && Buffer.byteLength(text) <= MAX_NAME_SIZE,
    "invalid_argument",
    `${field} ${quoteText(text)} must be UTF-8 of at most ${MAX_NAME_SIZE} bytes`,
  );
  return text;
}

function checkInteger(field: string, value: number, maximum: number): number {
  checkRule(
    Number.isInteger(value) && value >= 0 && value <= maximum,
    "invalid_argument",
    `${field} is ${value}, expected an integer from 0 to ${maximum}`,
  );
  return value;
}

export function encodeSend(registry: Registry, message: Message): Uint8Array {
  checkKeys("a message", message, [
    "destination",
    "payload",
    "application",
    "channel",
    "ordered",
    "timeoutMs",
    "path",
    "policy",
    "idempotencyKey",
    "keyCreatedAt",
  ]);
  checkKeys("a policy", message.policy ?? {}, ["protocols", "minThreshold", "maxHops", "excludedLedgers"]);
  checkRule(typeof (message.ordered ?? false) === "boolean", "invalid_argument", "ordered must be a boolean");
  const { application = "inbox", channel = "", timeoutMs = 0, path = [] } = message;
  const { protocols = [], minThreshold = 0, maxHops = 0, excludedLedgers = [] } = message.policy ?? {};
  const resolveIds = (names: string[]) => names.map((name) => registry.resolveLedger(name).id);
  checkInteger("the length of path", path.length, MAX_HOPS + 1);
  checkInteger("the length of a policy's list", Math.max(protocols.length, excludedLedgers.length), MAX_POLICY_LIST_LENGTH);
  const policy = encodePolicy({
    protocols: protocols.map(resolveProtocol),
    minThreshold: checkInteger("minThreshold", minThreshold, 255),
    maxHops: checkInteger("maxHops", maxHops, 255),
    excludedLedgers: resolveIds(excludedLedgers),
  });
  const writer = new Writer().writeEnum(OPERATION_KINDS, "send").writeUint(registry.resolveLedger(message.destination).id);
  writer
    .writeText(checkName("application", application))
    .writeText(checkName("channel", channel))
    .writeByte(message.ordered ? 1 : 0);
  writer
    .writeUint(checkInteger("timeoutMs", timeoutMs, MAX_TIMEOUT_MS))
    .writeRaw(policy)
    .writeUints(resolveIds(path));
  return writer.writeBytes(convertToBytes("payload", message.payload)).finish();
}

/** Returns the operation that runs `send` only once for the key of `producer`. `incarnation` is that of the key, if it is known. */
export function encodeKeyedSend(send: Uint8Array, producer: Producer, incarnation: number | undefined): Uint8Array {
  const writer = new Writer()
    .writeByte(0x0c)
    .writeRaw(producer.id)
    .writeByte(Number(incarnation !== undefined));
  if (incarnation !== undefined) writer.writeUint(incarnation).writeUint(producer.key?.generated?.expiryMs ?? 0);
  return writer.writeRaw(send).finish();
}

export function encodeCall(application: string, input: Uint8Array | string): Uint8Array {
  return new Writer()
    .writeEnum(OPERATION_KINDS, "call")
    .writeText(checkName("application", application))
    .writeBytes(convertToBytes("input", input))
    .finish();
}

/** The refusals of a restored ledger that a client ends for itself. */
export interface Reconciliation {
  /** Accept its ordered sends again. */
  channels?: boolean;
  /** Treat each of its unknown free-text idempotency keys as new. */
  keys?: boolean;
}

export function encodeReconcile(sender: string, reconciliation: Reconciliation): Uint8Array {
  checkKeys("the reconciliation", reconciliation, ["channels", "keys"]);
  const { channels, keys } = reconciliation;
  const writer = new Writer().writeByte(0x0a).writeText(sender).writeText("");
  return writer.writeRaw(Uint8Array.of(channels ? 1 : 0, keys ? 1 : 0)).finish();
}

function getValidUntil({ key, incarnation = 0 }: Producer, signedAtMs: number, scope: Scope | undefined): number {
  if (!key?.generated) return signedAtMs + VALIDITY_MS;
  // Like an earlier scope, an expired transaction gets the stored response or a refusal.
  return scope === undefined && key.generated.incarnation < incarnation ? 0 : clampValidUntil(key.generated, signedAtMs + VALIDITY_MS);
}

/** Returns the producer's next transaction, which acknowledges all of its earlier ones. */
export function signTransaction(
  network: Uint8Array,
  credentials: Credentials,
  ledger: number,
  producer: Producer,
  operations: Uint8Array[],
  signedAtMs: number,
  scope: Scope | undefined,
): Uint8Array {
  const body = Buffer.concat([new Writer().writeUint(operations.length).finish(), ...operations]);
  checkRule(
    operations.length <= MAX_OPERATIONS && body.length <= MAX_OPERATIONS_SIZE,
    "too_large",
    `transaction has ${operations.length} operations in ${body.length} bytes, the limits are ${MAX_OPERATIONS} and ${MAX_OPERATIONS_SIZE}; split the batch`,
  );
  const writer = new Writer().writeUint(ledger).writeText(credentials.name).writeRaw(producer.id);
  writer
    .writeUint(producer.sequence)
    .writeUint(producer.sequence - 1n)
    .writeUint(getValidUntil(producer, signedAtMs, scope));
  // A restored ledger needs the scope, or below rules version 4 the time, to tell a new producer from one of its lost blocks.
  if (scope)
    writer
      .writeByte(0)
      .writeUint(scope.incarnation)
      .writeRaw(Uint8Array.of(Number(scope.hasEarlierKey), scope.keepsKeysUnused ? FLAG_KEEPS_KEYS_UNUSED : 0));
  else writer.writeUint(producer.key?.createdAtMs ?? signedAtMs);
  const prefix = writer.finish();
  const digest = hashParts(Uint8Array.of(0x0a), network, hashParts(body), prefix);
  return Buffer.concat([Uint8Array.of(0x01, scope === undefined ? 0x0a : 0x0d), prefix, body, sign(null, digest, credentials.signingKey)]);
}

/** Returns the protocol that `name` means. Letter case, hyphens and spaces do not matter. */
function resolveProtocol(name: string): string {
  const resolved = checkName("protocol", name).trim().toLowerCase().replace(/[- ]/g, "_");
  const known = [...PROTOCOL_ROLES.keys()].sort().join(", ");
  checkRule(PROTOCOL_ROLES.has(resolved), "invalid_argument", `unknown protocol ${quoteText(name)}, expected one of ${known}`);
  return resolved;
}
