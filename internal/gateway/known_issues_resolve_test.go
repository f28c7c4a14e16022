package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

// Only Client.Resolve reads the destination's decision.
func TestKnownIssueRawResolutionContradictsTheDestination(t *testing.T) {
	f := newFixture(t)
	f.GetLink("hub", "alpha").Filter = func(*ir.Packet) bool { return false }
	id := f.alpha.Send(1, newHubSend("set:executed"))[0]
	f.Run(3 * ir.Second)
	f.expectKeys(hub, "executed", "executed=1;")
	// An acknowledgement without a digest makes the outcome unknown to the source.
	outcomes := []ir.OutcomeRange{{First: 1, Count: 1, Outcome: ir.Outcome{Verdict: ir.VerdictExecuted}}}
	settlement := ir.GetSettlementLink(hub, alpha)
	f.deliverForged(settlement,
		f.newForgedPacket(settlement, ir.KindAcknowledge, "script", 0, ir.EncodeAcknowledgementV1(outcomes)))
	f.waitForUnknownOutcome(id)
	f.alpha.Execute(&ir.Resolve{ID: id, Outcome: ir.Outcome{Verdict: ir.VerdictCancelled}})
	knownissue.Expect(t, f.getSourceStatus(id).Verdict == ir.VerdictCancelled,
		"the source resolves an executed message as cancelled")
}
