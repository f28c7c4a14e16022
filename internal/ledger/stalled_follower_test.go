package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/ledger/snapshot"
	"github.com/fallowmere/hopgate/ir"
)

// stalledJobEnvironment never runs the offloaded work for which isStalled is true.
type stalledJobEnvironment struct {
	actor.Environment
	isStalled func() bool
}

func (e stalledJobEnvironment) Offload(work, done func()) {
	if !e.isStalled() {
		e.Environment.Offload(work, done)
	}
}

// stallTransfers stalls the first disk job of each snapshot transfer that getProgress describes.
func stallTransfers(replica *testReplica, getProgress func() snapshot.Progress) {
	var previousID uint64
	replica.env.Environment = stalledJobEnvironment{replica.env.Environment, func() bool {
		current := getProgress()
		isNew := current.HasDiskJob && current.TransferID != previousID
		if isNew {
			previousID = current.TransferID
		}
		return isNew
	}}
}

func stallDisk(replica *testReplica) {
	replica.env.Environment = stalledDiskEnvironment{replica.env.Environment}
}

func (g *testGroup) waitForSuccessor(leader *testReplica, timeout time.Duration) *testReplica {
	g.t.Helper()
	g.waitUntil("successor", timeout, func() bool { return g.findLeader() != nil && g.findLeader() != leader })
	return g.findLeader()
}

// measureReads returns the duration of readCount consecutive reads on replica.
func (g *testGroup) measureReads(replica *testReplica, readCount int) time.Duration {
	g.t.Helper()
	startedAt := g.world.Elapsed()
	for range readCount {
		g.expectCode(g.read(replica), "")
	}
	return g.world.Elapsed() - startedAt
}

// stopUntilCompacted stops follower, and returns once no other member has the entries that it lacks.
func (g *testGroup) stopUntilCompacted(follower *testReplica) {
	g.t.Helper()
	g.world.Crash(follower.name)
	defer g.startLoad(20 * time.Millisecond)()
	for _, replica := range g.getOthers(follower) {
		g.waitUntil("compaction", 10*time.Second, func() bool {
			return replica.log.GetBaseIndex() > follower.log.GetLast().Index
		})
	}
}

func TestReadsCauseNoWorkForAStalledFollower(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		const transactionSize = 100 << 10
		g := newTestGroup(t, seed, 5, nil)
		g.checkConvergence()
		leader := g.waitForLeader()
		stalled := g.getOthers(leader)[0]
		if seed%2 == 0 { // The next leader probes it.
			stalled = leader
		}
		stallDisk(stalled)
		g.submitNext(leader)
		leader = g.waitForSuccessor(stalled, 5*time.Second)
		g.expectCode(g.submit(leader, strings.Repeat("x", transactionSize)), "")
		for range raftlog.MaxTailCount + 1 {
			g.commitNext()
		}
		readBytes, initialCount := 0, stalled.node.GetQueuedResponseCount()
		leader.logReadBytes = &readBytes
		tickCount := int(g.measureReads(leader, 200)/group.HeartbeatInterval) + 2
		queuedCount := stalled.node.GetQueuedResponseCount() - initialCount
		if readBytes > 2*transactionSize*tickCount || queuedCount > tickCount {
			t.Fatalf("in %d ticks, the leader read %d bytes of its log and the follower queued %d responses",
				tickCount, readBytes, queuedCount)
		}
		g.start(stalled)
		g.checkConvergence()
	})
}

func TestStalledFollowerConfirmsReadsThatNeedIt(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4, nil)
		g.checkConvergence()
		leader := g.waitForLeader()
		followers := g.getOthers(leader)
		stallDisk(followers[0])
		g.commitNext()
		g.world.Pause(followers[1].name)
		if duration := g.measureReads(leader, 100); duration > 2*time.Second {
			t.Fatalf("100 reads took %s", duration)
		}
	})
}

func TestStalledDownloadDoesNotRestartTheNextLeadersUpload(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 5, useSmallLimits)
		g.checkConvergence()
		leader := g.waitForLeader()
		follower := g.getOthers(leader)[0]
		g.stopUntilCompacted(follower)
		g.start(follower)
		stallTransfers(follower, follower.downloader.GetProgress)
		g.waitUntil("download", 5*time.Second, func() bool { return follower.downloader.GetProgress().TransferID != 0 })
		g.commitNext()
		g.world.Post(leader.name, leader.Close)
		leader = g.waitForSuccessor(leader, 3*time.Second)
		frameCounts := g.countFrames()
		g.repeat(10*time.Millisecond, func() { g.read(leader) })
		g.world.RunFor(10 * time.Second)
		if count := frameCounts[group.FrameSnapshotChunk]; count == 0 || count > 5 {
			t.Fatalf("%d chunks were sent in 10 s, expected 1 to 5", count)
		}
	})
}

func TestLeaderWithStalledSnapshotReadHandsOver(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+3*int(seed%2), useSmallLimits)
		g.checkConvergence()
		leader := g.waitForLeader()
		follower := g.getOthers(leader)[2]
		g.stopUntilCompacted(follower)
		for _, stalled := range append(g.getOthers(leader)[:seed%2], leader) {
			stallTransfers(stalled, func() snapshot.Progress { return stalled.uploader.GetProgress(follower.group.Self) })
		}
		g.start(follower)
		g.waitUntil("recovery", 25*time.Second, func() bool { return follower.Peek() != nil })
		g.checkConvergence()
	})
}

func TestHandoverSkipsAStalledFollower(t *testing.T) {
	t.Parallel()
	injectFault := func(g *testGroup, replica *testReplica, fault string) {
		switch fault {
		case "log":
			stallDisk(replica)
			g.submitNext(g.findLeader())
		case "state":
			replica.env.Environment = newStalledCommitEnvironment(replica)
			defer g.startLoad(20 * time.Millisecond)()
			g.waitUntil("stall", 10*time.Second, replica.committer.IsBehind)
		case "close":
			g.world.Post(replica.name, replica.Close)
		}
	}
	for _, finalityDelay := range []ir.Duration{testFinalityDelay, 5 * ir.Second} {
		for _, leaderFault := range []string{"log", "state", "close"} {
			for _, followerFault := range []string{"log", "state"} {
				t.Run(fmt.Sprintf("%s,%s,%d", leaderFault, followerFault, finalityDelay), func(t *testing.T) {
					runSeeds(t, 3, func(t *testing.T, seed uint64) {
						g := newTestGroup(t, seed, 4+int(seed), func(config *Config) {
							config.CommitBytes, config.FinalityDelay = 256, finalityDelay
						})
						g.checkConvergence()
						leader := g.waitForLeader()
						term, stalled := leader.node.GetTerm(), g.getOthers(leader)[0]
						injectFault(g, stalled, followerFault)
						g.commitNext()
						injectFault(g, leader, leaderFault)
						successor := g.waitForSuccessor(leader, 3*time.Second)
						if successor == stalled || successor.node.GetTerm() != term+1 {
							t.Fatalf("%s leads term %d after term %d; %s is stalled",
								successor.name, successor.node.GetTerm(), term, stalled.name)
						}
					})
				})
			}
		}
	}
}

func TestStalledLeaderSkipsAFollowerThatAppliesButDoesNotWrite(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 5, func(config *Config) {
			config.CommitBytes, config.FinalityDelay = 256, 8*ir.Second
		})
		g.checkConvergence()
		leader := g.waitForLeader()
		leader.env.Environment = newStalledCommitEnvironment(leader)
		g.startLoad(20 * time.Millisecond)
		g.waitUntil("stall", 20*time.Second, leader.committer.IsBehind)
		follower := g.getOthers(leader)[0]
		syncCount := follower.counters.LogSyncs
		follower.env.Environment = stalledJobEnvironment{follower.env.Environment, func() bool {
			isLogWrite := follower.counters.LogSyncs != syncCount
			syncCount = follower.counters.LogSyncs
			return isLogWrite
		}}
		if g.waitForSuccessor(leader, 3*time.Second) == follower {
			t.Fatalf("%s leads although its log is stalled", follower.name)
		}
	})
}
