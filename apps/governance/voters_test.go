package governance_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/governance"
	"github.com/fallowmere/hopgate/apptest"
)

func TestVersion2CountsOnlyConfiguredVoters(t *testing.T) {
	f := newFixture(t, apptest.Options{Versions: map[string]uint32{governance.Name: 1}}, "hub")
	f.home.MustCall(governance.Name, newProposal(2, 1, "5"))
	f.vote("hub", "monitor", 1, true)
	f.StartUpgrade(governance.Name)
	if err := f.WaitForUpgrade(governance.Name); err != nil {
		t.Fatal(err)
	}
	f.home.MustCall(governance.Name, governance.Request{Method: "set_weight", Account: "bob"})
	vote := governance.Request{Method: "vote", Home: "hub", Proposal: 1, Support: new(true)}
	f.expectError(f.GetLedger("alpha").WithClient("monitor"), vote, "monitor is not a voter on alpha")
	f.expectError(f.home.WithClient("bob"), vote, "bob is not a voter on hub")
	f.expectError(f.home, vote, "admin is not a voter on hub")
	f.vote("alpha", "bob", 1, true)
	f.Settle()
	f.expectComplete("5")
}

func TestRefusedFanOutIsReportedToTheDecidingVoter(t *testing.T) {
	f := newFixture(t, apptest.Options{}, "hub")
	request := newProposal(1, 2, "5")
	request.TimeoutMS = 2000
	f.home.MustCall(governance.Name, request)
	result := f.vote("hub", "alice", 1, true)
	if unsent := app.DecodeUnsent(result.Output); len(result.Sent) != 8 || unsent.Count != 2 ||
		!strings.HasPrefix(unsent.Reason, "rollup: deadline_too_short") {
		t.Fatalf("the vote sent %d messages and returned %s", len(result.Sent), result.Output)
	}
}

func TestDecidingVoteOfVersion2WaitsWhileNothingCanBeSent(t *testing.T) {
	f := newFixture(t, apptest.Options{Versions: map[string]uint32{governance.Name: 2}, Topology: `
ledgers:
  - {name: hub, replicas: 4, finality_delay_ms: 100, rate_limit: 1}
  - {name: alpha, replicas: 4, finality_delay_ms: 100}
links: [{between: [alpha, hub], protocol: light_client}]`}, "hub")
	f.home.MustCall(governance.Name, newProposal(1, 2, "last"))
	f.home.MustCall(governance.Name, newProposal(1, 20, "first"))
	f.vote("alpha", "alice", 2, true)
	id := f.vote("alpha", "alice", 1, true).Sent[0]
	f.AdvanceUntil("the vote is deferred", func() bool {
		return strings.Contains(f.GetStatus(id).DeferralReason, "rate_limited")
	})
	f.Settle()
	f.expectComplete("last")
}
