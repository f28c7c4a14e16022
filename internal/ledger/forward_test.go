package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/subscription"
	"github.com/fallowmere/hopgate/ir"
)

func TestAgentReachesLeaderThroughFollower(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		agent := g.startAgent()
		heights := g.subscribe(agent)
		g.commitNext()
		leader := g.waitForLeader()
		checkRoute := func(transaction string, expectedAgents ...string) {
			t.Helper()
			var refused outcome
			g.world.Post("agent", func() {
				agent.Submit([]byte(transaction), nil)
				agent.Submit([]byte("refuse"), func(err *ir.Error) { g.finishOutcome(&refused, err) })
			})
			g.expectCode(&refused, ir.CodePaused)
			g.world.RunFor(time.Second)
			result := g.query(agent, transaction)
			g.expectCode(result, "")
			agents := leader.GetStatus().ForwardedAgents
			if !slices.Contains(*heights, result.height) || !slices.Equal(agents, expectedAgents) ||
				g.findLeader() != leader {
				t.Fatalf("%s: block %d, publications %v, forwarded agents %q",
					transaction, result.height, *heights, agents)
			}
		}
		if seed%3 != 0 {
			g.world.Block("agent", leader.name)
		}
		if seed%3 != 1 {
			g.world.Block(leader.name, "agent")
		}
		g.world.RunFor(subscription.Lease + 3*time.Second)
		checkRoute("after the partition", "agent")
		g.world.RunFor(20 * time.Second)
		checkRoute("after the release of idle connections", "agent")
		g.world.PowerOff(leader.subscribers.ListRoutes()[0].Proxy.Name)
		g.world.RunFor(3 * time.Second)
		checkRoute("after the loss of the proxy", "agent")
		g.world.Heal()
		g.world.RunFor(3 * time.Second)
		checkRoute("after the repair")
	})
}
