// The entries of the change tree: the specification's section 6.
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { checkRule } from "./errors.js";
import { asApplication, asLedger, asLink, type Epoch, FIRST_SETTLEMENT_LINK, MAX_WINDOW_MS, type RecordLists } from "./records.js";
import type { Application, Ledger, Link, Records } from "./records.js";
import { MAX_LEDGER_ID, MAX_SIGNERS, readLedger, readTime } from "./values.js";
import { decodeText, encodeText, type Reader, Writer } from "./wire.js";

const ENTRY_KINDS = ["ledger", "link", "application", "epoch"] as const;

/** The fields of one record, or of one key epoch, that affect proofs. `kind`, `name` and `number` are its key. */
export type Entry = { name: string; number: number } & (
  { kind: "ledger"; value: Ledger } | { kind: "link"; value: Link } | { kind: "application"; value: Application } | { kind: "epoch"; value: Epoch }
);

export function listEntries(lists: RecordLists): Entry[] {
  return [
    ...lists.ledgers.map((value): Entry => ({ kind: "ledger", name: "", number: value.id, value })),
    ...lists.links.map((value): Entry => ({ kind: "link", name: "", number: value.id, value })),
    ...lists.applications.map((value): Entry => ({ kind: "application", name: value.name, number: 0, value })),
    ...lists.key_sets.flatMap(({ name, epochs }) => epochs.map((value, index): Entry => ({ kind: "epoch", name, number: index + 1, value }))),
  ];
}

/** Returns the entry of `records` that has the key of the given entry. */
export function findEntry(records: Records, { kind, name, number }: Entry): Entry | undefined {
  const value = {
    ledger: records.ledgers.get(number),
    link: records.links.get(number),
    application: records.applications.get(name),
    epoch: records.keySets.get(name)?.epochs[number - 1],
  }[kind];
  return value && ({ kind, name, number, value } as Entry);
}

export function encodeEntryKey({ kind, name, number }: Entry): Uint8Array {
  return new Writer().writeEnum(ENTRY_KINDS, kind).writeText(name).writeUint(number).finish();
}

/** Encodes the keys and the threshold of an epoch, or that there is none. */
export function encodeSigners(epoch: Epoch | undefined): Uint8Array {
  const writer = new Writer();
  writer.writeList(epoch?.keys ?? [], (key) => writer.writeRaw(hexToBytes(key)));
  return (epoch?.keys.length ? writer.writeUint(epoch.threshold) : writer).finish();
}

export function readSigners(reader: Reader): Epoch | undefined {
  const keys = reader.readList(MAX_SIGNERS, () => bytesToHex(reader.readRaw(32)));
  if (keys.length === 0) return undefined;
  const threshold = reader.readBounded(keys.length);
  checkRule(threshold > 0, "malformed", "threshold is 0");
  return { keys, threshold, valid_until: 0, revoked: false };
}

function writeLink(writer: Writer, link: Link): void {
  for (const ledger of link.between) writer.writeUint(ledger);
  writer.writeText(link.protocol).writeUint(link.challenge_window_ms).writeByte(Number(link.removed));
  // Strings compare by UTF-16 code unit, and roles are sorted by their UTF-8 bytes.
  const getSortKey = (role: string) => bytesToHex(encodeText(role));
  for (const roles of link.key_sets) {
    const sorted = [...roles].sort(([left], [right]) => (getSortKey(left) < getSortKey(right) ? -1 : 1));
    writer.writeList(sorted, ([role, name]) => writer.writeText(role).writeText(name));
  }
}

export function encodeEntry(entry: Entry): Uint8Array {
  const writer = new Writer().writeRaw(encodeEntryKey(entry));
  const { kind, value } = entry;
  switch (kind) {
    case "ledger":
      writer.writeText(value.name).writeText(value.validators);
      break;
    case "link":
      writeLink(writer, value);
      break;
    case "application":
      writer.writeList(value.policy.protocols, (protocol) => writer.writeText(protocol));
      writer.writeByte(value.policy.min_threshold).writeByte(value.policy.max_hops).writeUints(value.policy.excluded_ledgers);
      break;
    case "epoch":
      writer.writeRaw(encodeSigners(value)).writeUint(value.valid_until).writeByte(Number(value.revoked));
  }
  return writer.finish();
}

const readText = (reader: Reader): string => decodeText(reader.readBytes());
const readBoolean = (reader: Reader): boolean => reader.readBounded(1) === 1;
const readRoles = (reader: Reader) => new Map(reader.readList(reader.remaining, () => [readText(reader), readText(reader)] as const));

function readLink(reader: Reader, id: number): Link {
  return {
    ...asLink(undefined, ""),
    id,
    between: [readLedger(reader), readLedger(reader)],
    protocol: readText(reader),
    challenge_window_ms: reader.readBounded(MAX_WINDOW_MS),
    removed: readBoolean(reader),
    key_sets: [readRoles(reader), readRoles(reader)],
  };
}

function readApplication(reader: Reader, name: string): Application {
  const policy = {
    protocols: reader.readList(reader.remaining, readText),
    min_threshold: reader.readByte(),
    max_hops: reader.readByte(),
    excluded_ledgers: reader.readList(reader.remaining, () => reader.readBounded(2 ** 16 - 1)),
  };
  return { ...asApplication(undefined, ""), name, policy };
}

/** Reads an entry. The fields of its record that are not in the entry are zero. */
export function readEntry(reader: Reader): Entry {
  const [kind, name, number] = [reader.readEnum(ENTRY_KINDS), readText(reader), reader.readBounded(2 ** 32 - 1)];
  const detail = `${kind} entry with number ${number} is invalid`;
  switch (kind) {
    case "ledger":
      checkRule(name === "" && number <= MAX_LEDGER_ID, "malformed", detail);
      return { kind, name, number, value: { ...asLedger(undefined, ""), id: number, name: readText(reader), validators: readText(reader) } };
    case "link":
      checkRule(name === "" && number % 2 === 0 && number < FIRST_SETTLEMENT_LINK, "malformed", detail);
      return { kind, name, number, value: readLink(reader, number) };
    case "application":
      checkRule(number === 0, "malformed", detail);
      return { kind, name, number, value: readApplication(reader, name) };
    case "epoch": {
      const signers = readSigners(reader);
      checkRule(signers && number > 0, "malformed", detail);
      return { kind, name, number, value: { ...signers, valid_until: readTime(reader), revoked: readBoolean(reader) } };
    }
  }
}
