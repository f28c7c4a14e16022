package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
)

// queryChecker is an agent that asks every replica for the last confirmed transaction. It fails the test if
// one answers from a state without it.
type queryChecker struct {
	group       *testGroup
	answerCount int
}

func (*queryChecker) Start()            {}
func (*queryChecker) Disconnect(string) {}

func (c *queryChecker) Receive(from string, frame []byte) {
	if clientwire.Kind(frame[0]) != clientwire.KindReply {
		return
	}
	reply, err := clientwire.DecodeReply(frame)
	eventloop.CheckError(err)
	if reply.Err == nil {
		c.answerCount++
	} else if reply.Err.Code != ir.CodeUnavailable {
		c.group.t.Fatalf("%s answers from a stale state at %s: %v", from, c.group.world.Elapsed(), reply.Err)
	}
}

func (g *testGroup) startQueryChecker(interval time.Duration) *queryChecker {
	const name = "query checker"
	checker := &queryChecker{group: g}
	var checkerEnv actor.Environment
	g.world.Start(name, func(env actor.Environment) actor.Actor {
		checkerEnv = env
		return checker
	})
	sendQueries := func() {
		payload := []byte(g.confirmed[len(g.confirmed)-1])
		request := clientwire.Request{Kind: clientwire.KindQuery, Ledger: testLedger, Payload: payload}
		for _, replica := range g.replicas {
			checkerEnv.Send(replica.name, request.Encode())
		}
	}
	g.repeat(interval, func() {
		if len(g.confirmed) > 0 {
			g.world.Post(name, sendQueries)
		}
	})
	return checker
}

func TestDeposedLeaderAnswersNoQueryFromStaleState(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		g.commitNext()
		deposed := g.waitForLeader()
		g.world.Pause(deposed.name)
		g.world.Partition(getNames(deposed), getNames(g.getOthers(deposed)...))
		g.waitUntil("new leader", 3*time.Second, func() bool { return g.findLeader() != deposed })
		g.commitNext()
		g.world.Resume(deposed.name)
		checker := g.startQueryChecker(20 * time.Millisecond)
		if g.world.RunFor(3 * time.Second); checker.answerCount == 0 {
			t.Fatal("the new leader answered no query")
		}
	})
}

func TestRandomFaultsWithAgentQueries(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSeeds(t, *chaosSeedCount, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), func(config *Config) {
			useSmallLimits(config)
			config.FinalityDelay = []ir.Duration{0, 100, 400, 400, 3000}[seed%5]
		})
		checker := g.startQueryChecker(13 * time.Millisecond)
		if g.runRandomFaults(seed, true); checker.answerCount == 0 {
			t.Fatal("no query was answered")
		}
	})
}

func TestAgentQueriesNeedNoRaftRound(t *testing.T) {
	t.Parallel()
	for _, isLoaded := range []bool{false, true} {
		g := newTestGroup(t, 1, 5, nil)
		g.commitNext()
		if isLoaded {
			g.startLoad(20 * time.Millisecond)
		}
		checker := g.startQueryChecker(7 * time.Millisecond)
		g.world.RunFor(5 * time.Second)
		if roundCount := g.waitForLeader().node.GetReadRoundCount(); roundCount != 0 || checker.answerCount < 700 {
			t.Fatalf("%d answers took %d Raft rounds, expected at least 700 and 0", checker.answerCount, roundCount)
		}
	}
}

// Both clocks of the leader stop, as in a paused virtual machine, so it resumes with a lease that seems valid.
func TestSuspendedLeaderAnswersNoQueryFromStaleState(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		g.commitNext()
		agent := g.startAgent()
		g.world.SetClockOffset(agent.env.Name(), -time.Duration(seed/5)*time.Hour)
		queryLastConfirmed := func() *outcome {
			result := &outcome{}
			g.world.Post(agent.env.Name(), func() {
				agent.Query([]byte(g.confirmed[len(g.confirmed)-1]), func(_ []byte, err *ir.Error) {
					g.finishOutcome(result, err)
				})
			})
			return result
		}
		g.expectCode(queryLastConfirmed(), "")
		deposed, pausedAt := g.waitForLeader(), g.world.Elapsed()
		g.world.Pause(deposed.name)
		g.world.Partition([]string{deposed.name, agent.env.Name()}, getNames(g.getOthers(deposed)...))
		g.waitUntil("new leader", 3*time.Second, func() bool { return g.findLeader() != deposed })
		g.commitNext()
		g.setClocks(pausedAt-g.world.Elapsed(), deposed)
		g.resumeSuspended(deposed, pausedAt)
		g.expectCode(queryLastConfirmed(), ir.CodeUnavailable)
	})
}
