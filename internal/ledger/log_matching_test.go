package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/storage"
)

// reuseTerm rolls the group back, and lets it append fences in the term of the lost blocks. It returns a follower, that
// follower's disk with the lost blocks, and a function that returns those blocks to the group's record.
func (g *testGroup) reuseTerm() (returning *testReplica, intact *storage.MemoryDisk, restoreRecord func()) {
	backup := g.backUp()
	for range 12 {
		g.checkConvergence()
	}
	lostTerm, blocks, confirmed := g.waitForLeader().hardState.Term, slices.Clone(g.blocks), slices.Clone(g.confirmed)
	g.closeReplicas(g.replicas...)
	disks := map[*testReplica]*storage.MemoryDisk{}
	for _, replica := range g.replicas {
		disks[replica] = replica.disk
	}
	g.rollBack(backup, g.replicas...)
	g.start(g.replicas...)
	leader := g.waitForLeader()
	if leader.hardState.Term != lostTerm {
		g.t.Fatalf("the rolled-back group has term %d, expected %d", leader.hardState.Term, lostTerm)
	}
	for range 4 {
		g.world.Post(leader.name, func() { leader.runEvent(func() { leader.proposeEntries(newRaftEntry(0, 0, nil)) }) })
	}
	g.waitUntil("committed fences", time.Second, func() bool {
		return leader.hardState.Commit >= leader.proof.termStartIndex+4 &&
			!slices.ContainsFunc(g.replicas, func(r *testReplica) bool { return r.log.last != leader.log.last })
	})
	returning = g.getOthers(leader)[0]
	return returning, disks[returning], func() { g.blocks, g.confirmed = blocks, confirmed }
}

// With an even seed, the answers to the log queries are lost for 3 s.
func TestReturnedLeaderDoesNotExtendOtherEntriesOfItsTerm(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed/2%4), nil)
		returning, intact, restoreRecord := g.reuseTerm()
		g.closeReplicas(g.replicas...)
		restoreRecord()
		returning.disk = intact
		lossEnd := g.world.Elapsed() + 3*time.Second
		g.world.Filter = func(_, _ string, frame []byte) bool {
			return seed%2 == 1 || frame[0] != frameLogAnswer || g.world.Elapsed() > lossEnd
		}
		g.start(g.replicas...)
		g.checkConvergence()
		for _, replica := range g.getOthers(returning) {
			if _, count := replica.disk.CountSetAside(); count != 1 {
				t.Fatalf("%s has %d abandoned generations, expected 1", replica.name, count)
			}
		}
	})
}

func TestReturnedFollowerWithOtherEntriesOfTheLeadersTermIsSetAside(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		returning, intact, _ := g.reuseTerm()
		returning.disk = intact
		g.start(returning)
		g.checkConvergence()
		if _, count := intact.CountSetAside(); count != 1 {
			t.Fatalf("the disk has %d abandoned generations, expected 1", count)
		}
	})
}
