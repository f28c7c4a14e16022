# An independent check of the operations on hosts, backups and retirements

## Method

A tester who wrote none of the code followed docs/operate/operations.md and docs/operate/deployment.md, and then read the code of the retirement. The network had 5 ledgers of 4 replicas on
5 host directories with their own loopback addresses: two paths between `a` and `b`, and an optimistic link from `b` to `roll`. The load was `test/promises` at about 360 messages/s.
Each row is one run, on a machine that was overloaded by other work, so no latency was measured.

| Run | Messages | `test/promises` and `audit` |
|---|---|---|
| `host drain`, `down --host`, their refusals for a second host, `host replace`, `backup`, `backup verify`, retiring the transit ledger and the one behind the window | 11,580 | Clean |
| `--cancel-pending` with messages in a window of 8 s and behind a paused link, 9 kills of the command, a move of the sequencer and its retirement, with an archiver | 11,515, of which 678 failed | Clean. Five proofs from the archive verify with the retired ledgers stopped |
| SIGKILL of a host, `host replace` with kills of the command, two cancelling retirements with a killed host in each, and a governance fan-out | 9,804, of which 829 failed | Clean |
| `ledger restore --from` of a transit ledger, and twice of the sequencer to before a retirement | 9,000 to 16,000 sends each | Violated, see below |
| New load after the second of those, once its 380 unknown outcomes were resolved | 5,235 | Clean (no audit) |

**`test/promises` cannot judge a restore that loses blocks.** Its readers of the restored ledger end at `rolled_back`, and it counts the documented losses as violations: forgotten sends, unknown outcomes,
and channels that close behind those. No run reported a second execution. One run, with the retired ledger stopped, also had 216 `outcome_mismatch` and 1 `gap_skipped`, whose examples were not kept.
The same steps with that ledger running had none, so the likely cause is that the checker could not read it.

A truncated file, another ledger's file and a ledger that still serves were refused before any change. So were the retirements of the sequencer and of the only transit ledger.
A neighbour that was down during a forced retirement started without the retired witness. No ledger reported a message as cancelled that executed, apart from the first row below.

## Bugs

All four came from one decision: a retired ledger is ignored. That is right for quorums and upgrades, and wrong wherever the ledger still has data or certificates.

| Bug | Cause | Fix | Rejected |
|---|---|---|---|
| After a restore of the source, `resolve --as failed` was accepted while the retired destination ran and `status` showed `executed`. A loan was both granted and refunded | The comparison with the destination was skipped for every retired ledger | It is skipped only if that ledger gives no answer | Requiring the answer: a lost ledger never gives one |
| A revoked client could read a running retired ledger | Neither commands nor relayers bring it revisions | Its replicas fetch them every 2 s | Installing them from each command: a lost ledger would delay every change, and a stopped one would miss them |
| An expired `lending` release deferred its callback forever, so only `--force` ended the retirement. `governance` has the same deferral | Sends failed with `no_path`, on which both applications wait for a path | From `cancelling` on they fail with `unknown_ledger`, and a deferred callback is a reason to enter that phase | A new version of each application: other applications would have the bug too |
| After one `host replace`, a stopped retired ledger did not start again, and its replica's certificate on the old host stayed valid. Bundles and `certificate renew` omitted its replicas too | They read `Records`, which omits retired ledgers | They read all records. The systemd target still omits those replicas | Forced recovery as the remedy: it needs a majority, which the second replacement takes away |

With the last fix, a retired ledger served its data after three replacements in a row, with a start after each.

## Where the manual misled

- "Saved messages execute and settle as usual" does not hold for one that passes through the ledger and has no other path. It waits for its deadline (read in the code, not run).
- It did not say that open loans keep their collateral locked, that a retired ledger cannot be restored, or that it should run during a `resolve`.

The manual now says so. Two things are unchanged:

- `--drain-timeout` also bounds the wait after the cancellation, so a short one ends with an error, and the command must be repeated.
- "Serves only reads and proofs" is not exact: a call that sends nothing, such as `mint`, still changes a retired ledger's state.

## Not checked

The simulator injects no retirement. Not run: systemd, a forced retirement of a ledger that is only cut off, `host replace` after a power failure, `--also-lost`, kills during a restore, and a backup's effect on latency.
