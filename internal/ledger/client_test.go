package ledger

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/ledger/ledgerclient"
	"github.com/fallowmere/hopgate/internal/ledger/subscription"
	"github.com/fallowmere/hopgate/ir"
)

// query returns the height of the block that has transaction.
func (g *testGroup) query(agent *testAgent, transaction string) *outcome {
	result := &outcome{}
	g.world.Post(agent.env.Name(), func() {
		agent.Query([]byte(transaction), func(response []byte, err *ir.Error) {
			g.finishOutcome(result, err)
			result.height, _ = strconv.ParseUint(string(response), 10, 64)
		})
	})
	return result
}

func TestClientRequests(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 5, nil)
		agent := g.startAgent()
		var refused, certified outcome
		// The requests wait in the client until the first leader is elected.
		g.world.Post("agent", func() {
			for index := range 3 {
				agent.Submit(fmt.Append(nil, "ordered ", index), func(err *ir.Error) { t.Fatalf("refused: %v", err) })
			}
			agent.Submit([]byte("refuse"), func(err *ir.Error) { g.finishOutcome(&refused, err) })
		})
		g.expectCode(&refused, ir.CodePaused)
		g.expectCode(g.query(agent, "ordered 0"), ir.CodeUnknownMessage)
		g.world.RunFor(time.Second)

		// A query that is in flight when the leader dies is repeated at the next one.
		g.world.PowerOff(g.waitForLeader().name)
		for index, expectedHeight := range []uint64{1, 2, 2} {
			result := g.query(agent, fmt.Sprint("ordered ", index))
			if g.expectCode(result, ""); result.height != expectedHeight {
				t.Fatalf("transaction %d is in block %d, expected %d", index, result.height, expectedHeight)
			}
		}
		g.world.Post("agent", func() {
			agent.Certify(encodeStatement(2), func(certificate ir.Quorum, err *ir.Error) {
				g.finishOutcome(&certified, err)
				g.checkCertificate(encodeStatement(2), certificate)
			})
		})
		g.expectCode(&certified, "")
	})
}

func TestClientTimesOutAndBecomesSilent(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 4, nil)
	agent, publicationCount := g.startAgent(), 0
	var cancel func()
	g.world.Post("agent", func() { cancel = agent.Subscribe(testTopic, func(ledgerclient.Publication) { publicationCount++ }) })
	g.commitNext()
	g.world.RunFor(20 * time.Second)
	g.commitNext()
	g.world.RunFor(time.Second)
	g.world.Post("agent", func() { cancel() })
	g.commitNext()
	g.world.RunFor(2 * subscription.Lease)
	frames := g.countFrames()
	g.world.RunFor(5 * time.Second)
	if publicationCount != 2 || frames[byte(clientwire.KindSubscribe)]+frames[byte(clientwire.KindStatus)] != 0 {
		t.Fatalf("%d publications, expected 2; frames by kind are %v", publicationCount, frames)
	}

	for _, replica := range g.replicas {
		g.world.Crash(replica.name)
	}
	g.world.RunFor(time.Second)
	var unsent, tooLarge outcome
	g.world.Post("agent", func() {
		agent.Submit([]byte("unsent"), func(err *ir.Error) { g.finishOutcome(&unsent, err) })
		agent.Submit(make([]byte, actor.MaxFrameSize), func(err *ir.Error) { g.finishOutcome(&tooLarge, err) })
	})
	g.expectCode(&tooLarge, ir.CodeTooLarge)
	g.expectCode(g.query(agent, "unsent"), ir.CodeUnavailable)
	g.expectCode(&unsent, ir.CodeUnavailable)

	afterClose := g.query(agent, "unsent")
	g.world.Post("agent", agent.Close)
	g.world.RunFor(time.Second)
	eventCount := g.world.GetEventCount()
	if g.world.RunFor(time.Minute); afterClose.isDone || g.world.GetEventCount() != eventCount {
		t.Fatal("a closed client is still active")
	}
}

func TestOccasionalRequestsDoNotRestartASearchThatHasBackedOff(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 4, nil)
	agent := g.startAgent()
	for _, replica := range g.replicas {
		g.world.Crash(replica.name)
	}
	var frames map[byte]int
	for range 8 {
		frames = g.countFrames()
		g.expectCode(g.query(agent, "unsent"), ir.CodeUnavailable)
		g.world.RunFor(time.Second)
	}
	// A request lasts 3 s, and the longest interval of a search is 400 ms.
	if count := frames[byte(clientwire.KindSubscribe)]; count == 0 || count > 9 {
		t.Errorf("the last request asked %d times for the leader, expected 1 to 9", count)
	}
}
