package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
)

func TestKnownIssueElectionsKeepALeaderOnASlowDisk(t *testing.T) {
	t.Parallel()
	g, leader, _ := newLoadedGroup(t, 1, useOwnHosts)
	for range 3 {
		paused := leader
		g.world.Pause(paused.name)
		leader = g.waitForSuccessor(paused, 5*time.Second)
		g.world.Resume(paused.name)
		g.world.RunFor(2 * time.Second)
	}
	impairments["disk"](g, leader)
	hasMoved := g.world.RunUntil(func() bool { return !leader.node.IsLeader() }, 15*time.Second)
	knownissue.Expect(t, !hasMoved, "after three elections, a leader stays on a slow disk for 15 s")
}
