package ledger

import (
	"testing"
	"time"
)

func TestMemberThatLagsInApplyingDoesNotSucceedLeader(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4, nil)
		leader := g.waitForLeader()
		lagging := g.getOthers(leader)[seed%3]
		g.commitNext()
		// The replica acknowledges entries, but starts no further Prepare.
		lagging.pipeline.preparingCount += maxPreparingCount
		stopLoad := g.startLoad(20 * time.Millisecond)
		g.world.RunFor(10 * time.Second)
		stopLoad()
		g.world.RunFor(time.Second)
		if seed%2 == 0 {
			g.world.Post(leader.name, leader.Close)
			g.world.RunFor(time.Millisecond)
		}
		g.world.Crash(leader.name)
		g.world.RunFor(2 * time.Second)
		g.commitNext()
	})
}
