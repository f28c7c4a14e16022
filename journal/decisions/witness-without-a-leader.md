# A witness without a leader

**Problem.** After all processes were killed and one of 8 machines stayed down, 0 of 14 ledgers served. Eight [waited for their member](../bugs/restore/k13-three-of-four-stay-recovering.md), and so had no leader to answer as a witness.
The other six had every member, and waited for those answers.

| Option | Verdict |
|---|---|
| Groups of four and six serve without one member | The model loses an entry |
| The asking ledger collects an answer from each disk | Not built. It needs a second rule in every asker, and no single replica could check the witness against its own witnesses: a follower that lagged looks rolled back |
| A recovering replica applies its log in memory and runs a leader's check | Not built. It would replay up to 45 s of blocks, and discard them before it joins |
| **The replica with the most advanced log answers as a waiting leader would** | Chosen |

## The design

A leader already answers from pending blocks that it has only scanned, so the recovering replica scans its whole log. In place of Raft's confirmation of a read, it asks its peers for their last entries after the query has arrived,
with the frames of the recovery's poll. It answers if enough of them are originals, and none is ahead. Of equal logs the lowest index answers.

- **The check stays transitive.** The replica asks its own witnesses, and reports a leader's stages. A checkpoint agrees with a pending block if their heights and times are equal.
  Cursors and streams' ends need `Apply`, so they are not checked while a block is pending. That misses only a loss within the last second before a certified checkpoint.
- **The time** is the estimate with which a leader would start, so a reboot with wrong clocks waits as before.
- **The asker keeps polling** until a leader answers. If the missing member returns with the only evidence, that stops the asker, as after a skip.
- **A state that lacks a known revision does not answer.** It could take an obsolete statement for evidence. That costs the answer for up to 45 s after a revision, if the process was killed.

## The model

`WITNESS_DISKS` had only counted the holders of an entry at one instant. It now has the query, the reports and the restarts between them.

| Members | Disks | Bounds | Result |
|---|---|---|---|
| 4 | 3 | 3 restarts of any member; 2 entries, 2 restarts and a campaign | Safe: 3.0 and 27.5 million states |
| 4 | 3 | One snapshot and one recognized copy | Safe: 3.5 million |
| 4 | 3 | A member counts although it has restarted since the query | Misses an entry after 215,609 states. So a report must repeat an incarnation that the poll has seen |
| 4 | 2 | | Misses an entry |
| 6 | 5 | 3 restarts of four members, guided | Safe: 10.2 million |
| 6 | 4 | | Misses an entry |
| 5 | 4 | Two unrecognized old disks | Misses an entry |
| 5 | 4 | One unrecognized old disk, and one recognized copy | Safe: 2.7 million |

## Measured

14 generated ledgers on 8 hosts of one busy machine. All processes were killed, and one host stayed down. Each row has two runs, with different hosts.

| Replicas per ledger | Rule | Serving, of the ledgers with every member |
|---|---|---|
| 4 and 6 | Before | 0 of 6, 0 of 6 |
| 4 and 6 | 3 of 4, 5 of 6 | 6 of 6, 7 of 7, after 7 to 8 s |
| 4, 5 and 7, as generated | 3 of 4, 5 of 6 | **0 of 6, 0 of 5** |
| 4, 5 and 7 | All but one, for every size | 6 of 6, 5 of 5, after 7 to 8 s |

So the outage still spreads in a network with ledgers of five or seven. The last row is `getWitnessDiskCount` returning `memberCount - 1`, and is not in use, because the model finds a missed entry.
That needs two volume snapshots in a witness of five, or three in one of seven: the counts that also defeat a witness of four or six, where they are no minority.
It gives a wrong answer only if most disks of the asking ledger are snapshots too, and were started without `--await-restore`.
