package ledger

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyCurrentFollowersThatDoNotSignAreSpare(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		listSpares := func(g *testGroup) []*testReplica {
			return slices.DeleteFunc(g.getOthers(), func(replica *testReplica) bool { return !replica.IsSpare() })
		}
		newSigningGroup := func(configure func(*Config)) (*testGroup, *testReplica) {
			g, leader, _ := newLoadedGroup(t, seed, configure)
			g.subscribe(g.startAgent())
			g.world.RunFor(2 * time.Second)
			return g, leader
		}
		if g, _ := newSigningGroup(nil); len(listSpares(g)) > 0 {
			t.Errorf("%v are spare on the leader's host", getNames(listSpares(g)...))
		}
		g, leader := newSigningGroup(useOwnHosts)
		spares := listSpares(g)
		if expectedCount := len(g.replicas) - leader.group.Majority; len(spares) != expectedCount || leader.IsSpare() {
			t.Fatalf("%v are spare, expected %d followers of %s", getNames(spares...), expectedCount, leader.name)
		}
		g.world.Post(spares[0].name, func() { spares[0].PauseBetweenEntries(func() {}) })
		if g.world.RunFor(maxSpareLag + time.Second); spares[0].IsSpare() {
			t.Errorf("%s is spare with an apply lag of %s", spares[0].name, spares[0].getApplyLag())
		}
	})
}
