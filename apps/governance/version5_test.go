package governance_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/governance"
	"github.com/fallowmere/hopgate/apptest"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
)

// smallBacklogTopology has a hub whose backlog holds a few actions of newLargeProposal.
const smallBacklogTopology = `
ledgers:
  - {name: hub, replicas: 4, finality_delay_ms: 100, limits: {backlog_bytes: 8000}}
  - {name: alpha, replicas: 4, finality_delay_ms: 100}
  - {name: beta, replicas: 4, finality_delay_ms: 100}
links: [{between: [alpha, hub], protocol: light_client}, {between: [beta, hub], protocol: light_client}]`

func newLargeProposal(actionCount int, value string) governance.Request {
	request := newProposal(1, actionCount, "")
	for index := range request.Actions {
		request.Actions[index].Value = value
	}
	return request
}

func TestFanOutOfARemoteVoteContinuesUntilItIsComplete(t *testing.T) {
	f, value := newFixture(t, apptest.Options{Topology: smallBacklogTopology}, "hub"), strings.Repeat("5", 1000)
	f.home.MustCall(governance.Name, newLargeProposal(governance.MaxActions, value))
	f.vote("alpha", "alice", 1, true)
	f.Advance(10 * time.Minute)
	f.expectComplete(value)
}

// limitedContext refuses every send after the first two with ir.CodeBacklogFull.
type limitedContext struct {
	app.Context
	sendCount int
}

func (c *limitedContext) Send(send app.Send) (app.MessageID, error) {
	if c.sendCount++; c.sendCount > 2 {
		return app.MessageID{}, ir.Errorf(ir.CodeBacklogFull, "the backlog is full")
	}
	return c.Context.Send(send)
}

// limitedCalls gives each call a limitedContext, and defers the failure of the second action for an hour.
type limitedCalls struct{ governance.Application }

func (a limitedCalls) OnCall(ctx app.Context, call app.Call) ([]byte, error) {
	return a.Application.OnCall(&limitedContext{Context: ctx}, call)
}

func (a limitedCalls) OnOutcome(ctx app.Context, message app.Message, outcome app.Outcome) error {
	if message.ID.Sequence == 2 && !outcome.Verdict.IsExecuted() && ctx.Time().Before(message.Deadline.Add(time.Hour)) {
		return app.Deferf("the second action stays pending")
	}
	return a.Application.OnOutcome(ctx, message, outcome)
}

// startLimitedFanOut passes a proposal of four actions, two of which are pending behind a cut link.
func startLimitedFanOut(t *testing.T) fixture {
	t.Parallel()
	network := apptest.New(t, apptest.Options{Topology: `
ledgers: [{name: hub, replicas: 4}, {name: alpha, replicas: 4}]
links: [{between: [alpha, hub], protocol: light_client}]`}, limitedCalls{})
	f := fixture{network, t, network.GetLedger("hub"), "hub"}
	f.home.MustCall(governance.Name, governance.Request{Method: "set_weight", Account: apptest.Administrator, Weight: 1})
	f.home.MustCall(governance.Name, newProposal(1, 4, "5"))
	f.CutLink("hub", "alpha")
	f.vote("hub", apptest.Administrator, 1, true)
	return f
}

func TestResumeContinuesBehindPendingActions(t *testing.T) {
	f := startLimitedFanOut(t)
	f.home.MustCall(governance.Name, governance.Request{Method: "resume", Proposal: 1})
	f.RestoreAll()
	f.Settle()
	f.expectComplete("5")
}

func TestResumeSkipsNoActionBehindAFailedOne(t *testing.T) {
	f := startLimitedFanOut(t)
	f.AdvanceUntil("the first action has expired", func() bool { return f.getReport(1).FanOut[0].Pending == 1 })
	resume := governance.Request{Method: "resume", Proposal: 1}
	if result := f.home.MustCall(governance.Name, resume); len(result.Sent) != 0 || app.DecodeUnsent(result.Output).Count != 4 {
		t.Fatalf("resume sent %v and returned %s, expected a report of 4 unsent messages", result.Sent, result.Output)
	}
	f.RestoreAll()
	for range 2 {
		f.Settle()
		f.home.MustCall(governance.Name, resume)
	}
	f.Settle()
	f.expectComplete("5")
}

func TestVotingPeriodAboveTheLimitIsRefused(t *testing.T) {
	f, request := newFixture(t, apptest.Options{}, "hub"), newProposal(1, 1, "5")
	request.VotingPeriodMS = uint32((49 * 24 * time.Hour).Milliseconds())
	f.home.MustCall(governance.Name, request)
	request.VotingPeriodMS++
	f.expectError(f.home, request, "voting_period_ms is 4233600001")
	f.expectError(f.home, `{"method":"propose","threshold":1,"voting_period_ms":4294967297}`, "4294967297")
}

func TestFanOutAboveTheWorkOfOneHandlerCompletes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	ledgers, links := "ledgers:\n  - {name: hub, replicas: 4}\n", "links:\n"
	for index := range 70 {
		ledgers += fmt.Sprintf("  - {name: spoke-%d, replicas: 4}\n", index)
		links += fmt.Sprintf("  - {between: [hub, spoke-%d], protocol: light_client}\n", index)
	}
	f, value := newFixture(t, apptest.Options{Topology: ledgers + links}, "hub"), strings.Repeat("<", 1000)
	f.home.MustCall(governance.Name, newLargeProposal(governance.MaxActions, value))
	if unsent := app.DecodeUnsent(f.vote("hub", "alice", 1, true).Output); unsent.Count == 0 {
		t.Fatal("the vote reports no unsent message, expected those above the work limit")
	}
	f.Settle()
	f.home.MustCall(governance.Name, governance.Request{Method: "resume", Proposal: 1})
	f.Settle()
	f.expectComplete(value)
}
