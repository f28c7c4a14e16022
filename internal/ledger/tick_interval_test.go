package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

func TestBlockRateFollowsTheLoadOfTheLeadersMachine(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 4, func(config *Config) { config.BlockInterval = 50 })
	leader := g.waitForLeader()
	g.startLoad(10 * time.Millisecond)
	for _, test := range []struct {
		load          actor.Load
		expectedCount uint64
	}{
		{actor.Load{Cores: 2, Utilization: 0.82, RunQueueRatio: 3}, 100},
		{actor.Load{Cores: 2, Utilization: 0.3, RunQueueRatio: 0.1}, 200},
	} {
		g.world.SetLoad(leader.name, test.load)
		g.world.RunFor(20 * time.Second)
		previousCount := leader.counters.BlocksProposed
		g.world.RunFor(10 * time.Second)
		if count := leader.counters.BlocksProposed - previousCount; count+1 < test.expectedCount || count > test.expectedCount+1 {
			t.Errorf("with the load %+v, 10 s have %d blocks, expected %d", test.load, count, test.expectedCount)
		}
	}
}
