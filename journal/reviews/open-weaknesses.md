# Three replaced tests and five open weaknesses

A model that wrote none of the code planted bugs under the tests, and reproduced each weakness before changing anything.

## The replaced tests

| Test | Planted bugs caught, before and after | What it missed |
|---|---|---|
| `TestRepeatedCursorSkipsOnceAndTheReceiverFollows` | 3 and 8 of 8 | A second skip that overwrites the offset, at either end; an accepted repeat; a receiver that skips one batch too far, which a retry hid; a release that ignores the offset |
| `TestBlockIsAppliedAtFinality` | 5 and 8 of 9 | An early apply with several pending blocks, or for a waiting read; a leader that answers late. `TestOneWrongClock` catches the ninth, finality by the replica's own clock |
| `chaos random` with a false claim | 0 and 1 of 1 | A receiver that accepts void claims, behind one forced sequence gap |

The sequence is checked before the claim, so a `sequence_gap` refusal tests nothing, and the attack is now repeated. Its message had the sequence 2^40, which
a destination refuses anyway, so the check that it never executes could not fail. At 2^32 it executed under the planted bug.

## Two operator directories

Three schedules forked the registry for good: a partition, a race, and an interrupted command.

| Option | Verdict |
|---|---|
| Require a majority of the ledgers before signing | Not built. It stops only the partition: two copies can both see a majority, and an installation cannot be undone |
| Reserve each number on a majority, with ballots | Not built. It needs a new transaction type, and a network of two ledgers could change nothing with either down |
| One ledger commits each revision first | Chosen. Its Raft log is the consensus |

A change now needs the first ledger, and one more finality delay. `--sequencer` keeps a revocation possible while that ledger is down, at the old risk.
The signed revision waits in `operator/proposed.revision`, because a relayer would spread anything in `revisions/`. Keeping no file would lose an interrupted
change, and a repeated `client add` could overwrite the key of a revision that commits later.

## A stalled archive

Pruning at 64 times the quota deleted 11 records that the archive lacked, and nothing can recompute a journey. The destination now refuses undecided messages
at that size. Expiries wait too: with short deadlines they would grow the history without a bound. The size is compared once per block, and a packet tests one
pointer; that cost was not measured. The price is that a dead archiver stops a ledger's outcomes after 8 GiB. The rules version stays 1, so a rolling restart from an
earlier binary must not overlap a history at that limit.

## Revoked certificates and clients

A mock with a revoked replica's certificate made the TypeScript client report an unsent message as executed. The Go client checked the generation, but still
trusted the mock on an open connection, and with an old registry, since the mock reports no revision. Both now poll all of a ledger's replicas for revisions and close
revoked connections. A client that reaches only the revoked replica cannot learn of the revocation, and an idle one sends its next request before its poll ends.

A recovering replica gave a revoked client its height, term, process ID, applications and metrics. Checking the saved revisions is not enough, because the replica may
have been down during the revocation. It now shows any client only that it recovers.

## Forged transit packets

The outbox stayed within its quota plus one batch, the hub refused its own send before saving it, 40 of 40 genuine messages executed once, one with a 5 s timeout
expired, and no forgery executed. That is a delay, so nothing changed. Verifying earlier hops at hubs would cost signatures on every message.

## The adapted rollout tests

A model that did not write the change read `TestInterruptedRotationResumes` and `TestOldDirectoryCatchesUpAndDetectsFork`. Both keep their checks of
staging, lag and forks, and name a sequencer only where the first ledger is down. The first also checks that an uncommitted revision is not saved.
