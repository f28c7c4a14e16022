package sim_test

import (
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/arena"
	"github.com/fallowmere/hopgate/internal/sim"
)

var (
	firstSeed    = flag.Uint64("sim.first", 1, "first seed of TestSeeds and TestSeedsReplayExactly")
	seedCount    = flag.Uint64("sim.count", 24, "number of seeds of TestSeeds; TestSeedsReplayExactly replays every eighth")
	seedStride   = flag.Uint64("sim.stride", 1, "run only every n-th of the seeds of TestSeeds")
	isLogged     = flag.Bool("sim.log", false, "print the faults, the events and the processes' logs; use it with -sim.count=1")
	seedTimeout  = flag.Duration("sim.timeout", 10*time.Minute, "wall time after which one seed of TestSeeds counts as hanging")
	rulesVersion = flag.Uint("sim.rules", 0, "rules version of the ledgers in TestSeeds; 0 is the newest")
	finalCheck   = flag.String("sim.until", "", "stop TestSeeds at the first seed that fails this check")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // a run allocates much and keeps little
	debug.SetMemoryLimit(4 << 30)
	arena.IsPoisoning.Store(true)
	os.Exit(m.Run())
}

// runSeeds calls run for every stride-th selected seed on all processors, until it returns false.
func runSeeds(stride uint64, run func(seed uint64) bool) {
	var nextOffset atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := nextOffset.Add(stride) - stride; offset < *seedCount; offset = nextOffset.Add(stride) - stride {
				if !run(*firstSeed + offset) {
					nextOffset.Store(*seedCount)
				}
			}
		})
	}
	workers.Wait()
}

func TestSeeds(t *testing.T) {
	var log io.Writer
	if *isLogged {
		log = os.Stdout
	}
	var mutex sync.Mutex
	coverage, slowestByWindow := sim.Coverage{}, map[time.Duration]string{}
	longestByWindow := map[time.Duration]time.Duration{}
	runSeeds(*seedStride, func(seed uint64) bool {
		timer := time.AfterFunc(*seedTimeout, func() { panic(fmt.Sprintf("seed %d has not ended after %v", seed, *seedTimeout)) })
		result := sim.RunWithOptions(seed, sim.Options{Log: log, RulesVersion: uint32(*rulesVersion)})
		timer.Stop()
		mutex.Lock()
		defer mutex.Unlock()
		coverage.Add(result.Coverage)
		coverage["run/seeds"]++
		if result.SettlementTime > longestByWindow[result.Window] {
			longestByWindow[result.Window], slowestByWindow[result.Window] = result.SettlementTime, fmt.Sprintf("%s (seed %d)", result.SettlementTime, seed)
		}
		if len(result.Failures) > 0 {
			t.Errorf("replay with -run TestSeeds$ -sim.first=%d -sim.count=1 -sim.log\n%s", seed, result.FormatFailures())
		}
		return !slices.ContainsFunc(result.Failures, func(failure sim.Failure) bool { return string(failure.Check) == *finalCheck })
	})
	t.Logf("coverage:\n%slongest settlement after the last fault, by challenge window: %v", coverage, slowestByWindow)
}

// A change of the product changes a seed's schedule, so each of these bugs also has a direct test.
func TestRegressionSeeds(t *testing.T) {
	for seed, bug := range map[uint64]string{
		212:   "a leader with a permit entered the restore's term before it dropped its unproven blocks",
		542:   "a recovered path was not tried until dead paths had failed as often",
		880:   "ordered messages in several route groups took one round trip of a slow path each",
		1918:  "unpinned resends overtook predecessors that were pinned to a much slower path",
		2168:  "a restore dropped the last block of copies that had run",
		21783: "a relayer resubmitted a vanishing batch without backoff",
	} {
		if result := sim.Run(seed, nil); len(result.Failures) > 0 {
			t.Errorf("%s:\n%s", bug, result.FormatFailures())
		}
	}
}

func TestSeedsReplayExactly(t *testing.T) {
	runSeeds(8, func(seed uint64) bool {
		first, second := sim.Run(seed, nil), sim.Run(seed, io.Discard)
		if first.TraceHash == 0 || first.TraceHash != second.TraceHash || first.Coverage.String() != second.Coverage.String() {
			t.Errorf("seed %d has the trace hashes %x and %x, or two different coverages", seed, first.TraceHash, second.TraceHash)
		}
		return true
	})
}
