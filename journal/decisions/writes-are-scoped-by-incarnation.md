# Writes are scoped by incarnation, not by date

**Problem.** A restored ledger must refuse a write that a lost block may have applied, and it has no record of those blocks. Under rules version 3 it compared the
write's date with the restore's. That gave one wrong answer (clocks behind at the restore: a lost key was saved again) and four outages (a reboot, a refused or
accepted step, a slow client). Three patches (`WallTime`, `MaxWallTime`, `SteppedTime`) had each traded one case for another. Separately, a key repeated after 24 hours was new.

## Options

| Option | Result |
|---|---|
| Estimate the restore's date better | Rejected. The ledger's blocks cannot tell an outage from a correction of slow clocks, so each estimate refuses new writes or admits lost ones |
| Refuse every unknown producer until a reconciliation | Sound, but no client could write, not even the reconciliation |
| Sign the incarnation | Chosen. Only that incarnation applies the transaction, so no block lost before it has one. It costs 2 bytes in place of a 6-byte date |
| Keep every key for good | Rejected earlier: see `key-is-new-after-its-retention.md` |
| Put the incarnation and the expiry into the key | Chosen for generated keys. `valid_until` stays in the 24 hours up to the expiry, so the record outlives every valid repeat |

## Details that the first design had wrong or open

- The signature does not cover the kind. A bare incarnation in the place of `key_created_at` would let anyone turn a dated transaction into a scoped one, so a zero
  byte precedes it. No dated transaction has that value.
- With `valid_until` exactly 24 hours before the expiry, the record ends in the millisecond in which a repeat is still valid. The lower bound is 1 ms later.
- A scope *above* the ledger's incarnation gets `rate_limited`. The SDKs treat `rolled_back` as final, and the ledger may still install that restore.
- A producer keeps the incarnation in which it started. Otherwise one whose record the backup lacks would continue without an error, and its sender would not learn of the restore.
  It first took the scope of its first *scoped* transaction, and a test under load showed that one from before the activation then passed a restore.
- Below rules version 4, a generated key of an earlier incarnation is signed with `valid_until` 0. The ledger still returns a stored response, and otherwise refuses it.
- The TypeScript SDK has no stream, so `ListRevisions` reports the incarnation and the rules version too. The client's registry can be ahead of the ledger.
- A free-text key is scoped only by the very value that `GetKeyTime` returned. Comparing monotonic readings by order would also have covered `time.Now()`, but `GetKeyTime`
  shifts its result to the ledger's time, and a time from before the restore could then pass. Each client keeps the last 65,536 values or more.
- A new key polls the ledger if the last report is over 1 s old. With the 30 s of ordinary polls, the first key after a restore was refused.
- One timer remains, and it only refuses: for 48 hours, a reconciliation does not admit an unknown unscoped producer that has acknowledged transactions.

## Cost

After a restore, free-text keys without such a value, and all writes of earlier SDKs, wait for `ledger reconcile --keys`. From then on the ledger takes a lost one for new,
as it did before for keys.

The first version also admitted, from then on, an unscoped transaction that was signed before the restore. A paused program of 635ed7f, and a paused `send` with a free-text key,
resent theirs and had it executed twice; 635ed7f refused both. Telling the operator to restart such programs was no fix. The second version kept that release's check after
the reconciliation: `valid_until` must be more than an SDK's validity after the restore's block time. It only refuses, and never a scoped transaction. Its cost is that a client of an
earlier SDK whose clock is behind waits for that offset, as before. The time of the reconciliation would also cover a ledger whose clocks were behind at the restore, but needs a
record per client, and would refuse a write that is signed just after it.

That check is a date again, and slow clocks at the restore defeat it. So the SDKs now scope free-text keys too, and set `earlier_key`: the ledger then requires both the current
incarnation and the reconciliation. Under rules version 4 they send no unscoped transaction.

An earlier SDK's resend and its new write have the same fields, and differ only in `valid_until`, which a lost block's time may have set to any value. That was first declared a limit,
because the only sound rule seemed to be refusing those SDKs for good. But they also differ in the signing key, if the operator changes it. The ledger now records each client's key at the restore,
and refuses its unscoped transactions until `client rotate` has replaced that key. That replaces the date check, and a slow client no longer waits. It costs a new bundle for each such client,
whose programs had to be restarted anyway if the clocks were in doubt.

The dated rules stay in `key_time.go`, for logs and restores of rules version 3. Free text after 24 hours has no fix.

## Tests

`scope_test.go` in `internal/gateway`, `client` and `internal/e2e`; `TestNoClockDecidesAboutAScopedTransaction`; `scope.ts`; `transactions.json`, which both SDKs reproduce; and
the planted bug `restore_ignores_scope`.
