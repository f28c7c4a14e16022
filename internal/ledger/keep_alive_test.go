package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
)

func TestAgentThatWaitsForNothingGetsNoKeepAliveAndFindsTheNextLeader(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 5, nil)
		agent := g.startAgent()
		g.subscribeToTopic(agent, statemachine.FirstDeferredTopic)
		g.commitNext()
		g.world.RunFor(2 * time.Second)
		frameCount := 0
		g.world.Filter = func(_, to string, _ []byte) bool {
			if to == "agent" {
				frameCount++
			}
			return true
		}
		if g.world.RunFor(20 * time.Second); frameCount == 0 || frameCount > 5 {
			t.Errorf("the agent got %d frames in 20 s, expected only the answers to up to 5 renewals", frameCount)
		}

		// The next leader's announcement is lost, so only the unanswered query reveals the failure.
		g.world.Filter = func(_, to string, _ []byte) bool { return to != "agent" }
		g.world.PowerOff(g.waitForLeader().name)
		g.commitNext()
		g.world.Filter = nil
		g.expectCode(g.query(agent, g.confirmed[0]), "")
	})
}
