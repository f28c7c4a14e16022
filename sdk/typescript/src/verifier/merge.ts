// How a revision's records replace a registry's: rule R4 of the specification.
import { checkRule, quoteText } from "./errors.js";
import type { Epoch, KeySet, Ledger, Link, RecordLists, Records } from "./records.js";

function isSameList(left: readonly unknown[], right: readonly unknown[]): boolean {
  return left.length === right.length && left.every((element, index) => element === right[index]);
}

function isSameRoles(left = new Map<string, string>(), right = new Map<string, string>()): boolean {
  return left.size === right.size && [...left].every(([role, name]) => right.get(role) === name);
}

function canReplaceLedger(old: Ledger, next: Ledger): boolean {
  return (
    old.name === next.name &&
    old.finality_delay_ms === next.finality_delay_ms &&
    old.validators === next.validators &&
    old.rules_version <= next.rules_version &&
    old.incarnation <= next.incarnation
  );
}

function canReplaceLink(old: Link, next: Link): boolean {
  return (
    isSameList(old.between, next.between) &&
    old.protocol === next.protocol &&
    old.challenge_window_ms === next.challenge_window_ms &&
    [0, 1].every((direction) => isSameRoles(old.key_sets[direction], next.key_sets[direction])) &&
    (next.removed || !old.removed) &&
    old.unfreeze_count <= next.unfreeze_count
  );
}

function canReplaceEpoch(old: Epoch, next: Epoch | undefined): boolean {
  return next !== undefined && isSameList(old.keys, next.keys) && old.threshold === next.threshold && (next.revoked || !old.revoked);
}

function canReplaceKeySet(old: KeySet, next: KeySet): boolean {
  return (
    isSameList(old.members, next.members) &&
    old.active <= next.active &&
    old.epochs.every((epoch, index) => canReplaceEpoch(epoch, next.epochs[index]))
  );
}

function canReplaceProcess(old: { role: string; generation: number }, next: { role: string; generation: number }): boolean {
  return old.role === next.role && old.generation <= next.generation;
}

function mergeList<Field extends "id" | "name", T extends Record<Field, string | number>>(
  current: ReadonlyMap<T[Field], T> | undefined,
  changes: T[],
  keyField: Field,
  canReplace: (old: T, next: T) => boolean,
): ReadonlyMap<T[Field], T> {
  const merged = new Map(current);
  for (const record of changes) {
    const old = merged.get(record[keyField]);
    const label = `record with ${keyField} ${quoteText(String(record[keyField]))}`;
    checkRule(!old || current, "malformed", `${label} is repeated`);
    checkRule(!old || canReplace(old, record), "malformed", `${label} changes an immutable field`);
    merged.set(record[keyField], record);
  }
  return merged;
}

/** Returns `current` with `changes` applied. Without `current`, `changes` is a manifest and may repeat no key. */
export function mergeRecords(current: Records | undefined, operators: Epoch, changes: RecordLists): Records {
  return {
    operators,
    ledgers: mergeList(current?.ledgers, changes.ledgers, "id", canReplaceLedger),
    links: mergeList(current?.links, changes.links, "id", canReplaceLink),
    keySets: mergeList(current?.keySets, changes.key_sets, "name", canReplaceKeySet),
    applications: mergeList(current?.applications, changes.applications, "name", (old, next) => old.version <= next.version),
    clients: mergeList(current?.clients, changes.clients, "name", (old, next) => old.generation <= next.generation),
    processes: mergeList(current?.processes, changes.processes, "name", canReplaceProcess),
  };
}
