package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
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

func TestAgentSubscribesAgainWhenTheReplicaThatItAskedAnnouncesItsLeadership(t *testing.T) {
	g := newTestGroup(t, 1, 5, nil)
	agent := g.startAgent()
	var target string
	subscriptionCount := 0
	g.world.Filter = func(from, to string, frame []byte) bool {
		if from == "agent" && clientwire.Kind(frame[0]) == clientwire.KindSubscribe {
			target, subscriptionCount = to, subscriptionCount+1
		}
		return from != "agent" // A replica that does not lead yet keeps no subscription either.
	}
	g.subscribe(agent)
	g.world.RunFor(time.Millisecond)
	announcement := clientwire.Status{Term: 2, Leader: uint64(slices.Index(g.config.Replicas, target)) + 1}
	g.world.Post("agent", func() { agent.Receive(target, announcement.Encode()) })
	if g.world.RunFor(time.Millisecond); subscriptionCount != 2 {
		t.Errorf("the agent has sent %d subscriptions, expected one before and one after the announcement", subscriptionCount)
	}
}
