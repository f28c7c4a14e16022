// The registry's records and their validity: the specification's section 6.
import { isValidKey } from "./attestation.js";
import { checkRule, quoteText } from "./errors.js";
import { asBoolean, asHex, asList, asMap, asNullable, asNumber, asPair, asSparseObject, asText, asUint } from "./schema.js";
import { MAX_LEDGER_ID, MAX_PAYLOAD_SIZE, MAX_SIGNERS } from "./values.js";

/** Link IDs from this one on are settlement links. */
export const FIRST_SETTLEMENT_LINK = 2 ** 31;

/** The bound of a link's challenge window: 7 days. */
export const MAX_WINDOW_MS = 604_800_000;
export const MAX_INCARNATION = 100;

const asUint32 = asNumber(2 ** 32 - 1);
const asByte = asNumber(255);
const asLedgerId = asNumber(2 ** 16 - 1);
const asNames = asNullable(asList(asText));

export const asEpoch = asSparseObject({ keys: asNullable(asList(asHex)), threshold: asNumber(), valid_until: asNumber(), revoked: asBoolean });
export const asLedger = asSparseObject({
  id: asLedgerId,
  name: asText,
  validators: asText,
  finality_delay_ms: asNumber(),
  block_interval_ms: asNumber(),
  relayers: asNames,
  paused: asBoolean,
  no_transit: asBoolean,
  spread_tolerance_ms: asNumber(),
  rate_limit: asUint32,
  rules_version: asUint32,
  incarnation: asUint32,
  limits: asSparseObject({
    payload_bytes: asUint,
    backlog_bytes: asUint,
    outbox_bytes: asUint,
    early_bytes: asUint,
    deferred_bytes: asUint,
    history_bytes: asUint,
    event_bytes: asUint,
  }),
});
export const asLink = asSparseObject({
  id: asUint32,
  between: asPair(asLedgerId),
  protocol: asText,
  challenge_window_ms: asNumber(),
  key_sets: asPair(asNullable(asMap(asText))),
  removed: asBoolean,
  pending: asBoolean,
  paused: asBoolean,
  rate_limit: asUint32,
  unfreeze_count: asUint32,
});
export const asKeySet = asSparseObject({ name: asText, epochs: asNullable(asList(asEpoch)), members: asNames, active: asUint32 });
export const asApplication = asSparseObject({
  name: asText,
  version: asUint32,
  policy: asSparseObject({ protocols: asNames, min_threshold: asByte, max_hops: asByte, excluded_ledgers: asNullable(asList(asLedgerId)) }),
  allowed_sources: asNullable(asList(asLedgerId)),
  allowed_senders: asNames,
});
const asClient = asSparseObject({ name: asText, key: asHex, administrator: asBoolean, revoked: asBoolean, role: asText, generation: asUint32 });
const asProcess = asSparseObject({ name: asText, role: asText, host: asText, address: asText, api_address: asText, generation: asUint32 });

/** The lists of records that a manifest and a revision share. */
export const RECORD_LISTS = {
  ledgers: asNullable(asList(asLedger)),
  links: asNullable(asList(asLink)),
  key_sets: asNullable(asList(asKeySet)),
  applications: asNullable(asList(asApplication)),
  clients: asNullable(asList(asClient)),
  processes: asNullable(asList(asProcess)),
};

export type Epoch = ReturnType<typeof asEpoch>;
export type Ledger = ReturnType<typeof asLedger>;
export type Link = ReturnType<typeof asLink>;
export type KeySet = ReturnType<typeof asKeySet>;
export type Application = ReturnType<typeof asApplication>;
type Client = ReturnType<typeof asClient>;
export type RecordLists = { [Key in keyof typeof RECORD_LISTS]: ReturnType<(typeof RECORD_LISTS)[Key]> };

/** A registry's records by their keys. */
export interface Records {
  operators: Epoch;
  ledgers: ReadonlyMap<number, Ledger>;
  links: ReadonlyMap<number, Link>;
  keySets: ReadonlyMap<string, KeySet>;
  applications: ReadonlyMap<string, Application>;
  clients: ReadonlyMap<string, Client>;
  processes: ReadonlyMap<string, ReturnType<typeof asProcess>>;
}

/** Reports whether `name` is valid for a record or a protocol. */
export function isValidName(name: string): boolean {
  return /^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$/.test(name);
}

export function isDistinct(values: readonly unknown[]): boolean {
  return new Set(values).size === values.length;
}

function checkRecord(condition: unknown, detail: string): asserts condition {
  checkRule(condition, "malformed", detail);
}

/** Records are immutable, so the curve arithmetic for one's keys is needed only once. */
const recordsWithValidKeys = new WeakSet<object>();

function checkKeys(record: object, keys: string[], owner: string): void {
  checkRecord(
    recordsWithValidKeys.has(record) || (isDistinct(keys) && keys.every(isValidKey)),
    `${owner} has a repeated, invalid or small-order key`,
  );
  recordsWithValidKeys.add(record);
}

function checkEpoch(epoch: Epoch, owner: string): void {
  checkRecord(
    epoch.threshold >= 1 && epoch.threshold <= epoch.keys.length && epoch.keys.length <= MAX_SIGNERS,
    `${owner} has threshold ${epoch.threshold} and ${epoch.keys.length} keys, expected 1 <= threshold <= keys <= ${MAX_SIGNERS}`,
  );
  checkKeys(epoch, epoch.keys, owner);
}

function checkProcesses(records: Records, names: string[], owner: string): void {
  checkRecord(
    names.length > 0 && isDistinct(names) && names.every((name) => records.processes.has(name)),
    `${owner} must be distinct known processes`,
  );
}

function checkKeySet(records: Records, { name, members, epochs, active }: KeySet): void {
  checkProcesses(records, members, `members of key set ${name}`);
  checkRecord(active >= 1 && active <= epochs.length, `key set ${name} lacks its active epoch ${active}`);
  for (const epoch of epochs) {
    checkRecord(epoch.keys.length === members.length, `an epoch of key set ${name} does not have one key per member`);
    checkEpoch(epoch, `key set ${name}`);
  }
}

function checkLedger(records: Records, ledger: Ledger): void {
  const { id, name, relayers, validators } = ledger;
  checkRecord(
    ledger.finality_delay_ms <= 600_000 && ledger.block_interval_ms <= 10_000 && ledger.limits.payload_bytes <= MAX_PAYLOAD_SIZE,
    `finality_delay_ms, block_interval_ms or payload_bytes of ledger ${name} is too large`,
  );
  checkRecord(ledger.spread_tolerance_ms <= 10_000, `spread_tolerance_ms of ledger ${name} exceeds 10000`);
  checkRecord(ledger.incarnation <= MAX_INCARNATION, `incarnation of ledger ${name} exceeds ${MAX_INCARNATION}`);
  checkRecord(id >= 1 && id <= MAX_LEDGER_ID, `ledger ${name} has ID ${id}, expected 1 to ${MAX_LEDGER_ID}`);
  checkProcesses(records, relayers, `relayers of ledger ${name}`);
  const keySet = records.keySets.get(validators);
  checkRecord(keySet && keySet.members.length >= 4 && keySet.members.length <= 7, `validators of ledger ${name} must be a key set of 4 to 7 members`);
  checkRecord(
    keySet.epochs.every((epoch) => 2 * epoch.threshold > epoch.keys.length),
    `validators of ledger ${name} need a majority threshold`,
  );
}

function checkLink(records: Records, { id, between, key_sets: keySets, challenge_window_ms: windowMs }: Link): void {
  checkRecord(windowMs <= MAX_WINDOW_MS, `challenge_window_ms of link ${id} exceeds 7 days`);
  checkRecord(id >= 2 && id < FIRST_SETTLEMENT_LINK && id % 2 === 0, `link ID ${id} must be even, from 2 to below 2^31`);
  checkRecord(isDistinct(between) && between.every((ledger) => records.ledgers.has(ledger)), `link ${id} needs two different known ledgers`);
  checkRecord(
    keySets.every((roles) => [...roles.values()].every((name) => records.keySets.has(name))),
    `link ${id} has an unknown key set`,
  );
}

function checkClient(client: Client): void {
  const { name, key, role, administrator } = client;
  checkKeys(client, [key], `client ${name}`);
  checkRecord(role === "" || (!administrator && ["monitor", "reader"].includes(role)), `client ${name} has the invalid role ${quoteText(role)}`);
}

/** Throws `malformed` unless the records are valid. */
export function checkRecords(records: Records): void {
  const ledgerNames = [...records.ledgers.values()].map((ledger) => ledger.name);
  const protocols = [...records.links.values()].map((link) => link.protocol);
  for (const names of [
    ledgerNames,
    protocols,
    records.keySets.keys(),
    records.applications.keys(),
    records.clients.keys(),
    records.processes.keys(),
  ]) {
    for (const name of names) checkRecord(isValidName(name), `name ${quoteText(name)} is invalid`);
  }
  checkRecord(isDistinct(ledgerNames), "a ledger name is repeated");
  checkEpoch(records.operators, "operators");
  for (const client of records.clients.values()) checkClient(client);
  for (const keySet of records.keySets.values()) checkKeySet(records, keySet);
  for (const ledger of records.ledgers.values()) checkLedger(records, ledger);
  for (const link of records.links.values()) checkLink(records, link);
}
