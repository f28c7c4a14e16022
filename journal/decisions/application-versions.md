# Application versions

## Problem

A changed handler stopped the first restarted replica of each ledger with a digest mismatch. So did a binary without a deployed application.

## Options for the migration

These were compared on paper; only the last was built.

| Option | Drawback |
|---|---|
| One `Migrate(ctx)` call in the activating block | Unbounded work |
| Steps with a cursor while the application is paused | Messages can wait, but calls would fail for as long as the state is large |
| The new version runs at once and reads both layouts | Every handler carries the old layout, and a mistake corrupts state |
| Convert each value when it is first read | Keys cannot change, and a value that fails to convert is found after the switch |
| A pure function per key fills a second keyspace while the old version serves; its writes are mirrored | The state is on disk twice for a while, and keys cannot be combined |

The last one lets the gateway bound the work, needs no pause, and leaves a ledger intact if the conversion fails.

Ledgers switch at different times, so a payload of the new version could reach an old handler and fail. Headers therefore carry the sender's
version, and a destination defers a newer one.

Old versions must stay linked. A replica can replay its log from any retained block, and nothing tells the operator when the last such block is gone.
`restart --rolling` requires every version in the registry's history instead of guessing.

Governance uses the mechanism for its own change: version 2 counts only voters with a weight. Blocks from before it replay under version 1, and the
operator sets the weights before the activation, so voting never stops.
