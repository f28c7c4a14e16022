package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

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

func TestLeaderStoresNoClockStepWhileItsTimeIsUnchecked(t *testing.T) {
	t.Parallel()
	g := newWitnessedGroup(t, 1, 4)
	g.waitForService()
	leader := g.findLeader()
	leader.clock.hasUnsavedStep = true
	for _, isTimeChecked := range []bool{false, true} {
		leader.proposer.witnesses.wait = &witnessWait{isTimeChecked: isTimeChecked}
		if isDue := leader.proposer.getEmptyBlockDeadline() < never; isDue != isTimeChecked {
			t.Errorf("with isTimeChecked %t, a block is due: %t", isTimeChecked, isDue)
		}
	}
}
