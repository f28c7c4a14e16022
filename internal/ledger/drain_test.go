package ledger

import (
	"slices"
	"testing"
	"time"
)

// startDrainableGroup returns a loaded group whose replicas are drained while they are in *drained.
func startDrainableGroup(t *testing.T, seed uint64, drained *[]*testReplica) (g *testGroup, leader *testReplica) {
	g, leader, _ = newLoadedGroup(t, seed, useOwnHosts)
	for _, replica := range g.replicas {
		replica.config.IsDrained = func() bool { return slices.Contains(*drained, replica) }
	}
	return g, leader
}

func TestDrainedMembersLoseTheLeadershipAndDoNotGetItBack(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		var drained []*testReplica
		g, leader := startDrainableGroup(t, seed, &drained)
		next := g.replicas[(leader.group.Self.Index+1)%len(g.replicas)]
		drained = []*testReplica{leader, next}
		g.waitUntil("a leader that is not drained", 2*time.Second, func() bool {
			return g.findLeader() != nil && !slices.Contains(drained, g.findLeader())
		})
		// Only the drained machines have idle CPU.
		g.world.RunFor(time.Minute) // The balancer regains a move.
		g.setLoad(saturatedLoad, g.getOthers(drained...)...)
		term := g.findLeader().node.GetTerm()
		if g.world.RunFor(time.Minute); g.findLeader().node.GetTerm() != term {
			t.Fatalf("%s leads term %d, expected no change from term %d", g.findLeader().name, g.findLeader().node.GetTerm(), term)
		}
		saturated := g.findLeader()
		drained = nil
		g.waitForSuccessor(saturated, 20*time.Second)
	})
}

func TestDrainedMemberLeavesAnElectionToTheOthers(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		var drained []*testReplica
		g, leader := startDrainableGroup(t, seed, &drained)
		drained = g.getOthers(leader)[:1]
		g.world.Crash(leader.name)
		if successor := g.waitForSuccessor(leader, 3*time.Second); successor == drained[0] {
			t.Errorf("%s is drained, and has won the election", successor.name)
		}
	})
}
