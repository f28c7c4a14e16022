package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/ledgerclient"
	"github.com/fallowmere/hopgate/internal/ledger/subscription"
	"github.com/fallowmere/hopgate/ir"
)

func TestAgentWaitsForASlowLargeReply(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 4, nil)
	agent, leader, searchCount := g.startAgent(), g.waitForLeader(), 0
	g.expectCode(g.query(agent, "absent"), ir.CodeUnknownMessage)
	agent.WatchLeader(func() { searchCount++ })
	g.world.PartitionOneWay(getNames(leader), []string{"agent"})
	g.repeat(100*time.Millisecond, func() { g.world.Post("agent", func() { agent.ReceivePartialFrame(leader.name) }) })
	var queryErr *ir.Error
	g.world.Post("agent", func() { agent.Query([]byte("absent"), func(_ []byte, err *ir.Error) { queryErr = err }) })
	if g.world.RunFor(20 * time.Second); queryErr != nil || searchCount > 0 {
		t.Fatalf("during a transfer, the query ended with %v and the agent made %d searches", queryErr, searchCount)
	}
	if g.world.RunFor(2 * time.Minute); queryErr == nil || queryErr.Code != ir.CodeUnavailable {
		t.Fatalf("a query without a reply ended with %v, expected %s", queryErr, ir.CodeUnavailable)
	}
}

func TestSlowLargeSubmissionKeepsTheSubscription(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 4, nil)
	agent, leader := g.startAgent(), g.waitForLeader()
	g.world.Post("agent", func() { agent.Subscribe(testTopic, func(ledgerclient.Publication) {}) })
	g.waitUntil("subscription", 5*time.Second, func() bool { return leader.subscribers.GetCount() == 1 })
	g.world.PartitionOneWay([]string{"agent"}, getNames(append(g.getOthers(leader), leader)...))
	g.repeat(100*time.Millisecond, func() { g.world.Post(leader.name, func() { leader.ReceivePartialFrame("agent") }) })
	if g.world.RunFor(3 * subscription.Lease); leader.subscribers.GetCount() != 1 {
		t.Fatal("the leader dropped the subscription of an agent whose frame was arriving")
	}
}
