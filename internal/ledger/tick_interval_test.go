package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

func TestBlockRateFollowsTheLoadOfTheMembersMachines(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 6, func(config *Config) {
		config.BlockInterval, config.GetHost = 50, func(name string) string { return name }
	})
	g.waitForLeader()
	g.startLoad(10 * time.Millisecond)
	busy, calm := actor.Load{Cores: 2, Utilization: 0.82, RunQueueRatio: 3}, actor.Load{Cores: 2, Utilization: 0.3}
	for _, test := range []struct {
		leaderLoad        actor.Load
		busyFollowerCount int
		expectedCount     uint64
	}{{calm, 1, 200}, {calm, 2, 100}, {busy, 5, 50}, {calm, 1, 200}} {
		leader := g.findLeader()
		for index, follower := range g.getOthers(leader) {
			if g.world.SetLoad(follower.name, calm); index < test.busyFollowerCount {
				g.world.SetLoad(follower.name, busy)
			}
		}
		g.world.SetLoad(leader.name, test.leaderLoad)
		g.world.RunFor(20 * time.Second)
		previousCount := leader.counters.BlocksProposed
		g.world.RunFor(10 * time.Second)
		if count := leader.counters.BlocksProposed - previousCount; count+1 < test.expectedCount || count > test.expectedCount+1 {
			t.Errorf("with %+v, 10 s have %d blocks", test, count)
		}
	}
}
