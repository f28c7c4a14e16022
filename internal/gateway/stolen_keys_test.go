package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/ir"
)

// newForgedPacket returns an attempt over one link that only its sender's keys authenticate.
func (f *fixture) newForgedPacket(link ir.LinkID, kind ir.AttemptKind, application string, sequence uint64, payload []byte) *ir.Packet {
	profile := f.Registry.GetProfile(link)
	header := ir.Header{ID: ir.MessageID{Stream: ir.Stream{Source: profile.From.ID, Destination: profile.To.ID, Application: application}, Sequence: sequence}, Deadline: 1}
	return ir.NewPacket(f.Registry.Network(), header.Append(nil), payload, ir.Attempt{Number: 1, Kind: kind, Path: ir.NewPath(link)})
}

// deliverForged makes the receiver of link apply packets as its next batch.
func (f *fixture) deliverForged(link ir.LinkID, packets ...*ir.Packet) {
	f.t.Helper()
	receiver := f.Ledgers[f.Registry.GetProfile(link).To.ID-1]
	sequence := receiver.GetInbound(link).Final + 1
	delivery, err := f.Deliver(link, forge.Position{Sequence: sequence, Height: sequence, Time: f.Now}, packets...)
	if err != nil {
		f.t.Fatal(err)
	}
	expectCode(f.t, receiver.Submit(delivery.Encode(), nil), "")
	f.RunUntil(ir.Second, "the forged batch", func() bool { return receiver.GetInbound(link).Final == sequence })
}

func TestStreamsOfUnregisteredApplicationsAreBounded(t *testing.T) {
	const forgedCount, expectedStreamCount = 100, 16
	f := newFixture(t)
	link := ir.GetSettlementLink(hub, beta)
	var packets []*ir.Packet
	for index := range forgedCount {
		packets = append(packets, f.newForgedPacket(link, ir.KindExpire, fmt.Sprint("unregistered", index), 1, nil))
	}
	others := []*ir.Packet{f.newForgedPacket(link, ir.KindExpire, "unregistered0", 2, nil), f.newForgedPacket(link, ir.KindExpire, "script", 1, nil)}
	f.deliverForged(link, append(packets, others...)...)
	expectEqual(t, "the refusal count", f.countRefusals(beta, ir.CodeUnknownApplication), forgedCount-expectedStreamCount)

	others = append(others, f.newForgedPacket(ir.GetSettlementLink(alpha, beta), ir.KindExpire, "unregistered99", 1, nil))
	f.deliverForged(ir.GetSettlementLink(alpha, beta), others[2])
	for _, packet := range others {
		expectEqual(t, "the verdict", f.getVerdict(readHeader(packet).ID), ir.VerdictExpired)
	}
}

func TestSequenceFarAheadOfItsStreamIsRefused(t *testing.T) {
	f := newFixture(t)
	link := f.GetLink("hub", "beta").ID
	var packets []*ir.Packet
	for _, sequence := range []uint64{1<<32 + 1, 1 << 32, 1<<32 + 1, 2 << 32, 1 << 40, 1<<64 - 1} {
		packets = append(packets, f.newForgedPacket(link, ir.KindDeliver, "script", sequence, nil))
	}
	f.deliverForged(link, packets...)
	expectEqual(t, "the refusal count", f.countRefusals(beta, ir.CodeSequenceGap), 4)
	expectEqual(t, "the decided count", f.beta.GetOverview(f.Now).Totals.Failed, 2)
}

func TestAcknowledgementSkipsSettledMessagesAndGroupsThatRefuseItsPath(t *testing.T) {
	f := newFixture(t)
	f.GetLink("alpha", "hub").IsCut, f.GetLink("alpha", "bypass").IsCut = true, true
	plain, brief, strict := newSend(hub), newSend(hub), newSend(hub)
	brief.Timeout, strict.Policy.Protocols = ir.Hour, []string{"light_client"}
	results := f.alpha.Execute(slices.Repeat([]ir.Operation{plain, strict, brief}, 100)...)
	link := f.GetLink("hub", "alpha").ID
	acknowledge := func(first, count uint64) {
		var groups []ir.OutcomeGroup
		for sequence := first; sequence < first+count; sequence += 6 {
			outcomes := ir.OutcomeRange{First: sequence, Count: 6, Outcome: ir.Outcome{Verdict: ir.VerdictExecuted}}
			group := ir.OutcomeGroup{Ranges: []ir.OutcomeRange{outcomes}}
			for _, result := range results[sequence-1:][:outcomes.Count] {
				group.Commitment = ir.ExtendCommitment(group.Commitment, result.Digests[0])
			}
			groups = append(groups, group)
		}
		payload := ir.EncodeAcknowledgement(groups)
		f.deliverForged(link, slices.Repeat([]*ir.Packet{f.newForgedPacket(link, ir.KindAcknowledge, "script", 0, payload)}, 3)...)
	}
	acknowledge(31, 30)
	expectEqual(t, "the settled count", f.alpha.GetOverview(f.Now).Totals.Settled, 20)
	acknowledge(4, 294)
	expectEqual(t, "the settled count", f.alpha.GetOverview(f.Now).Totals.Settled, 196)
	expectEqual(t, "the refusal count", f.countRefusals(alpha, ir.CodePolicyViolation), 6)
}
