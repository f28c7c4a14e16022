package ledger

import (
	"bytes"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
)

func TestKnownIssueRestoreDropsTheBlockOfALeaderThatFailedAtItsStart(t *testing.T) {
	t.Parallel()
	hasOccurred := false
	for seed := uint64(1); seed <= 12 && !hasOccurred; seed++ {
		g := newWitnessedGroup(t, seed, 5)
		g.restoreAfterBriefService(time.Second + time.Duration(seed)*70*time.Millisecond)
		_, err := g.findLeader().Peek().Query([]byte("confirmed"))
		hasOccurred = err != nil
	}
	knownissue.Expect(t, hasOccurred, "the restore of a waiting ledger drops a block that its previous leader confirmed")
}

// restoreAfterBriefService lets a leader confirm one transaction after it has waited for waitDuration. The followers
// get that block, and learn nothing more from that leader. Its successor is then restored.
func (g *testGroup) restoreAfterBriefService(waitDuration time.Duration) {
	g.checkConvergence()
	g.witness.hasConflict = true
	g.start(g.replicas...)
	leader := g.waitForLeader()
	g.world.RunFor(waitDuration)
	hasBlock := map[string]bool{}
	g.world.Filter = func(from, to string, frame []byte) bool {
		isDelivered := from != leader.name || !hasBlock[to]
		hasBlock[to] = hasBlock[to] || bytes.Contains(frame, []byte("confirmed"))
		return isDelivered
	}
	g.witness.hasConflict = false
	g.waitUntil("service", time.Second, leader.isLeading)
	g.expectCode(g.submit(leader, "confirmed"), "")
	g.witness.hasConflict = true
	g.world.PowerOff(leader.name)
	g.world.Filter = nil
	g.waitUntil("successor", time.Minute, func() bool { return g.findLeader() != nil && g.findLeader() != leader })
	g.world.RunFor(time.Second)
	g.start(leader)
	g.world.RunFor(time.Second)
	g.witness.hasRestore = true
	g.waitUntil("service", time.Minute, func() bool { return g.findLeader() != nil && g.findLeader().isLeading() })
	g.commitNext()
}
