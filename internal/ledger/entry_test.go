package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/certify"
	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/ledger/reads"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// listEntries returns the blocks of each entry in the log of replica, which must not be compacted.
func (g *testGroup) listEntries(replica *testReplica) (entries [][]statemachine.Block) {
	eventloop.CheckError(raftlog.ScanEntries(replica.disk.Log(), func(blocks []statemachine.Block) bool {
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
	g.waitUntil("activation", 5*time.Second, func() bool { return leader.applied.Height >= g.rulesV4Height })
	for index := uint64(1); index <= leader.log.GetLast().Index; index++ {
		if data := leader.log.ReadEntry(index).GetData(); len(data) > 0 && data[0] != raftlog.SingleBlockFormat {
			t.Fatalf("entry %d has format %d before the activation, expected %d", index, data[0], raftlog.SingleBlockFormat)
		}
	}
	g.waitUntil("entry of several blocks", 5*time.Second, func() bool { return leader.applied.PartialBlockCount > 1 })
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
	g.waitUntil("partly applied entry", 20*time.Second, func() bool { return replica.applied.PartialBlockCount > 8 })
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
		if stored := restarted.disk.State().GetPosition().Index; stored+1 < restarted.applied.Index {
			t.Fatalf("the stored state is at index %d, expected at least %d", stored, restarted.applied.Index-1)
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
	g.config.CommitInterval = time.Hour
	g.start(follower)
	g.world.RunFor(5 * time.Second)
	g.waitInsideEntry(follower)
	isPaused := false
	g.world.Post(follower.name, func() { follower.PauseBetweenEntries(func() { isPaused = true }) })
	g.waitUntil("pause", maxEntrySpan+maxApplyDelay, func() bool { return isPaused })
	g.world.RunFor(500 * time.Millisecond)
	g.closeReplicas(follower)
	stored, err := raftlog.DecodeApplied(follower.disk.State().GetPosition())
	if err != nil || stored.Height != follower.applied.Height {
		t.Fatalf("the stored height is %d with error %v, expected %d", stored.Height, err, follower.applied.Height)
	}
	g.start(follower)
	stopLoad()
	g.checkConvergence()
}

// An entry without blocks has no time of finality, so it must not set the timer of the interim block before it.
func TestSignerSleepsUntilItsNextRegularBlock(t *testing.T) {
	r := &Replica{}
	r.node = consensus.New(nil, &group.Group{Self: &group.Member{}}, nil, consensus.Config{}, consensus.Listener{})
	r.certifier, r.reads = &certify.Certifier{}, &reads.Barriers{}
	r.certifier.SetSignerRequested(true)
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
		g.waitUntil("first block of an entry", 20*time.Second, func() bool { return previous.applied.PartialBlockCount == 6 })
		g.world.Post(previous.name, previous.Close)
		g.waitUntil("successor", time.Second, func() bool { return g.findLeader() != nil && g.findLeader() != previous })
		leader := g.findLeader()
		machine := leader.machine.(*testMachine)
		if leader.applied.PartialBlockCount == 0 || machine.admittedHeight != leader.pipeline.deliveredHeight {
			t.Fatalf("with %d applied blocks of an entry the scan ends at height %d, expected some and %d",
				leader.applied.PartialBlockCount, machine.admittedHeight, leader.pipeline.deliveredHeight)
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
		span.LastHeight = leader.pipeline.deliveredHeight - missingCount
		if actual := !leader.matcher.MayLoseBlocks(group.LeaderIdentity{}, leader.termSpans, raftlog.TermSpans{span}); actual != (missingCount == 0) {
			t.Errorf("the snapshot counts as complete: %t with %d missing blocks", actual, missingCount)
		}
	}
}

// A later leader may have committed and applied the first blocks of an entry that this one has not committed.
func TestLeaseReadWaitsForAnEntryWhoseFirstBlockIsDue(t *testing.T) {
	r := &Replica{}
	for _, finalAt := range []time.Duration{10, 20} {
		r.proposer.proposals = append(r.proposer.proposals, proposal{position: raftlog.Position{Term: 1, Index: 7}, finalAt: finalAt})
	}
	for readTime, expected := range map[time.Duration]uint64{5: 6, 15: 7} {
		if actual := r.getLastDueIndex(readTime); actual != expected {
			t.Errorf("the last due index at %d is %d, expected %d", readTime, actual, expected)
		}
	}
}

func TestBusyLogWithLongTicksHasFewEntriesAndIsSteady(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 4, func(config *Config) {
		config.FinalityDelay, config.BlockInterval, config.BusyLogRate = 2*ir.Second, 280, 100
	})
	leader := g.waitForLeader()
	g.startLoad(20 * time.Millisecond)
	g.repeat(50*time.Millisecond, func() { g.submit(leader, fmt.Sprint("claim ", g.world.Elapsed())) })
	g.waitUntil("steady log", 2*consensus.MinSteadyDuration, leader.node.IsLogSteady)
	const expectedCount = 20
	firstIndex, firstHeight := leader.log.GetLast().Index, leader.applied.Height
	g.world.RunFor(expectedCount * minEntryGap)
	entryCount, blockCount := leader.log.GetLast().Index-firstIndex, leader.applied.Height-firstHeight
	if entryCount > expectedCount || blockCount < 2*expectedCount || !leader.node.IsLogSteady() {
		t.Fatalf("%d entries have %d blocks and IsLogSteady is %t, expected at most %d, at least %d and true",
			entryCount, blockCount, leader.node.IsLogSteady(), expectedCount, 2*expectedCount)
	}
}

func TestOnlyALongFinalityDelayPostponesAnEntry(t *testing.T) {
	const replicatedAt, closeAt = time.Second, time.Second + 50*time.Millisecond
	for finalityDelay, expected := range map[ir.Duration]time.Duration{450: closeAt, 779: closeAt, 780: replicatedAt + minEntryGap} {
		config := Config{FinalityDelay: finalityDelay}
		config.setDefaults()
		entry := newOpenEntry(replicatedAt, config.EntrySpan)
		if actual := entry.getDeadline(closeAt, 0); actual != expected {
			t.Errorf("with a finality delay of %d ms the entry is due at %s, expected %s", finalityDelay, actual, expected)
		}
	}
}
