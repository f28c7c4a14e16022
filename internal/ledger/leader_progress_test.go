package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/admissionscan"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
)

// stalledCommitEnvironment never runs a state commit.
type stalledCommitEnvironment struct {
	actor.Environment
	replica *testReplica
	// commitCount is the number of state commits at the last call of Offload.
	commitCount uint64
}

func newStalledCommitEnvironment(replica *testReplica) *stalledCommitEnvironment {
	return &stalledCommitEnvironment{replica.env.Environment, replica, replica.counters.StateCommits}
}

func (e *stalledCommitEnvironment) Offload(work, done func()) {
	if e.commitCount == e.replica.counters.StateCommits {
		e.Environment.Offload(work, done)
	}
	e.commitCount = e.replica.counters.StateCommits
}

func TestLeaderWithStalledStateCommitHandsOver(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4, func(config *Config) { config.CommitBytes = 256 })
		leader := g.waitForLeader()
		g.commitNext()
		leader.env.Environment = newStalledCommitEnvironment(leader)
		stopLoad := g.startLoad(20 * time.Millisecond)
		g.waitUntil("stall", 10*time.Second, leader.committer.IsBehind)
		g.waitUntil("handover", 3*time.Second, func() bool { return g.findLeader() != leader })
		stopLoad()
		g.commitNext()
	})
}

// countingDisk adds the bytes that are read from its log to the logReadBytes of replica.
type countingDisk struct {
	storage.Disk
	replica *testReplica
}

func (d countingDisk) Log() storage.Log { return countingLog{d.Disk.Log(), d.replica} }

type countingLog struct {
	storage.Log
	replica *testReplica
}

func (l countingLog) Read(low, high, maxBytes uint64) ([]storage.Entry, error) {
	entries, err := l.Log.Read(low, high, maxBytes)
	for _, entry := range entries {
		if count := l.replica.logReadBytes; count != nil {
			*count += len(entry.Data)
		}
	}
	return entries, err
}

func TestFailoverReadsPendingBlocksInBoundedEvents(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		const blockCount = 40
		g := newTestGroup(t, seed, 4, func(config *Config) {
			config.FinalityDelay, config.MaxPendingBytes = 60*ir.Second, 1<<20
		})
		leader := g.waitForLeader()
		for index := range blockCount {
			g.submit(leader, fmt.Sprint(index, strings.Repeat("x", 1<<20)))
			g.world.RunFor(time.Second)
		}
		readBytes, maxEventBytes := 0, 0
		for _, follower := range g.getOthers(leader) {
			follower.logReadBytes = &readBytes
		}
		waitAndMeasure := func(description string, condition func() bool) {
			g.waitUntil(description, time.Second, func() bool {
				maxEventBytes, readBytes = max(maxEventBytes, readBytes), 0
				return condition()
			})
		}
		if seed == 1 {
			g.world.Crash(leader.name)
		} else {
			g.world.Post(leader.name, leader.Close)
		}
		waitAndMeasure("successor", func() bool { return g.findLeader() != nil && g.findLeader() != leader })
		successor := g.findLeader()
		early := g.submitNext(successor)
		waitAndMeasure("admission state", func() bool {
			return successor.machine.(*testMachine).admittedHeight >= blockCount
		})
		if maxEventBytes > admissionscan.MaxScanBytes+raftlog.MaxBlockSize {
			t.Fatalf("one event read %d bytes of the log", maxEventBytes)
		}
		late := g.submitNext(successor)
		g.world.RunFor(time.Minute)
		g.expectCode(early, "")
		g.expectCode(late, "")
	})
}

func TestSlowLargeFrameCausesNoElection(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 5, nil)
		leader := g.waitForLeader()
		g.commitNext()
		term, followers := leader.node.GetTerm(), g.getOthers(leader)
		g.world.PartitionOneWay(getNames(leader), getNames(followers...))
		stopTransfer := g.repeat(100*time.Millisecond, func() {
			for _, follower := range followers {
				g.world.Post(follower.name, func() { follower.ReceivePartialFrame(leader.name) })
			}
		})
		g.world.RunFor(5 * time.Second)
		if g.findLeader() != leader || leader.node.GetTerm() != term {
			t.Fatalf("%s lost the leadership of term %d during a transfer", leader.name, term)
		}
		stopTransfer()
		g.waitUntil("election after the transfer has stopped", 3*time.Second, func() bool {
			return g.findLeader() != nil && g.findLeader() != leader
		})
	})
}

func TestStalledLeaderDoesNotHandOverToAStalledFollower(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 5+int(seed%3), func(config *Config) { config.CommitBytes = 256 })
		g.commitNext()
		leader := g.waitForLeader()
		stalled := append(g.getOthers(leader)[:(len(g.replicas)-3)/2], leader)
		for _, replica := range stalled {
			replica.env.Environment = newStalledCommitEnvironment(replica)
		}
		stopLoad := g.startLoad(20 * time.Millisecond)
		g.waitUntil("stall", 10*time.Second, leader.committer.IsBehind)
		g.waitUntil("handover to a healthy member", 3*time.Second, func() bool {
			return slices.Contains(g.getOthers(stalled...), g.findLeader())
		})
		stopLoad()
		g.commitNext()
	})
}

// stalledDiskEnvironment never runs offloaded work.
type stalledDiskEnvironment struct{ actor.Environment }

func (stalledDiskEnvironment) Offload(func(), func()) {}

func TestReadsDoNotRepeatTheEntriesOfAnUnansweredProbe(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 5, nil)
	g.checkConvergence()
	stalled := g.waitForLeader()
	stalled.env.Environment = stalledDiskEnvironment{stalled.env.Environment}
	g.submitNext(stalled)
	g.waitUntil("handover", 5*time.Second, func() bool { return g.findLeader() != nil && g.findLeader() != stalled })
	const transactionSize = 100 << 10
	g.expectCode(g.submit(g.findLeader(), strings.Repeat("x", transactionSize)), "")
	sentBytes := 0
	g.world.Filter = func(_, to string, frame []byte) bool {
		if to == stalled.name {
			sentBytes += len(frame)
		}
		return true
	}
	for range 50 {
		g.expectCode(g.read(g.findLeader()), "")
	}
	if sentBytes > 2*transactionSize {
		t.Fatalf("50 reads sent %d bytes to the stalled follower", sentBytes)
	}
	g.start(stalled)
	g.checkConvergence()
}

// computingEnvironment has a monotonic clock that includes the time of a computation within an event.
type computingEnvironment struct {
	actor.Environment
	computeTime time.Duration
}

func (e *computingEnvironment) Elapsed() time.Duration {
	return e.Environment.Elapsed() + e.computeTime
}

func TestBacklogOfSlowBlocksIsAppliedInBoundedEvents(t *testing.T) {
	t.Parallel()
	const blockDuration = maxApplySlice * 3 / 4
	g := newTestGroup(t, 1, 4, func(config *Config) { config.FinalityDelay = 2 * ir.Second })
	leader := g.waitForLeader()
	stopLoad := g.startLoad(20 * time.Millisecond)
	g.world.RunFor(time.Second)
	stopLoad()
	g.world.RunFor(900 * time.Millisecond)
	leader.pipeline.pause.isReached = true
	g.world.RunFor(3 * time.Second)
	env, firstHeight, height := &computingEnvironment{Environment: leader.env.Environment}, leader.applied.Height, leader.applied.Height
	leader.env.Environment, leader.pipeline.pause = env, entryPause{}
	leader.config.OnBlock = func(statemachine.Machine) { env.computeTime += blockDuration }
	g.waitUntil("applied backlog", time.Second, func() bool {
		if leader.applied.Height > height+2 {
			t.Fatalf("one event applied %d blocks of %s each", leader.applied.Height-height, blockDuration)
		}
		height = leader.applied.Height
		return height == uint64(len(g.blocks))
	})
	if height < firstHeight+10 {
		t.Fatalf("the backlog had %d blocks, expected at least 10", height-firstHeight)
	}
}
