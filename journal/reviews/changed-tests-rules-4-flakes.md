# Tests that depended on a race

Each race was confirmed with a temporary sleep, with which the old test fails and the new one passes.

| Test | Race | Change |
|---|---|---|
| `TestPagesHaveEachMatchOnce` | The explorer's first response omits, and names as missing, a ledger whose overview takes over 350 ms | It waits until both overviews are cached, and then also fails if a page names a missing ledger |
| `TestAwaitRestoreMarksVolumeSnapshots` | Between its backup and its rollback the ledger runs for a moment. If a relayer gives the witness a checkpoint of that time, `health` rightly reports `rolled_back` instead of `disk_copied` | The relayers are down, and the rollback now loses a saved message of which no witness knows |

`TestWitnessPollsOfNeighboursShareRaftRounds` had no race. It required 200 queries, which assumed two polls per second. It now requires exactly one per neighbour and second.
Its limit on writes is unchanged, and it still fails if the polls share no round: 159 writes for 120 queries, against 50.
