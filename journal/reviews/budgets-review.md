# Review of budgets and shares

A model's review of [budgets.md](../decisions/budgets.md) and [api-budgets.md](../decisions/api-budgets.md) against two requirements: a block has a budget whatever it contains, and
one client cannot get another refused. All figures are from single runs on a 32-core machine with a load average of 40 to 60 from other work.

## The original loads at full size, on real processes

| Load | Largest replica, MiB | Notes |
|---|---|---|
| 4,096 retries of 256 KiB in one transaction | 55 | |
| 16,800 unsettled messages of 256 KiB behind 36,864 settled ones | 449 | Moving the 4.2 GiB took about 60 s and 1,000 blocks |
| 256 concurrent proofs from 50,000 messages, 8 s | 230 | 49,367 proofs |
| 1,000 inbox readers of 1 MiB entries; 1,000 streams that are not read | 306; 229 | |
| 300 stalled channels and 256 policies | Not measured | Another client's messages were saved and rerouted |
| 1,000 transactions of 4,096 refused operations | 86 | The network's directory grew by 20 MiB, with four copies and their logs |
| 4,096 concurrent submissions of 2.8 MB, 8 s | 232 | 12 were accepted and 151,667 refused |

The second load had **an election** (term 2 to 4) while the messages were being saved at about 40 MB/s, and none while they were moved. Its cause was
not found; eight replicas were writing those messages to one busy disk. The API loads had none, and a second client's slowest request took 0.2 s.

## Faults found and fixed

Each has a test. The first five tests failed before their fix; the last two faults were evident in the code.

| Fault | Evidence | Fix |
|---|---|---|
| One client's stuck message kept all later results of the stream, until another client's messages were dropped | With a quota of 256 KiB, sequence 332 did not execute | A result release, below |
| One client that sends through many neighbours of a hub gets a share for each | Eight left 168 of 262,144 bytes, and the hub's own client got `backlog_full` | Transit leaves 1/64 of an outbox |
| Retry credits were never given back | The first client to recover kept 32,000, and the second could earn 8,001 | The largest holder yields |
| An acknowledgement of messages from before the upgrade read them all | 77 MiB of work in one block for 300 messages | Their digests are stored first, within the budget |
| Each `stream advance` added a range to the state, and copied a bitmap without a charge | 4,096 per transaction, without a limit | 1,024 per stream, and no copy |
| A writer could request profiles, which stop all goroutines | Another client's slowest request took 1.2 s instead of 0.2 s; no election, 181 MiB | Administrators only |
| A raw inbox query skipped entries without an error | | The cursor rules of `ReadInbox` |

**Result release.** A settled set in each attempt would change proofs and both verifiers. Evicting results at the quota would turn delays into unknown
outcomes. Instead the source answers an acknowledgement with the sequences that it settled so far above its watermark that the results between could fill
1/16 of the quota: 508,400 by default. Ordinary traffic sends none, and the source needs no state. A lost release leaves its results to the watermark.

## Checks that had been weakened

The gateway's fuzzer had stopped asking for the destination's endorsement after seeds 13 and 23 failed. In both, the test took the digest from the source's status
at the end of the run. The failing messages that were examined were 16,908 to 38,821 sequences behind, the source keeps 16,384 digests, and so the test asked to endorse
the digest zero. The refusal was right. The fuzzer now checks each message in the tick in which it settles, and also compares the digest that its send returned.

It now draws every operation, deferrals, expiring channels, an administrator and a revocation, and counts the shares on all ledgers. With those draws, seed 3 reached no
limit in 40 rounds, so a run now continues until one is reached. Seeds 1 to 24 pass; the largest block wrote 47 MiB and allocated 212 MiB. A separate test covers
the shares after a conflict, a resolution and a restore. The real-process fuzzer lacked six RPCs, and a test now fails if one has no workload. Seeds 1 to 3 pass with at most 533 MiB.

The promise check's second inbox read started at the first entry of its first read, so it could not show that the first read had skipped entries. It starts at 0 in that case.
The changes to `TestForgedTransitPacketsFillABoundedOutboxAndLoseNoMessage` and to the earlier tests of `internal/api` lose no check.

## Left open

- **Digests above a stuck message have no bound but its deadline.** 100,000 later messages kept 3.58 MB on each ledger. A `cancel` freed nothing, since it takes the same
  path; a `retry` over another did. Ordered channels rely on the watermark to vouch for a released predecessor, so releasing digests above it needs a new safety argument.
- A hub drops other clients' transit packets from the same neighbour at that neighbour's share, and a full inbox defers every sender. Both delay messages and refuse no send.
- The upload window stays at 256 KiB. At 1 MiB, one client's 1,024 connections could fill 1 GiB before any handler runs.
- The ceiling of about 85,000 sends/s per ledger stays, and `health` does not name a client at its share. Neither breaks the two requirements.
- By reading only: a page of `ListUnsettled` loads about log2(n) payloads per stream outside its byte limit, and deferred callbacks are retried in one queue for all clients.

Not covered: application migration was only read, and neither fuzzer runs one. In both, `resolve` is only refused. The result release ran only in the deterministic harness.
