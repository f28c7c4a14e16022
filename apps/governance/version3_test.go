package governance_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/governance"
	"github.com/fallowmere/hopgate/apptest"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
)

func TestKeysThatTheMethodWouldIgnoreAreRefused(t *testing.T) {
	f := newFixture(t, apptest.Options{}, "hub")
	f.home.MustCall(governance.Name, newProposal(1, 1, "5"))
	for input, expected := range map[string]string{
		`{"method":"vote","proposal":1,"support":false,"SUPPORT":true}`:              "case-sensitive",
		`{"method":"vote","proposal":1,"support":true,"weight":9}`:                   `no key "weight"`,
		`{"method":"set_weight","account":"alice"}`:                                  `needs the key "weight"`,
		`{"method":"propose","threshold":1,"actions":[{"key":"fee","key":"limit"}]}`: `duplicate key "key"`,
		`{"method":"set_weight","account":"\ud800","weight":1}`:                      "surrogate",
		`{"method":"propose","threshold":1,"actions":[{"key":"fee"}]}`:               `needs the key "value"`,
	} {
		f.expectError(f.home, input, expected)
	}
}

func TestDecidingVoteCountsOnArrivalAlthoughNothingCanBeSent(t *testing.T) {
	f := newFixture(t, apptest.Options{Topology: `
ledgers:
  - {name: hub, replicas: 4, finality_delay_ms: 100, rate_limit: 1}
  - {name: alpha, replicas: 4, finality_delay_ms: 100}
links: [{between: [alpha, hub], protocol: light_client}]`}, "hub")
	f.home.MustCall(governance.Name, newProposal(1, 20, "first"))
	f.home.MustCall(governance.Name, newProposal(1, 2, "second"))
	brief := newProposal(1, 2, "last")
	brief.VotingPeriodMS = 5000
	f.home.MustCall(governance.Name, brief)
	for proposal := range uint64(3) { // The first fan-out takes the rate limit of 20 s.
		f.vote("alpha", "alice", proposal+1, true)
	}
	f.vote("alpha", "bob", 2, false)
	f.Settle()
	for proposal := range uint64(3) {
		if report := f.getReport(proposal + 1); report.State != governance.StatePassed || report.CompleteCount != 1 {
			t.Errorf("the report is %+v, expected a passed proposal that alpha has executed", report)
		}
	}
}

func TestVoteTakesATimeoutForASlowPath(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const day = 24 * time.Hour
	f := newFixture(t, apptest.Options{Topology: `
ledgers: [{name: hub, replicas: 4, finality_delay_ms: 100}, {name: alpha, replicas: 4, finality_delay_ms: 100}]
links: [{between: [alpha, hub], protocol: optimistic, challenge_window_ms: 90000000}]`}, "hub")
	f.home.MustCall(governance.Name, newProposal(2, 1, "5"))
	f.GetLedger("alpha").WithClient("alice").MustCall(governance.Name, governance.Request{
		Method: "vote", Home: "hub", Proposal: 1, Support: new(true), TimeoutMS: uint32((7 * day).Milliseconds()),
	})
	f.Advance(2 * day)
	if report := f.getReport(1); report.Yes != 1 {
		t.Fatalf("the report is %+v, expected one vote", report)
	}
}

func TestExpiredProposalIsRejectedOnAnIdleLedger(t *testing.T) {
	f := newFixture(t, apptest.Options{}, "hub")
	for _, period := range []time.Duration{3 * time.Hour, time.Hour} {
		request := newProposal(1, 1, "5")
		request.VotingPeriodMS = uint32(period.Milliseconds())
		f.home.MustCall(governance.Name, request)
	}
	for _, expected := range []string{governance.StateVoting, governance.StateRejected} {
		f.Advance(2 * time.Hour)
		first, second := f.getReport(1).State, f.getReport(2).State
		if first != expected || second != governance.StateRejected {
			t.Errorf("the proposals are %s and %s, expected %s and rejected", first, second, expected)
		}
	}
}

func TestInputWithManyValuesIsRefusedBeforeItIsDecoded(t *testing.T) {
	f := newFixture(t, apptest.Options{}, "hub")
	f.expectError(f.home, `{"method":"propose","actions":[`+strings.Repeat("{},", 80_000)+`{}]}`, "JSON tokens")
	f.home.MustCall(governance.Name, newProposal(1, governance.MaxActions, "5"))
}

// disconnectedContext refuses every send with ir.CodeNoPath.
type disconnectedContext struct{ app.Context }

func (disconnectedContext) Send(app.Send) (app.MessageID, error) {
	return app.MessageID{}, ir.Errorf(ir.CodeNoPath, "no link leads to hub")
}

func TestResumeRequestWaitsForAPath(t *testing.T) {
	vote := app.Message{Payload: []byte(`{"vote":{"proposal":1}}`)}
	outcome := app.Outcome{Verdict: ir.VerdictExecuted, Result: []byte(`{"resumes":true}`)}
	if err := (governance.Application{}).OnOutcome(disconnectedContext{}, vote, outcome); !app.IsDeferral(err) {
		t.Fatalf("the callback returned %v, expected a deferral", err)
	}
}

func TestProposalsOfVersion2AreRejectedOnAnIdleLedgerAfterTheUpgrade(t *testing.T) {
	f := newFixture(t, apptest.Options{Versions: map[string]uint32{governance.Name: 2}}, "hub")
	periods := []time.Duration{time.Hour, 3 * time.Hour}
	for _, period := range periods {
		request := newProposal(1, 1, "5")
		request.VotingPeriodMS = uint32(period.Milliseconds())
		f.home.MustCall(governance.Name, request)
	}
	f.StartUpgrade(governance.Name)
	if err := f.WaitForUpgrade(governance.Name); err != nil {
		t.Fatal(err)
	}
	for index, period := range periods {
		number := uint64(index + 1)
		before := f.getReport(number).State
		f.Advance(2 * time.Hour)
		if after := f.getReport(number).State; before != governance.StateVoting || after != governance.StateRejected {
			t.Errorf("the proposal is %s before its period of %v ends and %s after it, expected voting and rejected", before, period, after)
		}
	}
}
