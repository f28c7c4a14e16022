package ledger

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/group"
)

// dropEntries drops the appends with entries for follower, so that it can acknowledge only a repeated probe.
func (g *testGroup) dropEntries(follower *testReplica) {
	g.world.Filter = func(_, to string, frame []byte) bool {
		return to != follower.name || len(decodeRaftFrame(frame).GetEntries()) == 0
	}
}

// The follower's log ends at the leader's base, and its machine stops after the leader's first probe.
func TestFollowerThatStopsAtTheLeadersBaseCatchesUp(t *testing.T) {
	t.Parallel()
	g := newWitnessedGroup(t, 1, 4)
	g.config.LogSlackBytes = 1 << 30
	g.start(g.replicas...)
	g.checkConvergence()
	g.closeReplicas(g.replicas...)
	follower := g.replicas[3]
	lagging := follower.disk.Clone()
	g.start(g.replicas...)
	g.checkConvergence()
	g.closeReplicas(g.replicas...)
	for _, replica := range g.replicas {
		compactDisk(replica.disk, lagging.Log().GetLastIndex())
	}
	follower.disk = lagging
	g.dropEntries(follower)
	g.start(g.replicas...)
	g.world.RunFor(3 * time.Second)
	g.witness.isStopped = true
	g.world.RunFor(time.Second)
	g.witness.isStopped, g.world.Filter = false, nil
	g.checkConvergence()
}

// The follower accepts its leader without a comparison of the logs, so it finds the conflict after it has acknowledged.
func TestDiskThatIsSetAsideAfterAnAcknowledgementCatchesUp(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 4, nil)
	backup := g.backUpRunningDisks()
	for range 3 {
		g.checkConvergence()
	}
	returning := g.replicas[3]
	intact := returning.disk
	g.rollBack(backup, g.replicas...)
	g.start(g.replicas...)
	g.world.Filter = func(from, _ string, frame []byte) bool {
		return from == g.replicas[0].name || !isRaftFrame(frame, pb.MsgPreVote)
	}
	g.checkConvergence()
	returning.disk = intact
	g.dropEntries(returning)
	g.start(returning)
	g.waitUntil("end of the poll", 10*time.Second, func() bool { return returning.node.IsJoined() })
	leader := g.findLeader()
	returning.matcher.AcceptLeader(group.LeaderIdentity{Term: leader.node.GetTerm(), Incarnation: leader.group.Self.Incarnation})
	g.waitUntil("acknowledgement", 10*time.Second, func() bool {
		match, _ := leader.node.GetMatch(returning.group.Self)
		return returning.node.IsJoined() && match > 0
	})
	g.world.Filter = nil
	g.checkConvergence()
	if _, count := intact.CountSetAside(); count != 1 {
		t.Fatalf("the disk has %d abandoned generations, expected 1", count)
	}
}
