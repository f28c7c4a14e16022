package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

func TestBlocksAreSplitByTheirWork(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 4, nil)
	leader := g.waitForLeader()
	var results []*outcome
	for index := range 6 {
		results = append(results, g.submit(leader, fmt.Sprint("work ", statemachine.MaxBlockWork/2-index)))
	}
	for _, result := range results {
		g.expectCode(result, "")
	}
	if len(g.blocks) != 4 {
		t.Fatalf("%d blocks, expected one with 1 transaction, two with 2 and one with the last", len(g.blocks))
	}
}

func TestClientAtItsShareOfUncommittedBytesLeavesRoom(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 4, func(config *Config) { config.MaxUncommittedBytes = 16 << 10 })
	leader := g.waitForLeader()
	for round := range 2 { // the second round needs the share back
		var heavy []*outcome
		for index := range 20 {
			heavy = append(heavy, g.submit(leader, fmt.Sprint("heavy/", round, index, strings.Repeat("x", 1000))))
		}
		g.expectCode(g.submit(leader, fmt.Sprint("light/", round)), "")
		g.expectCode(heavy[10], "")
		g.expectCode(heavy[19], ir.CodeOverloaded)
	}
}

func TestLateLedgerRefusesALightClientAfterAHeavyOne(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 4, nil)
	leader := g.waitForLeader()
	g.expectCode(g.submit(leader, "light/first"), "")
	delayLogWrites(5*time.Second, g.getOthers(leader)...)
	g.submit(leader, "heavy/"+strings.Repeat("x", 1000))
	g.world.RunFor(leader.config.FinalityDelay.Std() + 1500*time.Millisecond)
	g.expectCode(g.submit(leader, "heavy/second"), ir.CodeOverloaded)
	admitted := g.submit(leader, "light/second")
	g.world.RunFor(1500 * time.Millisecond)
	g.expectCode(g.submit(leader, "light/third"), ir.CodeOverloaded)
	if admitted.isDone {
		t.Errorf("the light client got %v at a lag of 1.5 s, expected an admission", admitted.err)
	}
}

// A stopped machine lets its leader admit transactions although the wait has not ended.
func TestBlocksOfAStoppedLeaderThatWaitsPrecedeServiceAndAreRegular(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 4, nil)
	g.witness = &testWitness{isStopped: true}
	g.start(g.replicas...)
	leader := g.waitForLeader()
	g.expectCode(g.submit(leader, "claim"), "")
	for _, block := range slices.Concat(g.listEntries(leader)...) {
		if !block.PrecedesService || block.IsInterim {
			t.Fatalf("block %d has PrecedesService %t and IsInterim %t, expected true and false",
				block.Height, block.PrecedesService, block.IsInterim)
		}
	}
}

// After an unmeasured outage, the leader checks its time for as long as the clocks are not synchronized.
func TestLeaderStoresNoClockStepWhileItsTimeIsUnchecked(t *testing.T) {
	t.Parallel()
	g := newWitnessedGroup(t, 1, 4)
	g.waitForService()
	g.commitNext()
	for _, replica := range g.replicas {
		g.world.Crash(replica.name)
	}
	g.world.RunFor(time.Minute)
	isSynchronized := false
	g.config.AwaitsClockSync = func() bool { return !isSynchronized }
	g.start(g.replicas...)
	leader := g.waitForLeader()
	for _, replica := range g.replicas {
		g.world.SetClockOffset(replica.name, -time.Hour)
	}
	g.waitUntil("unsaved step", time.Second, leader.clock.HasUnsavedStep)
	if g.world.RunFor(2 * time.Second); !leader.proposer.witnesses.IsCheckingTime() || leader.counters.BlocksProposed > 0 {
		t.Fatalf("the leader has proposed %d blocks or ended the check of its time, expected neither", leader.counters.BlocksProposed)
	}
	isSynchronized = true
	g.waitUntil("saved step", 5*time.Second, func() bool { return !leader.clock.HasUnsavedStep() })
}
