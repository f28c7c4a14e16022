# Weaknesses that remain under rules version 3

This page records the state at rules version 3: why some shown bugs stayed, and which suspicions nobody had reproduced. Later releases have fixed several of both: see the [verdicts](false-statements-of-the-manual.md).
The bugs that are open today are the [known issues](../../README.md#known-issues).

## Shown, and not fixed

| Bug | Found by | Why it stays |
|---|---|---|
| A saturated leader keeps leading | A run on several machines | A handover for lag would circulate while every machine is saturated. No fix was tried |
| Messages wait for a failed or slow migration | A model tester (the operator's tools) | Version 1 cannot run a message of version 2, so the sender would have to stay at version 1 until every ledger has migrated. That needs a second revision, and lets one dead ledger block all upgrades. It would not close the case either: a write between the two revisions is converted too, and can still fail the migration. Argued, not built |
| One unsettled message retains later digests | The notes of ea271bc | A destination knows only the source's watermark. Releasing above it makes the outcome of a message unknown if its acknowledgement was lost, and leaves an ordered message without its predecessor's digest. A safe release needs a new statement with the unsettled messages and their predecessors. The cost is 36 bytes per message until the stuck one settles |
| The sets of failed sequences only grow | A model tester, by reading | They are the replay state and answer `status` for any old ID. Without an entry, a failed message would read as executed. With 1% of 4 million messages failing, each takes under 3 bytes |
| A short timeout ends during the search for a path | The simulator | A source cannot tell which link failed. Probing all paths at once would multiply every group's retries whenever a destination is down or overloaded. Argued, not built |
| A dead archiver stops a ledger's decisions | The notes of ea271bc | The disk is finite, so the ledger must either stop or drop history that it has promised to the archive. `archive detach` lets the operator choose the second |
| A follower with a stalled disk wins an election | A model tester (elections) | Raft asks for votes before its own is written. It now [hands over after 0.4 s](../bugs/consensus/stalled-follower-wins-election.md) |
| A client with a slow clock cannot write after a restore | A model tester (the SDKs) | Not built: dating a first transaction by the ledger's time alone. It would change every producer's first validity and every key's date, and a leader of ea271bc does not refuse a date that is ahead, so a wrong estimate could repeat a write after a restore |
| A forged claim of a low height erases a true claim | A model tester (rollback detection) | A lower claim replaces the statement after 5 s, and is then obsolete by its height. No fix was tried. Left to try: retain the displaced claim until a checkpoint covers it |
| A revocation after a skip hides a true claim, and a skip of two witnesses dismisses one | The same tester | Regressions of 0c10de3, which stays because one witness's dismissal disabled the evidence of all others. No fix was tried |
| A dismissal covers the same block at another witness | The same tester | Statement hashes do not name a witness. No fix was tried |
| A reboot, or a second forward step, soon after a restore refuses new producers | A model tester (the restore's date): 17 to 20 of 150 failed | Regressions of e614bf3, which stays because a lost key executed twice. Left to try: sign the operator's time into the restore, and count a reboot only if block time was behind it |
| A fork marker outlives a rollback that was undone | A model tester (the archive) | A regression of 5fda98c, which stays because it reports true gaps. Removing the marker could hide one after a restore from the second history |
| A leader change loses refusal counts | A model tester (the core under load) | They wait in the leader's memory for the next report, and a crash loses them in any case. No fix was tried |

[trust-model-verdicts.md](trust-model-verdicts.md) has the suspected weaknesses of security, with a verdict for each.

## Checks on the reference network

`test/promises` ran once in each of these conditions at commit c32be81, with the reference flows at 30,000 messages/s and a 15 s window. Both verdicts were `clean`.

| Conditions | Sent | Executed | Unknown fates |
|---|---|---|---|
| 60 s on 32 cores, under `chaos random --seed 1` with kills, pauses, partitions, wipes and rollbacks | 1,802,151 | 1,801,925 | 0 |
| 25 s with the network on 10 cores. No send ended with `overloaded` | 751,048 | 750,502 | 25 |

## Leads that nobody has followed

Model testers and developers reported these from reading, or saw them once.

- A client's deferred messages waited up to 34 s behind another client's 6,000.
- `health` prints separate `ledger restore` commands for ledgers that need one together.
- The archiver exits with a clear error if the first line of its active segment is damaged, because a newer format looks the same.
- A restore can drop a block that only a follower has shown, if that follower and the leader both crash before their next log write.
- An idle channel can copy a route whose hub died in the last 5 s, so that messages with very short timeouts expire.
- A voter's ledger on governance 2 ignores `resumes`, so a blocked fan-out needs `resume`.
- Under a leader of ea271bc, an upgraded follower that catches up may hold the state of earlier terms in memory.
- A slow check of a resolution delays the later transactions of its stream.
- On slow links, many queued rolling restarts could keep colliding.
- A proposal that ea271bc left pending has no record of its recipient, so abandoning it reserves no revision number.
- `ledger restore` activates rules version 3 while agents still run ea271bc, which `activate-rules` refuses. `health` then names them.
- A step of over 24 hours that is accepted after a restore may end the wait for the archiver at once.
- 5 of 1,809 archive lookups that ran beside `archive --follow` briefly reported an incomplete archive.
- While the sequencer is down, one failed probe lets a resumed replacement keep its disk. If that disk is damaged, the replica may not start.
- Unreleased builds before 36a88ba ignore `--clock-only`, so it dismisses evidence there (shown in 4 of 4 runs). They also apply rules version 3 differently, and must not run in one group with this release.
