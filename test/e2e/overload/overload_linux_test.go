//go:build long

package overload_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/internal/timeutil"
)

const (
	maxReplicaBytes = 1 << 30
	roundDuration   = 2 * time.Second
)

func getSetting(t *testing.T, variable, defaultValue string) uint64 {
	value, err := strconv.ParseUint(cmp.Or(os.Getenv(variable), defaultValue), 10, 64)
	if err != nil || value == 0 {
		t.Fatalf("%s is %q, expected a positive integer", variable, os.Getenv(variable))
	}
	return value
}

// watchMemory returns the highest resident size of any replica when ctx ends. It kills all replicas as
// soon as one exceeds the limit, so that a failing run does not exhaust the machine.
func watchMemory(ctx context.Context, t *testing.T, pids map[string]int) (maxBytes int) {
	for isRunning := true; isRunning; {
		isRunning = timeutil.Sleep(ctx, 20*time.Millisecond)
		for name, pid := range pids {
			size, err := testnet.ReadPeakMemory(pid)
			if maxBytes = max(maxBytes, size); err != nil || size > maxReplicaBytes {
				t.Errorf("%s has %d MiB and the error %v, expected at most %d MiB",
					name, size>>20, err, maxReplicaBytes>>20)
				for pid := range maps.Values(pids) {
					_ = syscall.Kill(pid, syscall.SIGKILL) // It fails only if the process has exited.
				}
				return maxBytes
			}
		}
	}
	return maxBytes
}

// listReplicas returns the process ID and the Raft term of each running replica.
func (f *fixture) listReplicas() (pids map[string]int, terms map[string]uint64) {
	pids, terms = map[string]int{}, map[string]uint64{}
	for ledger := range f.leaders {
		for _, name := range f.registry.GetValidators(ledger).Members {
			transport := f.newTransport("admin", name)
			response, err := (&http.Client{Transport: transport}).Get(f.getURL(name) + netdir.StatusPath)
			f.RequireNoError(err)
			var status netdir.ReplicaStatus
			f.RequireNoError(errors.Join(json.NewDecoder(response.Body).Decode(&status), response.Body.Close()))
			transport.CloseIdleConnections()
			pids[name], terms[name] = status.PID, status.Term
		}
	}
	return pids, terms
}

// runRound gives each of drawn to one heavy client for roundDuration.
func (f *fixture) runRound(random *rand.Rand, drawn []workload) {
	ctx, cancel := context.WithTimeout(f.t.Context(), roundDuration)
	defer cancel()
	var group sync.WaitGroup
	for index, selected := range drawn {
		l := f.newLoad(heavyClients[index], selected.ledger, random.Uint64())
		group.Go(func() {
			defer l.close()
			selected.run(ctx, l)
			f.t.Logf("%s: %s", selected.name, l)
		})
	}
	group.Wait()
}

func TestClientsAtTheirLimitsDoNotDisturbALedger(t *testing.T) {
	if runtime.NumCPU() <= 2 {
		t.Skip("it needs more than 2 cores: with another package's tests beside the load, the replicas run short of CPU")
	}
	seed, passCount := getSetting(t, "HOPGATE_OVERLOAD_SEED", "1"), getSetting(t, "HOPGATE_OVERLOAD_PASSES", "1")
	f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
	pids, expectedTerms := f.listReplicas()
	ctx, cancel := context.WithCancel(t.Context())
	var observers sync.WaitGroup
	defer observers.Wait()
	defer cancel()
	observers.Go(func() { t.Logf("seed %d: the largest replica had %d MiB", seed, watchMemory(ctx, t, pids)>>20) })
	light := f.newProbe(lightClient)
	observers.Go(func() {
		for !t.Failed() && timeutil.Sleep(ctx, 20*time.Millisecond) {
			if err := light.checkService(t.Context()); err != nil {
				t.Errorf("the light client is refused: %v", err)
			}
		}
		t.Logf("the light client made %d requests, the slowest in %v", light.requestCount, light.maxLatency)
	})
	for range passCount {
		workloads := listWorkloads()
		random.Shuffle(len(workloads), func(i, j int) { workloads[i], workloads[j] = workloads[j], workloads[i] })
		for drawn := range slices.Chunk(workloads, len(heavyClients)) {
			if f.runRound(random, drawn); t.Failed() {
				return
			}
		}
	}
	for _, name := range heavyClients {
		heavy := f.newProbe(name)
		testnet.WaitUntil(t, name+" has its shares back", func() bool { return heavy.checkService(t.Context()) == nil })
	}
	if _, terms := f.listReplicas(); !maps.Equal(terms, expectedTerms) {
		t.Errorf("the terms are %v after the load, expected %v", terms, expectedTerms)
	}
}
