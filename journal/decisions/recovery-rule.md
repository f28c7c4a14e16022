# The recovery rule

## Problem

etcd/raft assumes that synced state survives. A replica on an old or empty disk has forgotten votes and
acknowledgements, and an old disk looks valid from inside. One such voter can cause two leaders in one term, or the loss
of a committed entry. A whole group must also come back without an operator, so "wait for a leader" is not enough.

## The rule

A replica that starts (except at genesis) draws an incarnation number and stays out of Raft until it has a *term* and a
*floor* from one of two proofs. It runs both at once.

- **Fence.** The leader creates an entry after hearing from this incarnation, and reports when it is committed. The
  replica cannot have acknowledged it. The term is the leader's, and the floor is that entry.
- **Poll.** All other members answer two consecutive rounds, each from one incarnation. The term is the highest term,
  and the floor the most advanced log, among the second answers and its own disk.

It then counts as having voted in that term, and neither votes for nor campaigns with a log behind the floor. It
acknowledges appends at once, since those acknowledgements are true. It signs and answers once the floor is committed and
it has applied what was final then.

Why a fence works: a candidate that holds a forgotten vote asked for it before the restart, so it lacks the fence, and
the fence's majority rejects it. Why a poll works: between the two rounds all answering incarnations were alive at one
instant. At that instant, whoever received a forgotten promise was either alive, and reports a term and a log that cover
it, or gone, and then what it had completed was on a majority, of which at least one disk is intact.

The assumption: at any time at most a minority have lost data and not yet reached their floor.

## Options

| Option | Result |
|---|---|
| Trust the disk | Unsafe. The model finds two leaders in one term after 978 states |
| Poll a majority | Unsafe. The model finds the overwritten entry of the design's counterexample (5 members, 17,041 states). `TestRolledBackVoterCannotOverwriteCommittedEntry` runs it on the real code, with this rule and with ours |
| Accept any committed entry as the fence | Unsafe (3 members, 35,453 states) |
| Poll all members once | Unsafe with two restarts among 5: the first holder of an entry answers while it is empty, catches up, and the second is wiped before it answers. Found after 11.7 million states. This was the starting rule |
| Remove the member and add a new ID | Not built. It needs a quorum, so it does not bring back a whole group or two of four, and validator keys are tied to slots |
| Fence or two rounds | Chosen |

Exhaustive searches of `models/recovery.pml` without a violation:

| Members | Terms | Entries | Restarts | Campaigns | States |
|---|---|---|---|---|---|
| 3 | 3 | 3 | 1 | 2 | 2.5 million |
| 3 | 3 | 2 | 2 | 2 | 6.3 million |
| 4 | 2 | 2 | 1 | 2 | 1.4 million |
| 4 | 2 | 1 | 2, of two members | 2 | 0.9 million |
| 4 | 2 | 2 | 2, of two members | 1 | 5.2 million |
| 5 | 2 | 1 | 1, of two members | 2 | 1.4 million |
| 5 | 2 | 2 | 1, of two members | 1 | 6.6 million |
| 5 | 2 | 1 | 2, of two members | 1 | 11.0 million |

The default set of `models/check-recovery.sh` took 37 s. The first model had explicit first rounds and no bound on
campaigns, and finished none of five configurations in 60 s. The bounds are small. The model checks safety only, and
leaves out snapshots, unsynced writes, the repeated poll and forced recovery; the seeded tests cover those.

## Details that mattered

- **The leader's stale `Match`.** Raft never lowers it. A term bump would reset it, at the price of an election for each
  restart. Instead the leader removes and adds the voter in its local configuration when it sees a new incarnation. Both
  changes in one `ConfChangeV2` enter a joint configuration, which keeps the old progress, so there are four single
  changes, with a placeholder voter that keeps the quorum from shrinking in between.
- **Heartbeats commit without checking the log.** A delayed one, meant for the old incarnation, makes a rolled-back
  replica commit entries of a deposed leader. Frames therefore name the receiver's incarnation. Random faults did not
  reach this case in 40 seeds; `TestDelayedHeartbeatDoesNotCommitOnRolledBackDisk` does.
- **A floor can become unreachable**, if the log that set it had unsynced entries or is wiped later. A replica without a
  leader polls again and takes the lower floor. Each complete poll is a proof by itself.
- **The stored commit index is ignored** at a start, so that a torn write cannot commit entries that it did not store.
- **Empty directories.** Genesis writes term 1. A poll with a majority at term 0 does not count.
- **The genesis mark is no proof.** A copy of a directory from before its first start has it too. The first remedy asked the peers'
  APIs at start and kept the mark if none answered, so a partitioned copy still voted (`TestCopyFromBeforeFirstStartDoesNotVote`). Now a
  marked replica polls like any other, and also joins once more than n - majority peers answer with term 1: any election would have
  raised one of them. The first start of an odd group thus needs one member more than a majority. The Spin model omits this rule.

## One of four down

With one of four members down, restarting another left no leader for a fence and no complete poll, so the ledger waited for the fourth.

Two majorities of four share two members, and only one member may have lost data. A poll may therefore miss one member. The silent one can still count
a promise that the restarted replica has forgotten, so that replica takes part in Raft but stays `recovering` until it holds a committed entry from after its start.
The model checks the weaker rule with one round:

| Members | Rule | Bounds | Result |
|---|---|---|---|
| 4 | With the fence | 2 entries, 1 restart, 2 campaigns; also 3 terms and restarts of two members | Safe: 2.0 and 7.8 million states |
| 4 | With the fence | 2 restarts: 1 entry and 2 campaigns; 2 entries, 1 campaign and restarts of three members | Safe: 8.7 and 28.6 million states |
| 4 | Current at the poll's floor | 2 restarts | Unsafe after 32,743 states |
| 5 | With the fence | 1 restart | Unsafe after 24,864 states |
| 6 | With the fence | 2 restarts | Unsafe after 1.9 million states. An unguided search found nothing in 150 s |

For 5 and 7 no rule can serve every majority. With two of five down and a third restarted, an entry on exactly those three looks like no entry at all if
the third disk is old, and that is one damaged disk. For 6 the counterexample needs two replicas that recover at once. A rule that admitted one at a time
might be safe, and was not built.

The price: a group of four that starts with one member more than 2 s late no longer waits for it. If two or three of the other disks are old, which is outside the
fault model, the late member's newer blocks can be lost. Two empty disks are visible, and still make the group wait.
[ledger-review.md](../reviews/ledger-review.md) removes that price: both answering peers must now be current.

## Tests

`TestRandomFaults` injects 50 faults per seed into 4 to 7 replicas under load: crashes, power loss, wipes, rollbacks,
corruption, failed writes, partitions, pauses, loss, reordering and a wrong clock. Run more seeds with
`go test ./internal/ledger -run RandomFaults -ledger.seeds 10000`. Removing the floor check, the progress reset, the
heartbeat guard or the log retention during a snapshot each fails at least one test.
