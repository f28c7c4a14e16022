package gateway_test

import (
	"encoding/json"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// The other ledgers have the revision of a forced retirement, which hub has yet to fetch.
func TestKnownIssueLedgerSavesSendsUntilItLearnsOfItsRetirement(t *testing.T) {
	f := newFixture(t)
	changes := registry.Records{PhaseChange: &registry.PhaseChange{Ledger: hub, Phase: registry.PhaseRetired}}
	for _, profile := range f.Registry.GetOutbound(hub) {
		link := *profile.Link
		link.Removed = true
		changes.Links = append(changes.Links, link)
	}
	revision := f.SignRevision(changes).Encode()
	for _, ledger := range f.Ledgers {
		if ledger != f.hub {
			expectCode(t, ledger.Submit(revision, nil), "")
		}
	}
	f.Run(ir.Second)
	result := f.hub.Execute(newSend(alpha))[0]
	f.Run(ir.Second)
	expectCode(t, f.hub.Submit(revision, nil), "")
	f.Run(ir.Second)
	knownissue.Expect(t, result.Err == nil && f.hub.GetOverview(f.Now).Streams[0].NeedsResolution == 1,
		"a retired ledger saves a send, which then needs a resolution")
}

func TestKnownIssueLedgerRetiredUnderRulesVersion4TakesCalls(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	f.setPhaseOfHub(registry.PhaseRetired)
	knownissue.Expect(t, f.hub.Execute(&ir.Call{Application: "script", Input: []byte("set:key")})[0].Err == nil,
		"a call changes the state of a retired ledger, which cannot be restored")
}

// The loan is repaid, so the lender has no open loan that would stop its retirement.
func TestKnownIssueCancelledReleaseLeavesItsCollateralLocked(t *testing.T) {
	t.Parallel()
	parsed, err := topology.Parse([]byte(description))
	expectEqual(t, "the error of Parse", err, nil)
	applications := []app.Application{lending.Application{}}
	n := gatewaytest.NewFromConfig(t, gatewaytest.Config{Seed: 1, Topology: parsed, Applications: applications, ShadowApplications: applications})
	f := &fixture{n, t, n.GetLedger("alpha"), n.GetLedger("hub"), n.GetLedger("beta")}
	callLending := func(ledger *gatewaytest.Ledger, input string) *ir.Error {
		return ledger.Execute(&ir.Call{Application: lending.Name, Input: []byte(input)})[0].Err
	}
	getTotals := func(ledger *gatewaytest.Ledger) (totals lending.Totals) {
		output, refusal := ledger.QueryApplication(lending.Name, []byte(`{"method":"totals"}`))
		expectCode(t, refusal, "")
		expectEqual(t, "the error of Unmarshal", json.Unmarshal(output, &totals), nil)
		return totals
	}
	expectCode(t, callLending(f.alpha, `{"method":"mint","account":"admin","amount":1000}`), "")
	expectCode(t, callLending(f.hub, `{"method":"fund","amount":5000}`), "")
	expectCode(t, callLending(f.hub, `{"method":"set_price","ledger":"alpha","price":1000}`), "")
	expectCode(t, callLending(f.alpha, `{"method":"borrow","ledger":"hub","collateral":300,"amount":200}`), "")
	f.Settle(ir.Minute)
	f.GetLink("hub", "alpha").IsCut = true
	expectCode(t, callLending(f.hub, `{"method":"repay","loan":"alpha/1"}`), "")
	expectEqual(t, "the lent sum", getTotals(f.hub).Lent, 0)
	f.setPhaseOfHub(registry.PhaseCancelling)
	f.Settle(ir.Minute)
	f.setPhaseOfHub(registry.PhaseRetired)
	f.Run(ir.Minute)
	knownissue.Expect(t, getTotals(f.alpha).Locked == 300, "the collateral of a repaid loan stays locked after its lender's retirement")
}
