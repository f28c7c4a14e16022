# Tests in virtual time crash the race detector

**Found by** the race stage of `.ci/run`, once, on 6375609b. It is a bug of the Go runtime (1.26.8), and not of the SDK.

**Failure.** `go test -race ./client` died with SIGSEGV in the detector's `StackDepotBase::Put`, in `TestStreamLeavesOnlyAReplicaThatIsSlowerThanItsPeers`, while the
bubble's root goroutine started the goroutine of a `time.AfterFunc`.

**Cause.** `runtime.timer.unlockAndRun` runs every timer of a synctest bubble with one race context, `bubble.timers.raceCtx`, and takes no lock for it. Outside a bubble each P has its own.
A goroutine that receives from a due timer runs that timer itself (`maybeRunChan`), so two threads can use the context at once. In this test several fake replicas wait for
`time.After(0)` at the same virtual time. The crash comes later, when the detector hashes the context's call stack and reads past its end. Twelve lines without Hopgate crash too,
mostly with `ThreadSanitizer: CHECK failed`, the symptom of golang/go issue 78156.

**The kind.** Any bubble with two goroutines and a due timer can crash, also through the timers of `net/http`. Nine packages called `synctest.Test`, seven of them in the race stage.

**Options.**

| Option | Result |
|---|---|
| Avoid `time.After(0)` in this test | Not tried: tickers and the libraries' timers would remain |
| Patch the runtime with `-overlay` | Not tried: the patch would depend on the Go version, and protect only the script |
| One thread while a bubble runs | Chosen. `unlockAndRun` runs on the system stack, which is not preempted |

**Fix.** All tests call `virtualtime.Run`, which holds GOMAXPROCS at 1 under the race detector. Without the detector it is `synctest.Test`. The linter forbids a direct call.
No assertion changed. `.ci/list-failures.awk` now prints the first lines of a crash.

**Numbers.** Crashes under the race detector, on 8 busy cores, one process per run:

| Test | Before | After |
|---|---|---|
| `TestStreamLeavesOnlyAReplicaThatIsSlowerThanItsPeers` | 2 of 83, both at the same instruction as in CI | 0 of 292 |
| `TestGoroutinesRunDueTimersConcurrently` (new, in `internal/virtualtime`) | 30 of 30 | 0 of 30 |

**Cost.** Under the detector a bubble's goroutines interleave less, and parallel bubbles share one thread. The 600 seeds of `TestProducerKeepsOrderUnderSeededFaults…` need about
half an hour of CPU there, so `scripts/race.sh` divides them among 20 processes (72 to 117 s of user time each). A plain `go test -race -tags long ./client` exceeds the default timeout.
