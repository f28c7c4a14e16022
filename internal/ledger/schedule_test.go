package ledger

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/schedule"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// waitForTick returns 5 ms after a tick at which the leader has closed a block.
func (g *testGroup) waitForTick(leader *testReplica) {
	g.submit(leader, "send first")
	for range 2 {
		g.world.RunFor(5 * time.Millisecond)
		g.submit(leader, fmt.Sprint("send ", g.world.Elapsed()))
		delay, _ := leader.GetNextTick()
		g.world.RunFor(delay)
	}
	g.world.RunFor(5 * time.Millisecond)
}

func TestOnlyTransactionsWithoutOutputOvertake(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		first, second    string
		expectedDistance int
	}{
		{"send", "claim", -1}, {"send", "last", -1}, {"transit", "claim", -1}, {"transit", "last", 0},
		{"barrier", "claim", 0}, {"barrier", "last", 0},
	} {
		g := newTestGroup(t, 1, 4, nil)
		leader, heights := g.waitForLeader(), g.subscribe(g.startAgent())
		g.world.RunFor(time.Second)
		g.commitNext() // chooses the signers
		g.world.RunFor(time.Second)
		g.waitForTick(leader)
		first, second := g.submit(leader, test.first), g.submit(leader, test.second)
		g.expectCode(first, "")
		g.expectCode(second, "")
		g.world.RunFor(5 * time.Millisecond)
		getHeight := func(transaction string) int {
			response, _ := leader.machine.(*testMachine).Query([]byte(transaction))
			height, _ := strconv.Atoi(string(response))
			return height
		}
		if distance := getHeight(test.second) - getHeight(test.first); distance != test.expectedDistance {
			t.Errorf("%q is %d blocks after %q, expected %d", test.second, distance, test.first, test.expectedDistance)
		}
		blockTime := g.blocks[getHeight(test.second)-1].time
		if expected := g.admissions["claim"].blockTime; test.second == "claim" && blockTime != expected {
			t.Errorf("the claim's block has time %d, expected that of its admission, %d", blockTime, expected)
		}
		// The test machine has output in every block.
		if len(*heights) != len(g.blocks) || leader.counters.SignatureTimeouts > 0 {
			t.Errorf("%d of %d blocks are published, with %d signature timeouts",
				len(*heights), len(g.blocks), leader.counters.SignatureTimeouts)
		}
	}
}

func TestLedgersOfOneGroupAreFinalTogether(t *testing.T) {
	t.Parallel()
	const interval = registry.DefaultBlockInterval
	expected := ir.Duration(schedule.GetPhase(3, interval.Std()).Milliseconds()) % interval
	for _, delay := range []ir.Duration{450, 1013} {
		g := newTestGroup(t, uint64(delay), 4, func(config *Config) {
			config.FinalityDelay, config.TickGroup = delay, 3
		})
		g.startLoad(7 * time.Millisecond)
		g.world.RunFor(5 * time.Second)
		for _, block := range g.blocks[len(g.blocks)-20:] {
			if phase := ir.Duration(block.time.Add(delay)) % interval; phase != expected {
				t.Fatalf("with a finality delay of %d ms a block is final at phase %d, expected %d",
					delay, phase, expected)
			}
		}
	}
}

// The second step counts for finality only after the first, and then makes many blocks final at once.
func TestForwardClockStepDoesNotStretchTheInterval(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), func(config *Config) { config.FinalityDelay = 2 * ir.Second })
		leader := g.waitForLeader()
		defer g.startLoad(20 * time.Millisecond)()
		g.world.RunFor(3 * time.Second)
		g.skewClocks(time.Second, time.Millisecond)
		g.world.RunFor(time.Second)
		g.skewClocks(time.Hour, time.Millisecond)
		for range 80 {
			g.world.RunFor(100 * time.Millisecond)
			if _, interval := leader.GetNextTick(); interval != registry.DefaultBlockInterval.Std() {
				t.Fatalf("the interval is %s with idle CPUs, expected the default", interval)
			}
		}
	})
}
