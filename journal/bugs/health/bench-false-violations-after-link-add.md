# `bench` reported violations when a faster path was added

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** `ledger add` or `link add` during a run gave `negative_overhead` and `hop_missing` for every message on the new path.

**Cause.** Floors and followed logs were those of the registry at the start, and a log that nobody followed counted as complete.

**Fix.** Once a stream has used a path below its route's floor, each of its messages has at most the floor of its own path. Before its cut, the audit reads the logs of
added ledgers that messages passed. It asks the ledgers for revisions when it meets an unknown link, since a client's bundle has none. The drain's timeout also covers the
floors of the newest registry.

**Tests.** `TestBenchIsCleanWhenAFasterPathIsAdded`. The drain's timeout has no test.

**Cost.** An added ledger's log is read only at the end, so what it has pruned by then is unverifiable.
