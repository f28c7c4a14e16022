package governance_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/governance"
	"github.com/fallowmere/hopgate/apptest"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
)

// fixture is a network whose proposals are made on the ledger homeName.
type fixture struct {
	*apptest.Network
	t        *testing.T
	home     apptest.Ledger
	homeName string
}

func newFixture(t *testing.T, options apptest.Options, homeName string) fixture {
	t.Parallel()
	options.Clients = []string{"alice", "bob", "monitor"}
	network := apptest.New(t, options, governance.Application{})
	for _, name := range network.ListLedgers() {
		for _, voter := range options.Clients[:2] {
			request := governance.Request{Method: "set_weight", Account: voter, Weight: 1}
			network.GetLedger(name).MustCall(governance.Name, request)
		}
	}
	return fixture{network, t, network.GetLedger(homeName), homeName}
}

// newProposal sets the parameter "fee" actionCount times, last to value.
func newProposal(threshold uint64, actionCount int, value string) governance.Request {
	request := governance.Request{Method: "propose", Threshold: threshold}
	for index := range actionCount - 1 {
		request.Actions = append(request.Actions, governance.Action{Key: "fee", Value: fmt.Sprint("step ", index)})
	}
	request.Actions = append(request.Actions, governance.Action{Key: "fee", Value: value})
	return request
}

func (f fixture) vote(ledger, voter string, proposal uint64, support bool) apptest.Result {
	f.t.Helper()
	return f.GetLedger(ledger).WithClient(voter).MustCall(governance.Name, governance.Request{Method: "vote", Home: f.homeName, Proposal: proposal, Support: &support})
}

func (f fixture) getReport(proposal uint64) governance.Report {
	return apptest.QueryJSON[governance.Report](f.home, governance.Name, governance.Request{Method: "proposal", Proposal: proposal})
}

// countExecuted requires that a ledger has executed a prefix of a proposal's actions, each once and in order.
func (f fixture) countExecuted(ledger string, proposal uint64) int {
	f.t.Helper()
	indices := apptest.QueryJSON[[]int](f.GetLedger(ledger), governance.Name, governance.Request{Method: "executed", Home: f.homeName, Proposal: proposal})
	for position, index := range indices {
		if position != index {
			f.t.Fatalf("%s executed the actions %v", ledger, indices)
		}
	}
	return len(indices)
}

// expectComplete requires that every ledger has executed all of proposal 1, and has the value fee.
func (f fixture) expectComplete(fee string) {
	f.t.Helper()
	report := f.getReport(1)
	if report.CompleteCount != len(f.ListLedgers())-1 || slices.ContainsFunc(report.FanOut, func(p governance.Progress) bool { return p.Pending != 0 || p.Failure != "" }) {
		f.t.Fatalf("the fan-out is incomplete: %+v", report)
	}
	for _, name := range f.ListLedgers() {
		parameter := apptest.QueryJSON[governance.Execution](f.GetLedger(name), governance.Name, governance.Request{Method: "parameter", Home: f.homeName, Key: "fee"})
		if count := f.countExecuted(name, 1); count != len(report.Actions) || parameter.Value != fee {
			f.t.Fatalf("%s executed %d of %d actions, and its fee is %q, expected %q", name, count, len(report.Actions), parameter.Value, fee)
		}
	}
}

func (f fixture) expectError(ledger apptest.Ledger, input any, expected string) {
	f.t.Helper()
	if _, err := ledger.Call(governance.Name, input); err == nil || !strings.Contains(err.Error(), expected) {
		f.t.Errorf("%+v returned %v, expected an error with %q", input, err, expected)
	}
}

func TestVotesCountOncePerVoterAndLedger(t *testing.T) {
	f := newFixture(t, apptest.Options{}, "hub")
	f.home.MustCall(governance.Name, newProposal(7, 3, "5"))
	f.GetLedger("rollup").MustCall(governance.Name, governance.Request{Method: "set_weight", Account: "alice", Weight: 5})
	f.vote("rollup", "alice", 1, true)
	repeat := f.vote("rollup", "alice", 1, true).Sent[0]
	f.vote("alpha", "alice", 1, true)
	f.vote("hub", "bob", 1, false)
	f.Settle()
	if status := f.GetStatus(repeat); status.Verdict != ir.VerdictApplicationError || !strings.Contains(string(status.Result), "has voted") {
		t.Fatalf("the repeated vote has status %+v", status)
	}
	if report := f.getReport(1); report.Yes != 6 || report.No != 1 || report.State != governance.StateVoting || f.countExecuted("alpha", 1) != 0 {
		t.Fatalf("the report is %+v, expected 6 to 1 and no execution", report)
	}
	f.vote("gamma", "bob", 1, true)
	f.Settle()
	f.expectComplete("5")
}

func TestRejectedProposalsDoNotExecute(t *testing.T) {
	f := newFixture(t, apptest.Options{}, "hub")
	f.home.MustCall(governance.Name, newProposal(1, 1, "opposed"))
	f.home.MustCall(governance.Name, newProposal(1, 1, "late"))
	f.vote("alpha", "bob", 1, false)
	f.Advance(governance.DefaultVotingPeriod)
	for proposal := range uint64(2) {
		f.vote("beta", "alice", proposal+1, true)
		f.Settle()
		if report := f.getReport(proposal + 1); report.State != governance.StateRejected || report.Yes != 0 || f.countExecuted("beta", proposal+1) != 0 {
			t.Fatalf("the report is %+v, expected a rejection", report)
		}
	}
}

// The first proposal's timeout is below the floor of the path to rollup, so it arrives there after the second.
func TestResumedProposalDoesNotOverwriteLaterOne(t *testing.T) {
	f := newFixture(t, apptest.Options{}, "hub")
	first := newProposal(1, 2, "old")
	first.TimeoutMS = 2000
	f.home.MustCall(governance.Name, first)
	f.home.MustCall(governance.Name, newProposal(1, 2, "new"))
	f.vote("hub", "alice", 1, true)
	f.vote("hub", "alice", 2, true)
	f.Settle()
	if report := f.getReport(1); report.CompleteCount != 4 || !strings.Contains(report.FanOut[3].Failure, "deadline_too_short") {
		t.Fatalf("the report is %+v, expected a refusal for rollup only", report)
	}
	resume := governance.Request{Method: "resume", Proposal: 1, TimeoutMS: 60_000}
	f.home.MustCall(governance.Name, resume)
	f.Settle()
	f.expectComplete("new")
	f.expectError(f.home, resume, "no ledger's fan-out has stopped")
}

func TestResumeContinuesAfterCancelledAction(t *testing.T) {
	f := newFixture(t, apptest.Options{}, "hub")
	f.home.MustCall(governance.Name, newProposal(1, 4, "5"))
	f.CutLink("hub", "beta")
	for _, id := range f.vote("hub", "alice", 1, true).Sent {
		if id.Destination == "beta" && id.Sequence == 3 {
			if err := f.home.Cancel(id); err != nil {
				t.Fatal(err)
			}
		}
	}
	f.Settle()
	if progress := f.getReport(1).FanOut[1]; progress != (governance.Progress{Ledger: "beta", Executed: 2, Failure: "action 3: cancelled", Stop: governance.StopPermanent, Round: 1}) {
		t.Fatalf("the progress is %+v, expected a stop after 2 actions", progress)
	}
	f.RestoreAll()
	f.home.MustCall(governance.Name, governance.Request{Method: "resume", Proposal: 1})
	f.Settle()
	f.expectComplete("5")
}

func TestBadRequests(t *testing.T) {
	f := newFixture(t, apptest.Options{}, "hub")
	f.expectError(f.home.WithClient("alice"), newProposal(1, 1, "5"), "only an administrator")
	f.expectError(f.home, newProposal(1, governance.MaxActions+1, "5"), "1 to 32 actions")
	f.expectError(f.home, newProposal(0, 1, "5"), "threshold above 0")
	f.expectError(f.home, newProposal(1, 1, strings.Repeat("5", governance.MaxTextSize)), "at most 1024 bytes")
	f.home.MustCall(governance.Name,
		governance.Request{Method: "set_weight", Account: apptest.Administrator, Weight: 1})
	for input, expected := range map[string]string{
		`{"method":"vote","proposal":1}`:                                 "needs support",
		`{"method":"vote","home":"beta","support":true}`:                 "needs a proposal",
		`{"method":"vote","proposal":1,"support":true}`:                  "hub has no proposal 1",
		`{"method":"vote","home":"nowhere","proposal":1,"support":true}`: "unknown_ledger",
		`{"method":"resume","home":"beta","proposal":1}`:                 "only on the home ledger",
		`{"method":"propose","timeout_ms":4000000000}`:                   "timeout_ms is 4000000000",
		`{"method":"set_weight","weight":1}`:                             "needs an account",
		`{"method":"veto"}`:                                              `method "veto"`,
	} {
		f.expectError(f.home, input, expected)
	}
	f.home.MustCall(governance.Name, newProposal(1, 1, "5"))
	if response, err := f.home.Query(governance.Name, `{"method":"proposal","home":"beta","proposal":1}`); err == nil {
		t.Fatalf("hub answered %s for a proposal of beta", response)
	}
}

const referenceActionCount = 5

func TestFanOutReachesAllReferenceLedgers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	f := newFixture(t, apptest.Options{Preset: "fallowmere"}, "hub-a")
	f.home.MustCall(governance.Name, newProposal(60, referenceActionCount, "5"))
	for _, name := range f.ListLedgers() {
		f.vote(name, "alice", 1, true)
	}
	f.Settle()
	if report := f.getReport(1); report.Yes != 60 || len(report.FanOut) != 59 {
		t.Fatalf("the report is %+v, expected 60 votes and 59 other ledgers", report)
	}
	f.expectComplete("5")
}

func TestFanOutResumesAfterRandomFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed, homeName := range []string{"hub-a", "core-05"} {
		t.Run(homeName, func(t *testing.T) {
			const timeout = 45 * time.Minute
			f := newFixture(t, apptest.Options{Preset: "fallowmere", Seed: uint64(seed)}, homeName)
			request := newProposal(1, referenceActionCount, "5")
			request.TimeoutMS = uint32(timeout.Milliseconds())
			f.home.MustCall(governance.Name, request)
			for range 60 {
				t.Log(f.InjectRandomFault())
			}
			f.home.Start()
			f.vote(homeName, "alice", 1, true)
			f.Advance(timeout + time.Minute)
			f.RestoreAll()
			f.Settle()

			report := f.getReport(1)
			if t.Logf("%d ledgers are complete", report.CompleteCount); report.CompleteCount == 59 {
				t.Fatal("the faults stopped no ledger's fan-out")
			}
			for _, progress := range report.FanOut {
				if count := f.countExecuted(progress.Ledger, 1); count != progress.Executed || (count < referenceActionCount) != (progress.Failure != "") {
					t.Fatalf("%s executed %d actions, but its progress is %+v", progress.Ledger, count, progress)
				}
			}
			f.home.MustCall(governance.Name, governance.Request{Method: "resume", Proposal: 1})
			for range 20 {
				t.Log(f.InjectRandomFault())
			}
			f.Advance(time.Minute)
			f.RestoreAll()
			f.Settle()
			f.expectComplete("5")
		})
	}
}
