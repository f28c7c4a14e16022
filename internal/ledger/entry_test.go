package ledger

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

func TestEntryKeepsItsBlocks(t *testing.T) {
	expected := []statemachine.Block{
		{Height: 5, Time: 100, Transactions: [][]byte{{1}, {2, 3}}},
		{Height: 6, Time: 100, Transactions: [][]byte{}, ClockStep: 70},
		{Height: 7, Time: 130, Transactions: [][]byte{{4}}, IsInterim: true},
	}
	blocks, _, err := decodeEntry(4, encodeEntry(expected, nil))
	if err != nil || !reflect.DeepEqual(blocks, expected) {
		t.Fatalf("decoded %+v with error %v, expected %+v", blocks, err, expected)
	}
	for name, data := range map[string][]byte{
		"too many blocks":               encodeEntry(make([]statemachine.Block, maxEntryBlockCount+1), nil),
		"no block":                      encodeEntry(nil, nil),
		"two values of PrecedesService": encodeEntry([]statemachine.Block{{PrecedesService: true}, {}}, nil),
	} {
		if _, _, err := decodeEntry(0, data); err == nil {
			t.Errorf("an entry with %s is accepted", name)
		}
	}
}

// listEntries returns the blocks of each entry in the log of replica, which must not be compacted.
func (g *testGroup) listEntries(replica *testReplica) (entries [][]statemachine.Block) {
	checkError(ScanEntries(replica.disk.Log(), func(blocks []statemachine.Block) bool {
		entries = append(entries, blocks)
		return true
	}))
	return entries
}

func TestEntriesHaveTheOldFormatUntilRulesV4AreApplied(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 4, nil)
	g.rulesV4Height = 30
	leader := g.waitForLeader()
	g.startLoad(20 * time.Millisecond)
	g.repeat(30*time.Millisecond, func() { g.submit(leader, fmt.Sprint("claim ", g.world.Elapsed())) })
	g.waitUntil("activation", 5*time.Second, func() bool { return leader.applied.height >= g.rulesV4Height })
	for index := uint64(1); index <= leader.log.last.index; index++ {
		if data := leader.log.readEntry(index).GetData(); len(data) > 0 && data[0] != singleBlockFormat {
			t.Fatalf("entry %d has format %d before the activation, expected %d", index, data[0], singleBlockFormat)
		}
	}
	g.waitUntil("entry of several blocks", 5*time.Second, func() bool { return leader.applied.partialBlockCount > 1 })
}

func TestWorkOfAnEntryIsBounded(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 4, func(config *Config) { config.FinalityDelay = 2 * ir.Second })
	leader := g.waitForLeader()
	g.repeat(100*time.Millisecond, func() { g.submit(leader, fmt.Sprint("work ", maxEntryWork/3, " ", g.world.Elapsed())) })
	g.world.RunFor(3 * time.Second)
	maxCount := 0
	for _, blocks := range g.listEntries(leader) {
		maxCount = max(maxCount, len(blocks))
	}
	if maxCount != 3 {
		t.Fatalf("the largest entry has %d blocks, expected 3", maxCount)
	}
}

func TestEntryEndsWhenPrecedesServiceOrClockLagChanges(t *testing.T) {
	for _, next := range []statemachine.Block{{}, {PrecedesService: true}, {ClockLag: ir.Second}} {
		var entry openEntry
		entry.addBlock(&closedBlock{}, nil, 0, time.Second)
		expected := !next.PrecedesService && next.ClockLag == 0
		if actual := entry.acceptsBlock(&closedBlock{Block: next}); actual != expected {
			t.Errorf("acceptsBlock(%+v) is %t, expected %t", next, actual, expected)
		}
	}
}

// newGroupWithLongEntries returns a group under load whose commit timers expire mostly inside an entry.
func newGroupWithLongEntries(t *testing.T, seed uint64) (g *testGroup, stopLoad func()) {
	g = newTestGroup(t, seed, 4, func(config *Config) {
		useSmallLimits(config)
		config.FinalityDelay, config.CommitInterval, config.MaxPendingBytes = 2*ir.Second, 100*time.Millisecond, 0
	})
	g.waitForLeader()
	return g, g.startLoad(20 * time.Millisecond)
}

func (g *testGroup) waitInsideEntry(replica *testReplica) {
	g.t.Helper()
	g.waitUntil("partly applied entry", 20*time.Second, func() bool { return replica.applied.partialBlockCount > 8 })
}

// In even seeds a follower ends, and in seeds above 2 it ends by Close instead of a crash.
func TestRestartInsideAnEntryAppliesEachBlockOnce(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g, stopLoad := newGroupWithLongEntries(t, seed)
		restarted := g.waitForLeader()
		if seed%2 == 0 {
			restarted = g.getOthers(restarted)[0]
		}
		g.world.RunFor(5 * time.Second)
		g.waitInsideEntry(restarted)
		if stored := restarted.disk.State().GetPosition().Index; stored+1 < restarted.applied.index {
			t.Fatalf("the stored state is at index %d, expected at least %d", stored, restarted.applied.index-1)
		}
		if seed > 2 {
			g.closeReplicas(restarted)
		}
		g.start(restarted)
		g.world.RunFor(5 * time.Second)
		stopLoad()
		g.checkConvergence()
	})
}

func TestCloseAfterAPauseCommitsEveryAppliedBlock(t *testing.T) {
	t.Parallel()
	g, stopLoad := newGroupWithLongEntries(t, 1)
	follower := g.getOthers(g.waitForLeader())[0]
	follower.config.CommitInterval = time.Hour
	g.world.RunFor(5 * time.Second)
	g.waitInsideEntry(follower)
	isPaused := false
	g.world.Post(follower.name, func() { follower.PauseBetweenEntries(func() { isPaused = true }) })
	g.waitUntil("pause", maxEntrySpan+maxApplyDelay, func() bool { return isPaused })
	g.world.RunFor(500 * time.Millisecond)
	g.closeReplicas(follower)
	stored, err := decodeAppliedState(follower.disk.State().GetPosition())
	if err != nil || stored.height != follower.applied.height {
		t.Fatalf("the stored height is %d with error %v, expected %d", stored.height, err, follower.applied.height)
	}
	g.start(follower)
	stopLoad()
	g.checkConvergence()
}

// An entry without blocks has no time of finality, so it must not set the timer of the interim block before it.
func TestSignerSleepsUntilItsNextRegularBlock(t *testing.T) {
	r := &Replica{self: &member{}}
	r.certifier.isSignerRequested = true
	r.pipeline.blocks = []*pendingBlock{
		{block: statemachine.Block{Height: 1, IsInterim: true}, finalAt: time.Second},
		{},
		{block: statemachine.Block{Height: 2}, finalAt: time.Second + 70*time.Millisecond},
	}
	if wake, expected := r.getApplyWake(), r.pipeline.blocks[2].finalAt; wake != expected {
		t.Fatalf("the signer wakes at %s, expected %s", wake, expected)
	}
}

// The survivor has a long entry that was never committed. A waiting leader commits it, so it is applied in memory.
func TestRestoreInsideAnUnprovenEntryReplacesAllItsBlocks(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newWitnessedGroup(t, seed, 4)
		g.config.FinalityDelay, g.config.CommitInterval = 12*ir.Second, 400*time.Millisecond
		g.config.MaxPendingBytes = 0
		g.start(g.replicas...)
		backup := g.backUp()
		g.checkConvergence()
		survivor := g.waitForLeader()
		others := g.getOthers(survivor)
		backup.blockCount, backup.confirmedCount = len(g.blocks), len(g.confirmed)
		g.submit(survivor, "first after a pause")
		g.world.RunFor(200 * time.Millisecond)
		for index := range 14 {
			if g.submit(survivor, fmt.Sprint("uncommitted ", index)); index == 12 {
				g.world.Partition(getNames(survivor), getNames(others...))
			}
			g.world.RunFor(70 * time.Millisecond)
		}
		g.world.RunFor(200 * time.Millisecond)
		g.world.PowerOff(survivor.name)
		g.world.Heal()
		g.rollBack(backup, others...)
		g.witness.hasConflict = true
		g.start(g.replicas...)
		g.waitInsideEntry(survivor)
		survivor.knownIncarnation, g.witness.hasRestore = 1, true
		g.start(g.replicas...)
		g.waitForService()
		if _, err := survivor.Peek().Query([]byte("uncommitted 0")); err == nil {
			t.Fatal("the restored ledger has applied a block that was never committed")
		}
	})
}

// The test machine fails if ExtendAdmission repeats or skips a height.
func TestNewLeaderScansTheRestOfAPartlyAppliedEntry(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g, stopLoad := newGroupWithLongEntries(t, seed)
		previous := g.waitForLeader()
		g.waitUntil("first block of an entry", 20*time.Second, func() bool { return previous.applied.partialBlockCount == 6 })
		g.world.Post(previous.name, previous.Close)
		g.waitUntil("successor", time.Second, func() bool { return g.findLeader() != nil && g.findLeader() != previous })
		leader := g.findLeader()
		machine := leader.machine.(*testMachine)
		if leader.applied.partialBlockCount == 0 || machine.admittedHeight != leader.pipeline.deliveredHeight {
			t.Fatalf("with %d applied blocks of an entry the scan ends at height %d, expected some and %d",
				leader.applied.partialBlockCount, machine.admittedHeight, leader.pipeline.deliveredHeight)
		}
		if blocks := leader.pipeline.blocks; leader.proposer.lastBlockTime != blocks[len(blocks)-2].block.Time {
			t.Fatalf("lastBlockTime is %d, expected %d", leader.proposer.lastBlockTime, blocks[len(blocks)-2].block.Time)
		}
		g.start(previous)
		stopLoad()
		g.checkConvergence()
	})
}

func TestSnapshotMustIncludeTheLastBlockOfTheLastCommittedEntry(t *testing.T) {
	t.Parallel()
	g, _ := newGroupWithLongEntries(t, 1)
	leader := g.waitForLeader()
	g.waitInsideEntry(leader)
	span := leader.termSpans[0]
	for _, missingCount := range []uint64{0, 1} {
		span.lastHeight = leader.pipeline.deliveredHeight - missingCount
		if actual := leader.isIncludedInSnapshot(termSpans{span}); actual != (missingCount == 0) {
			t.Errorf("isIncludedInSnapshot is %t with %d missing blocks", actual, missingCount)
		}
	}
}

// A later leader may have committed and applied the first blocks of an entry that this one has not committed.
func TestLeaseReadWaitsForAnEntryWhoseFirstBlockIsDue(t *testing.T) {
	r := &Replica{}
	for _, finalAt := range []time.Duration{10, 20} {
		r.proposer.proposals = append(r.proposer.proposals, proposal{position: logPosition{term: 1, index: 7}, finalAt: finalAt})
	}
	for readTime, expected := range map[time.Duration]uint64{5: 6, 15: 7} {
		if actual := r.getLastDueIndex(readTime); actual != expected {
			t.Errorf("the last due index at %d is %d, expected %d", readTime, actual, expected)
		}
	}
}
