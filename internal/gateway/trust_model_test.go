package gateway_test

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/lightclient"
	"github.com/fallowmere/hopgate/registry"
)

// openForgedHop returns packet after a hop over link whose evidence is that of signed, at another height if
// heightChange is not 0.
func (f *fixture) openForgedHop(link ir.LinkID, signed, packet *ir.Packet, heightChange uint64) *ir.Packet {
	position := forge.Position{Sequence: 1, Height: 1, Time: f.Now}
	genuine, err := f.Deliver(link, position, signed)
	expectEqual(f.t, "the signing error", err, nil)
	altered, err := f.Deliver(link, position, packet)
	expectEqual(f.t, "the signing error", err, nil)
	altered.Evidence = genuine.Evidence
	altered.Checkpoint.Height += heightChange
	arrival, err := altered.Open(f.Registry.Network(), f.Now)
	expectEqual(f.t, "the decoding error", err, nil)
	return arrival.Packets[0]
}

// newWatermarkPacket returns an attempt from alpha to beta with the watermark settled.
func (f *fixture) newWatermarkPacket(settled uint64, links ...ir.LinkID) *ir.Packet {
	stream := ir.Stream{Source: alpha, Destination: beta, Application: "script"}
	header := ir.Header{ID: ir.MessageID{Stream: stream, Sequence: 3 * gateway.RetainedDigests}, Deadline: ir.Never}
	attempt := ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(links...), Settled: settled}
	return ir.NewPacket(f.Registry.Network(), header.Append(nil), nil, attempt)
}

func TestOnlySignersThatThePolicyAcceptsCanForgeAWatermark(t *testing.T) {
	const forged = 2 * gateway.RetainedDigests
	for name, test := range map[string]struct {
		protocols       []string
		signedWatermark uint64
		expected        ir.Code
	}{
		"an intermediate ledger":       {nil, 0, ir.CodeInvalidSignature},
		"signers of a refused profile": {[]string{lightclient.Name}, forged, ir.CodePolicyViolation},
		"accepted signers":             {nil, forged, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			record := *f.Registry.GetApplication("script")
			record.Policy.Protocols = test.protocols
			f.Revise(registry.Records{Applications: []registry.Application{record}})
			returnLink := f.GetLink("beta", "bypass")
			returnLink.Filter = func(*ir.Packet) bool { return false }
			send := newSend(beta)
			send.Payload, send.Via = []byte("return:result"), []ir.LedgerID{alpha, bypass, beta}
			id := f.alpha.Send(1, send)[0]
			f.Run(5 * ir.Second)

			first, second := f.GetLink("alpha", "hub").ID, f.GetLink("hub", "beta").ID
			signed := f.newWatermarkPacket(test.signedWatermark, first, second)
			f.deliverForged(second, f.openForgedHop(first, signed, f.newWatermarkPacket(forged, first, second), 0))
			f.Run(5 * ir.Second)
			if returnLink.Filter = nil; test.expected == "" {
				f.waitForUnknownOutcome(id)
				return
			}
			expectEqual(t, "the refusal count", f.countRefusals(beta, test.expected), 1)
			f.Settle(5 * ir.Minute)
			f.expectVerdict(ir.VerdictExecuted, id)
			f.expectKeys(alpha, "outcome", "outcome/beta/1=executed:result;")
		})
	}
}

// A burst has 2 signatures in each hop, in all 4 times what a link may bring at once in forged ones.
const burstBatchCount, burstHopCount = 16, 1000

// submitHopBurst submits a burst to beta, of whose hops forgedCount in each batch are forged. It returns the number
// of batches before the first refusal.
func (f *fixture) submitHopBurst(forgedCount uint64) (admittedCount int) {
	upstream, link := f.GetLink("alpha", "hub").ID, f.GetLink("hub", "beta").ID
	packet := f.newWatermarkPacket(0, upstream, link)
	var packets []*ir.Packet
	for index := range uint64(burstHopCount) {
		packets = append(packets, f.openForgedHop(upstream, packet, packet, forgedCount-min(index, forgedCount)))
	}
	for sequence := uint64(1); sequence <= burstBatchCount; sequence++ {
		delivery, err := f.Deliver(link, forge.Position{Sequence: sequence, Height: sequence, Time: f.Now}, packets...)
		expectEqual(f.t, "the signing error", err, nil)
		if refusal := f.beta.Submit(delivery.Encode(), nil); refusal != nil {
			expectCode(f.t, refusal, ir.CodeRateLimited)
			break
		}
		admittedCount++
	}
	return admittedCount
}

func TestBurstOfForgedHopsIsLimitedBeforeItIsApplied(t *testing.T) {
	f := newFixture(t)
	admittedCount := f.submitHopBurst(burstHopCount)
	if admittedCount < 4 || admittedCount > 6 {
		t.Errorf("%d batches were admitted, expected 4 to 6", admittedCount)
	}
	f.Run(ir.Second)
	expectEqual(t, "the refusal count", int(f.countRefusals(beta, ir.CodeInvalidSignature)), admittedCount*burstHopCount)
}

func TestBurstWithFewForgedHopsIsNotDelayed(t *testing.T) {
	expectEqual(t, "the admitted batches", newFixture(t).submitHopBurst(10), burstBatchCount)
}

func TestKnownIssueBurstOfReplayedHopsIsAdmitted(t *testing.T) {
	knownissue.Expect(t, newFixture(t).submitHopBurst(0) == burstBatchCount, "no limit counts replayed genuine hops")
}

func TestKnownIssueRetriesOfRulesVersion1HaveNoBudget(t *testing.T) {
	const retryCount, payloadSize = 512, 64 << 10 // in all 4 times the budget for attempts
	f := newFixture(t)
	f.alpha.HasRulesV1, f.hub.IsDown = true, true
	id := f.alpha.Send(1, &ir.Send{Destination: hub, Application: "script", Payload: make([]byte, payloadSize)})[0]
	f.alpha.Execute(slices.Repeat([]ir.Operation{&ir.Retry{ID: id}}, retryCount)...)
	knownissue.Expect(t, f.alpha.GetOverview(f.Now).Outbound[0].Bytes > retryCount*payloadSize,
		"a replayed block of rules version 1 copies the payload for each retry")
}
