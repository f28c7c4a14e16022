# A default test run of under 10 minutes, and a shorter CI

## Problem

From a clean clone on 2 cores, `go test ./...` took 25 minutes. CI took 19 min 38 s on 32 cores. Tests with real processes were in 22 directories,
and the Go SDK's tests failed when a loaded machine exceeded their `FailoverTimeout` of 100 ms.

A wrapper that also waits for the networks' processes gave the CPU time of each package: about 1,000 s for the packages' own tests, and about 1,600 s for those
with real processes. Compiling, vetting and linking from an empty cache costs about 500 s more, which no choice of tests removes. Two cores have 1,200 s in 10 minutes.

## Decisions

All times are single runs on a machine with a load average of 25 to 60 from other work.

| Change | Gain |
|---|---|
| The SDK's tests run in `testing/synctest`, over connections in memory | 116 s to 12 s, with 75.0% of the statements covered before and after |
| The build tag `long` on 19 packages of `test/e2e` and on 22 tests | With the previous row, 25 min to 10 min 49 s on 2 cores |
| The tag on 38 more tests, and binaries of tests without DWARF (2.9 s of CPU per link instead of 6.3 s) | 10 min 49 s to 8 min 58 s; 7 min 15 s in a later run at a falling load |
| `atexit_sleep_ms=0` for instrumented commands, each of which slept for 1 s | The archive's tests under the race detector: 307 s to 123 s |
| The removals of the verifiers' rules run with the other compiler-bound stages, and three networks of the TypeScript tests run at a time | `test_typescript`: 343 s to 141 s |
| The four scripts of `test/knownbugs` are Go tests in `test/e2e` | One stage of 47 s less |

- **A tag, not a variable.** With a variable, `go test ./test/e2e/operator` would print `ok` without running anything, and the default run would still link 19 packages.
  The cost is that `go vet` needs the tag too. Single tests call `longtest.SkipUnlessEnabled`, so they stay beside their fixtures.
- **Stages overlap only with their own kind.** The race detector beside the browser would save about 2 minutes. It was not tried, because both have real timeouts.
- **A result of `go test` was cached across changes of the binary**, because a test does not import most of what it starts. `testnet.BuildBinary` now reads each source directory, which the cache records.

## What failed

- Connections in memory without latency stopped virtual time in 11 tests. A producer reconnected without a backoff when a replica sent a heartbeat and then ended the stream,
  so some goroutine was always runnable. A latency of 1 ms bounds that loop, as a real network does.
- Waiters of the fake ledger's `sync.Mutex` also stop virtual time. It is a channel now.
- `TestKeysKeepTheScopeOfTheirCreation` needs a monotonic reading, which a virtual time lacks. It stays in real time, with a timeout of a minute.
- `TestConcurrentReadsShareFewConnections` allowed 50 connections. On real sockets 60 runs opened 18 to 34, and in virtual time 40 runs opened 23 to 55, mostly in steps of 8.
  The limit on dials guarantees only 8 for each 100 reads, so the test now allows 88. Without that limit it opens 938 to 1,694. A [second test](../reviews/permits-and-changed-tests.md) checks the limit exactly.
- A failure of `TestEqualRecordInAnEarlierDirectoryPreventsAFalseGap` looked like a lagging replica that recreates a removed marker. That guess was wrong: it failed every time
  since a spent permit is bound to running processes. The test now gives the ledger a valid permit.
