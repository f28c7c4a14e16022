# Review of the operators' tools

A model's independent trial of upgrades, `health`, the message lists and the explorer, on real processes on one machine, following the manual. It also covers
the clients' access to the transport ports, and the tests that were replaced.

## What worked

- A changed handler with a migration, during 150 calls, none of which was refused. `restart --rolling` refused three unsuitable binaries before it stopped anything.
- `chaos kill`, `pause`, `clock`, `halt`, `wipe`, `forge`, `false-claim` and `storm` each gave their cause. A stalled or closed channel led to its blocker.
- An old bundle after all four replicas had moved; `ps` and `up` beside an expired certificate file; a revision that waits for the sequencer; a restart of one replica
  of four while another is down; both key rotations, with an old proof; malformed and endless input files; a panic's stack in the logs.
- The explorer's browser tests, with four of their screenshots examined at 600 or 1200 px.

## Faults found and fixed

| Fault | How it was found | Fix |
|---|---|---|
| For a failed migration, `health` advised a corrected binary. The first restarted replica replayed the failed block and stopped with a digest mismatch | Followed the remedy | `CorrectedMigrations`, below |
| 513 silent TCP connections made a peer's dial fail. They need no certificate, and the previous release has the same code | A test | At 256 pending handshakes, the oldest of the busiest host is closed |
| A status said that a rolled-back source "does not answer". A test failed whenever the source noticed its rollback first | That test | The error `rolled_back`, with the remedy and the destination's decision |
| A process that refused its report read as `unreachable`, with advice about firewalls, and counted as down | A replaced client certificate | The cause `unauthorized` |
| A stream behind a partition had no cause until its link counted as stalled | `chaos partition` | It gets the partition on its path |
| `status --wait` exited 0 for an expired message. The released manual gave it no exit status | Run | It exits as `send --wait` does |
| The summary counted a closed channel as ok, and the explorer's front page omitted it | Run; reading | Both show it. It is not `degraded`, or any sender could fail `--strict` |
| The manual's `main` for version 2 dropped lending and governance. An old binary's `application upgrade` reported an activation | Run | The texts |
| A stopped archiver had no finding, even when its ledger refused messages | Reading | `archive_lagging` |
| A writer could submit deliveries. They cannot forge anything, but their verification and their entries in the refusal log count against no share | Reading | Administrators only |
| Any client's malformed transaction made it the suspect of another's forgery, with the advice to revoke it | Reading | Only link transactions count |
| `messages` waited 20 s for a paused source, and did so for each in turn | Run with one; reading | One concurrent probe |
| The limit on a client's reports was counted on the actor, so it did not hold while that was blocked | Reading | Its own mutex |

**A wrong migration.** It could be repaired only if a call could change the offending key. Otherwise the ledger stayed at its version, and deferred the upgraded ledgers'
messages until they expired. Allowing an edit after a state commit would fail for a replica that is down or restored from a backup. A revision that skips the key would lose data.
So a later version carries the corrected function. The registry's version at a migration's start selects it, and old blocks replay unchanged.

## Transport ports

On every process of a network with a committee link, an administrator and a monitor that send a peer's hello get one report and nothing else. A revoked client
gets no byte. One client holds at most 32 connections, and another is served meanwhile. A client's certificate is not valid for a server, so it cannot answer a dial.
The rate of TLS handshakes has no limit, so a host that reaches the port can still take CPU.

## Replaced tests

| Test | Result |
|---|---|
| `test/promises`, an unconfirmed decision as an outcome | **Weaker.** It passed even if the source answered, or never confirmed. It now needs an unreachable source, and the final read waits for the confirmation |
| TypeScript `network.ts` | **Weaker.** Any unknown outcome passed. It now checks the blocker, the verdict and the digest |
| `TestSourceRestoredFromOneBackupReportsNoFalseExecution` | As strict: the status is not `executed`, and the proof fails for the other digest |
| `TestOneOfFourRestartsWhileAnotherIsDown` | It requires less, rightly: serving after three simultaneous restarts lost final blocks. Two other tests require the wait |
| `TestRestoreSignedBeforeTheStartPrecedesEverySend` | As strict. Its submission already waited for the leader; only the signing moved |
| The browser test of a rollback | As strict. In the old order `executed` was a correct answer too |
| `browser.mjs`, `server_test.go`, the earlier tests of `internal/e2e` and `internal/cli` | No check is lost |
| `TestAdmissionEnforcesRolesOnEveryPath`; the second inbox read of `test/promises` | Stricter; as strict |

## Left open, and not covered

- An old or corrupt disk is named only after the restart that `health` advises. In one run each, `chaos corrupt` and `chaos rollback --age 2s` on an idle ledger gave no
  finding afterwards either; both replicas recovered.
- A certificate file that expires before its running process has loaded it gives no finding.
- Not covered: several hosts, `chaos random`, load beyond a few calls per second, and `demo --base-port`. The reverse proxy, the changed proof file, expiring
  certificates in use, and the remedies for forgeries and false claims were left to the existing tests.
- The concurrent probe of `messages`, the report limit with a blocked actor, and the revision's description have no test of their own.
