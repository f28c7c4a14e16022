package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/recovery"
	"github.com/fallowmere/hopgate/internal/storage/storagetest"
	"github.com/fallowmere/hopgate/ir"
)

const maxStopDelay = 2 * time.Second

// newIdleGroup returns a group that has one block and is idle. Its replicas are rotated by seed, so that the first
// ones include the leader in some seeds.
func newIdleGroup(t *testing.T, seed uint64, size int) (*testGroup, []*testReplica) {
	g := newTestGroup(t, seed, size, nil)
	g.commitNext()
	g.world.RunFor(time.Second)
	first := int(seed) % size
	return g, slices.Concat(g.replicas[first:], g.replicas[:first])
}

// applyDivergentBlock makes divergent compute another state from one block, and from its replays.
func (g *testGroup) applyDivergentBlock(divergent ...*testReplica) {
	for _, replica := range divergent {
		replica.isDivergent = true
	}
	g.commitNext()
	g.world.RunFor(maxStopDelay)
}

func (g *testGroup) expectDisputed(replicas ...*testReplica) {
	g.t.Helper()
	statement := encodeStatement(1)
	for _, replica := range replicas {
		if status := replica.GetStatus(); status.RecoveryWait != recovery.WaitAgreement || status.Digests.DisputedHeight == 0 {
			g.t.Fatalf("%s has the status %+v, expected a dispute", replica.name, status)
		}
	}
	for _, replica := range replicas {
		signatureCount := replica.counters.Signatures
		g.expectCode(g.read(replica), ir.CodeUnavailable)
		g.expectCode(g.certify(replica, statement), ir.CodeUnavailable)
		g.expectCode(g.submitNext(replica), ir.CodeNotLeader)
		if replica.counters.Signatures != signatureCount {
			g.t.Fatalf("%s signs during a dispute", replica.name)
		}
	}
}

// expectNoService fails the test if a running one of replicas serves at any event within duration.
func (g *testGroup) expectNoService(duration time.Duration, replicas ...*testReplica) {
	g.t.Helper()
	isServing := func(replica *testReplica) bool { return g.world.IsRunning(replica.name) && replica.Peek() != nil }
	if g.world.RunUntil(func() bool { return slices.ContainsFunc(replicas, isServing) }, duration) {
		g.t.Fatalf("%s serves at %s", replicas[slices.IndexFunc(replicas, isServing)].name, g.world.Elapsed())
	}
}

func (g *testGroup) findByName(name string) *testReplica {
	return g.replicas[slices.Index(g.config.Replicas, name)]
}

// replaceDisks restarts replicas together on empty disks.
func (g *testGroup) replaceDisks(replicas ...*testReplica) {
	for _, replica := range replicas {
		g.world.Crash(replica.name)
		replica.disk = storagetest.NewMemoryDisk(false)
	}
	g.start(replicas...)
}

// useSnapshotOnly makes replicas diverge again if they apply a block up to the current height, and at no later one.
func (g *testGroup) useSnapshotOnly(replicas ...*testReplica) {
	for _, replica := range replicas {
		replica.isDivergent, replica.maxDivergentHeight = false, uint64(len(g.blocks))
	}
}

func TestEvenSplitStopsAllReplicasUntilOneSideIsReplaced(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g, replicas := newIdleGroup(t, seed, 4)
		g.applyDivergentBlock(replicas[:2]...)
		g.expectDisputed(replicas...)
		digests := replicas[0].GetStatus().Digests
		if !slices.Equal(digests.AgreeingPeers, getNames(replicas[1])) || len(digests.DifferingPeers) != 2 {
			t.Fatalf("%s reports %+v", replicas[0].name, digests)
		}
		g.useSnapshotOnly(replicas[:2]...)
		g.replaceDisks(replicas[:2]...)
		g.checkConvergence()
	})
}

func TestRestartDoesNotEndADispute(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g, replicas := newIdleGroup(t, seed, 4)
		g.applyDivergentBlock(replicas[:2]...)
		for _, replica := range replicas {
			// The replica hears only the leader, which may have its state.
			g.world.Filter = func(from, to string, _ []byte) bool {
				return to != replica.name || g.findByName(from).node.GetLeader() == g.findByName(from).group.Self
			}
			g.start(replica)
			g.expectNoService(3*time.Second, replicas...)
			g.world.Filter = nil
			g.expectNoService(3*time.Second, replicas...)
		}
		g.start(replicas...)
		g.expectNoService(5*time.Second, replicas...)
		g.expectDisputed(replicas...)
	})
}

func TestReturningMemberDecidesADispute(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g, replicas := newIdleGroup(t, seed, 4)
		divergent, stopped := replicas[0], replicas[3]
		g.world.Crash(stopped.name)
		g.world.RunFor(2 * time.Second)
		g.applyDivergentBlock(divergent)
		g.expectDisputed(replicas[:3]...)
		g.isFailureExpected = true
		g.start(stopped)
		g.expectNoService(5*time.Second, divergent)
		if g.world.GetFailure(divergent.name) == nil {
			t.Fatalf("%s runs against a majority", divergent.name)
		}
		g.checkConvergence()
	})
}

func TestEvenSplitUnderLoadEndsPendingRequests(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g, replicas := newIdleGroup(t, seed, 6)
		g.startLoad(20 * time.Millisecond)
		g.applyDivergentBlock(replicas[:3]...)
		g.waitUntil("dispute", 0, func() bool { return g.findLeader() == nil })
		confirmedCount := len(g.confirmed)
		g.expectNoService(3*time.Second, replicas...)
		if len(g.confirmed) != confirmedCount {
			t.Fatalf("%d transactions were answered after the stop", len(g.confirmed)-confirmedCount)
		}
	})
}

func TestMajorityKeepsServingAndReplacesTheDivergentReplica(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g, replicas := newIdleGroup(t, seed, 4)
		divergent, others := replicas[0], replicas[1:]
		g.isFailureExpected, divergent.isDivergent = true, true
		g.submitNext(g.waitForLeader())
		isRecovering := func(replica *testReplica) bool { return replica.Peek() == nil }
		if g.world.RunUntil(func() bool { return slices.ContainsFunc(others, isRecovering) }, 3*time.Second) {
			t.Fatal("a replica of the majority has stopped serving")
		}
		if peers := others[0].GetStatus().Digests.DifferingPeers; !slices.Equal(peers, getNames(divergent)) {
			t.Fatalf("DifferingPeers is %v, expected %s", peers, divergent.name)
		}
		g.start(divergent)
		g.expectNoService(3*time.Second, divergent)
		g.useSnapshotOnly(divergent)
		g.replaceDisks(divergent)
		g.world.RunFor(3 * time.Second)
		g.checkConvergence()
		if divergent.Peek() == nil || len(others[0].GetStatus().Digests.DifferingPeers) > 0 {
			t.Fatalf("%s has not recovered: %v", divergent.name, g.world.GetFailure(divergent.name))
		}
	})
}

func TestLaggingReplicasCauseNoDispute(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g, replicas := newIdleGroup(t, seed, 5)
		stopLoad := g.startLoad(20 * time.Millisecond)
		for _, lagging := range replicas[:2] {
			g.world.Crash(lagging.name)
			g.world.RunFor(3 * time.Second)
		}
		g.start(replicas[:2]...)
		g.world.RunFor(3 * time.Second)
		stopLoad()
		g.checkConvergence()
		for _, replica := range replicas {
			if replica.digests.GetLastDisputedHeight() != 0 {
				t.Fatalf("%s has a dispute at height %d", replica.name, replica.digests.GetLastDisputedHeight())
			}
		}
	})
}
