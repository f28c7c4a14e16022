package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
)

// The holder of one replica's TLS key votes under its name, with a log that lacks a block which it has acknowledged.
func TestKnownIssueStolenReplicaKeyLosesAFinalBlock(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 5, nil)
	g.checkConvergence()
	leader := g.waitForLeader()
	followers := g.getOthers(leader)
	stolen, lagging := followers[0], followers[2:]
	earlierDisk := stolen.disk.Clone()
	g.world.Partition(getNames(lagging...), getNames(g.getOthers(lagging...)...))
	g.expectCode(g.submit(leader, "final"), "")
	final := leader.applied.Position
	g.world.PowerOff(leader.name)
	g.world.PowerOff(followers[1].name)
	g.world.Heal()
	stolen.disk = earlierDisk
	g.start(stolen)
	g.world.Post(stolen.name, func() { stolen.env.RunEvent(func() { stolen.startRaft(stolen.node.GetTerm(), 0) }) })
	isLost := g.world.RunUntil(func() bool {
		return slices.ContainsFunc(followers, func(replica *testReplica) bool {
			return replica != followers[1] && replica.node.IsLeader() && !replica.log.Contains(final)
		})
	}, time.Minute)
	knownissue.Expect(t, isLost, "one member's false vote elects a leader without a final block")
}
