# Replacing and draining a host

## Problem

A tester needed 11 commands and 22 revisions to replace one machine. Its agents could not move, so rolling restarts were refused from then on, and `down --host` broke a committee with exit code 0.
After a power failure that one machine does not survive, every ledger with a replica there waits for it, and all others wait for those as witnesses. The sequencer waits too, so no revision can move the replicas.

## The move

| Option | Result |
|---|---|
| `replica replace` in a loop | 2 revisions per replica, and no agents |
| One revision that also activates the keys | Rejected by reading. Signers would use an epoch that a lagging ledger refuses, so messages in flight would be retried |
| One revision for all records and keys, and one to activate (chosen) | No new record field. The staying members keep their keys, so the activation does not wait for the new host |

The registry is the only progress record: processes left on the old host, and staged epochs that differ only in members of the new one. So the new host needs another name.
Key sets carry all their epochs, and can outgrow a revision. The command then moves the processes in batches.

## Ledgers that wait for the lost host

| Option | Result |
|---|---|
| Serve without a silent member after a delay | Loses blocks: [k13](../bugs/restore/k13-three-of-four-stay-recovering.md) |
| `up --force-recovery --lost-replicas` on every host | One command per host, and it serves from copies without a check |
| Sign the revision without the sequencer, so that the empty replacements can answer | Rejected by reading. The sequencer's log may hold another revision of that number |
| A signed relocation outside the registry | Rejected by reading. It needs a third command, after the new host's start |
| The operator declares the members lost, and the poll counts them as empty disks (chosen) | No new proof: it is the poll in which each restarts empty, answers twice and stops |

The poll ends only if its originals intersect every majority, so the lost and the damaged disks must be a minority, as for an empty stand-in. The counterexamples of k13 need the silent member to be intact and to return.
Here waiting gains nothing. With too few originals the group keeps waiting instead of entering an unverified term, so the old disk can still return.

A member that is only cut off could collect an acknowledgement from a survivor that has already answered. So the declaration has two steps: all survivors drop its frames, and only then does any count it as lost.
A survivor that restarts forgets the declaration, and the command repeats it. It also [ends when the member returns](../bugs/operations/declared-lost-member-never-rejoins.md). The rule has no Spin run of its own. `TestGroupRecoversWithoutLostMembersExactlyIfAnOriginalHasEveryBlock` runs every count of lost and
damaged holders of the last block, for 4 to 7 members.

## The drain

| Option | Result |
|---|---|
| A flag in the registry | Rejected. It takes two revisions per maintenance, needs the operator key, and earlier SDKs refuse a new field |
| A marker file | Rejected. It outlasts the maintenance if nobody removes it |
| A frame that tells the leader | Planned, then dropped: a drained follower just answers no load query |
| A flag in each process's memory (chosen) | It ends with the restart that the drain is for. A crash under systemd ends it too |

Two concurrent drains each set their flags and then check again, so at least one refuses. A group counts as already broken only if too few members *run*: an election in progress must not excuse a stop.
The drained leader takes its successor in round-robin order. With the most advanced follower, two drained members on one host could hand over to each other.

## Measurements

One run each on a shared 32-core machine: 5 ledgers of 4 to 7 replicas on 4 host directories, under 330 messages/s of `test/promises`, whose verdict was clean, as was the audit.

| Step | Time |
|---|---|
| `host drain` with 2 leaders (in an earlier run) | 0.7 s |
| `host replace` of 9 processes while the ledgers serve (in an earlier run) | 0.9 s |
| The same after all processes were killed and three hosts restarted | 4.0 s |
| `up` on the new host | 0.3 to 0.6 s |

Four replacements and a retirement were killed after 50 ms to 3 s, 6 to 17 times each, and each ended with exactly two revisions. A killed command left a staging directory with keys, whose name is now fixed so that the next replaces it.
The first run of the recovery failed after 2 minutes, because the API did not list the new path. The command now ends at once on such a refusal.
