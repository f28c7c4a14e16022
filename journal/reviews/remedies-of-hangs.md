# The remedies of `health` for hangs and lockouts

Model testers left 19 scripts for hangs and lockouts of 54749450. They check that each bug is gone, and few of them read `health`. So each case was run again on real processes, once, to see what `health` prints, and whether that works.

*Sampled* means that `health` ran every 2 s beside the script, which passed. *Followed* means a separate run of the script's set-up, in which the remedy was applied, and a send then succeeded.
The findings of a script's own clean-up are left out.

| Script | What `health` advises | Who has run it | Result |
|---|---|---|---|
| `slow-backup-fills-replica-disks` | Nothing (sampled) | | |
| `waiting-call-expires-worker-lease`, `typescript-sends-expire-worker-lease`, `rate-limit-wait-counts-towards-timeout` | Send less, or `link set` (sampled) | Followed, with 300 messages/s on a link of 25/s | Works. All 1,188 messages executed |
| `synchronous-handler-never-commits`, `stopped-worker-keeps-partitions` | Nothing (sampled) | | |
| `rate-limited-key-stays-refused` | `ledger set` (sampled) | The script; also followed | Works. All 12 keys then saved their messages. The finding stays for its window |
| `key-share-blocks-repeats-and-commits` | Send with another client until the keys expire | Followed, at 3,141,632 keys | Works |
| `archiver-fetches-all-revisions-per-record` | Nothing (sampled) | | |
| `archiver-never-passes-large-record` | Nothing for the archiver; `chaos heal` for the set-up's halted link (sampled) | The script. `TestStoppedArchiverLeadsToItsMessages` runs the remedy for an archiver that lags | Works |
| `declared-lost-host-never-rejoins` | `host replace --also-lost`, then `up --host` for the host that returns | The script, with the two lost hosts in the other order; also followed so | Works |
| `rolling-restart-waits-for-witness` | `up` for the stopped replica and the stopped witness (sampled) | Followed | Works |
| `rolling-restart-ignores-drain` | `up --host` (sampled) | The script, after each attempt | Works |
| `readyz-ignores-stalled-disk` | Repair the disk (sampled) | Followed, by ending the delay of its syncs | Works. `/readyz` succeeds again without a restart |
| `blocked-log-output-stops-ledger` | Nothing for the log output; `up NAME` for the leader that the script kills (sampled) | Followed | **In part.** The process ran as in a container, so `up` refuses in the operator's directory, and names the host. A restart of the container works |
| `host-replace-calls-intact-disks-lost` | `host replace` | Followed | Works in two steps: the command first names the replicas that need this release. No message was lost |
| `first-start-fails-during-upgrade` | Nothing during the upgrade; then `registry activate-rules` and `application upgrade` | Followed | Works |
| `typescript-upgrade-has-no-working-order` | Not sampled. It has the state of the previous row | The script runs `registry activate-rules` | Works |
| `ledger-added-during-upgrade-blocks-it` | `ledger first-start`; for the replicas, "it cannot recover" | Followed, before and after the fix | **Failed, and is [fixed](../bugs/health/new-ledger-has-wrong-remedies.md)** |

## Also seen

The first three are [fixed](../bugs/health/remedies-for-stopping-and-contained-processes.md).

- `health` cannot tell that a stopped process ran in a container. It names the process's host only if that has no loopback address.
- A link of an added ledger that waits for `registry resume --keys-installed` has no finding, and a send fails with `no_path`, which says "add a link". `ledger add` names the step.
- One of 46 samples beside rolling restarts and drains said of two replicas that "this client is revoked, replaced or unknown". `classifyProbeFailure` concludes that from the end of a connection, which a process that stops probably causes too.
- Three samples, each within seconds of the end of an outage, called a link stuck because "its cursor has not come back". The next sample was free of that.
