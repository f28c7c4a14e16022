# apptest and the applications

## Problem
Application developers need to run their handlers on many ledgers, under faults, in a unit test. Deadlines are hours and challenge windows are
10 minutes, so the clock must be fake. A nondeterministic handler must be found before it halts a real ledger.

## Options
| Option | For | Against |
|---|---|---|
| A mock `app.Context` | Trivial | Tests neither rollback, ordering, expiry nor refusals |
| `internal/virtualnet` | Production Raft and agents | Heartbeats never stop, so a 24-hour deadline cannot be skipped. Not built or timed for this use |
| `internal/gateway/gatewaytest` (chosen) | Production gateway and evidence, a twin replica, no idle traffic | The relayer is scripted |

`gatewaytest` steps 50 ms at a time, so `SkipIdleTicks` was added: it jumps to the next gateway wake time or claim maturity. On the 32-core machine
a year of idle time takes under 10 ms, and 60 votes with a fan-out of 5 actions to 59 ledgers take 0.7 s. Waiting out a 24-hour deadline behind a cut
link still takes 1 to 3 s, because the source keeps retrying.

The twin's digest comparison says only that a block differs. apptest therefore wraps the application on each replica, records each run's sends,
appends, final writes and result, and prints the first difference. The order of writes is ignored, because the gateway sorts them.

## Found in review
- Governance: a proposal whose `timeout_ms` was below one path's floor could never reach that ledger, because `resume` reused it. `resume` now takes one.
- Governance: the `proposal` query and `resume` ignored `home`, and acted on the local proposal with the same number. They now refuse.
- Gateway: 4,096 calls of 64 KiB made a 256 MiB response, which is also stored for repeats. Refusing a call after it ran would lose its output, so
  the check is before each operation: past 2 MiB the rest do not run. The overshoot is one result plus a short error per remaining operation.
