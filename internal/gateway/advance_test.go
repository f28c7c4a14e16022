package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// sequenceLead is how far a destination lets a sequence exceed the number of its stream's outcomes.
const sequenceLead = 1 << 32

func (f *fixture) advanceHubStream(next uint64) *ir.Error {
	return f.alpha.Execute(&ir.AdvanceStream{Destination: hub, Application: "script", Next: next})[0].Err
}

func (f *fixture) expectHubStreamWorks() {
	f.t.Helper()
	ids := f.alpha.Send(3, newSend(hub))
	f.Settle(ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}

func TestAdvanceIsRefusedUnlessTheDestinationAcceptsItsSequence(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		offset := f.Registry.GetLedger(alpha).Incarnation.GetOffset()
		expectCode(t, f.advanceHubStream(offset+sequenceLead+1), ir.CodeInvalidArgument)
		expectCode(t, f.advanceHubStream(offset+sequenceLead/2), "")
		f.expectHubStreamWorks()
		expectCode(t, f.advanceHubStream(offset+sequenceLead+4), ir.CodeInvalidArgument)
		expectCode(t, f.advanceHubStream(offset+sequenceLead+3), "")
		f.expectHubStreamWorks()
		f.restoreAlpha()
	}
}

func TestAdvancePassesForgedSequencesAtTheDestinationsLimit(t *testing.T) {
	f := newFixture(t)
	settlement := ir.GetSettlementLink(alpha, hub)
	for sequence := uint64(sequenceLead); sequence < sequenceLead+3; sequence++ {
		f.deliverForged(settlement, f.newForgedPacket(settlement, ir.KindExpire, "script", sequence, nil))
	}
	f.Run(5 * ir.Second)
	expectCode(t, f.advanceHubStream(sequenceLead+4), ir.CodeInvalidArgument)
	expectCode(t, f.advanceHubStream(sequenceLead+3), "")

	// A delayed message must not block the later ones, although they exceed the limit without its outcome.
	f.GetLink("alpha", "hub").Filter = func(packet *ir.Packet) bool {
		return readHeader(packet).ID.Sequence != sequenceLead+3
	}
	ids := f.alpha.Send(3, newSend(hub))
	f.Run(3 * ir.Second)
	f.expectVerdict(ir.VerdictExecuted, ids[1:]...)
}
