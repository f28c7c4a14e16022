package gateway_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestChannelOfRulesVersion1BeyondTheLimitFailsAndOthersContinue(t *testing.T) {
	f := newSeededFixture(t, 1)
	f.alpha.HasRulesV1, f.hub.HasRulesV1, f.beta.IsDown = true, true, true
	executed := append(f.alpha.Send(2, newOrderedSend("first")), f.alpha.Send(2, newOrderedSend("second"))...)
	refused := f.alpha.Send(1, newOrderedSend("third"))
	executed = slices.Concat(executed, f.alpha.Send(1, newOrderedSend("first")), f.alpha.Send(1, newSend(beta)),
		f.hub.Send(1, newOrderedSend("third")))
	gateway.SetMaxChannelsV1(t, 2)
	f.alpha.HasRulesV1, f.hub.HasRulesV1, f.beta.IsDown = false, false, false
	f.Finish(ir.Minute) // The audit requires the same verdicts at the sources.
	for _, id := range executed {
		expectEqual(t, "the verdict", f.getVerdict(id), ir.VerdictExecuted)
	}
	expectEqual(t, "the third channel's verdict", f.getVerdict(refused[0]), ir.VerdictPolicyRefused)
	expectEqual(t, "the refusal count", f.countRefusals(beta, ir.CodeBacklogFull), 1)
}

func TestFullResultQuotaDelaysMessagesAndLosesNone(t *testing.T) {
	for name, send := range map[string]*ir.Send{"unordered": newSend(beta), "ordered": newOrderedSend("c")} {
		t.Run(name, func(t *testing.T) {
			f, result := newFixture(t), strings.Repeat("r", 96)
			f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.BacklogBytes = 8 * 128 })
			f.dropFirstAttempts(1) // the later results fill the quota, and only message 1 can release them
			send.Payload = []byte("return:" + result)
			ids := f.alpha.Send(20, send)
			f.RunUntil(ir.Minute, "a refusal", func() bool { return f.countRefusals(beta, ir.CodeBacklogFull) > 0 })
			expectEqual(t, "the executed count", f.beta.GetOverview(f.Now).Totals.Executed, 8)
			f.Finish(5 * ir.Minute)
			f.expectVerdict(ir.VerdictExecuted, ids...)
			f.expectKeys(alpha, "outcome/beta/20", "outcome/beta/20=executed:"+result+";")
		})
	}
}

func TestLinkWithForgedHopsIsSlowedAndOthersAreNot(t *testing.T) {
	const forgedHopCount = 6000 // of 2 signatures each
	f := newFixture(t)
	upstream, link := f.GetLink("alpha", "hub").ID, f.GetLink("hub", "beta").ID
	header := ir.Header{ID: ir.MessageID{Stream: ir.Stream{Source: alpha, Destination: beta, Application: "script"}, Sequence: 1}, Deadline: ir.Never}
	packet := ir.NewPacket(f.Registry.Network(), header.Append(nil), nil, ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(upstream, link)})
	genuine, err := f.Deliver(upstream, forge.Position{Sequence: 1, Height: 1, Time: f.Now}, packet)
	expectEqual(t, "the signing error", err, nil)
	var packets []*ir.Packet
	for range forgedHopCount {
		genuine.Checkpoint.Height++
		arrival, err := genuine.Open(f.Registry.Network(), f.Now)
		expectEqual(t, "the decoding error", err, nil)
		packets = append(packets, arrival.Packets...)
	}
	for part := range slices.Chunk(packets, forgedHopCount/2) {
		f.deliverForged(link, part...)
	}
	expectEqual(t, "the refusal count", f.countRefusals(beta, ir.CodeInvalidSignature), forgedHopCount)
	next, err := f.Deliver(link, forge.Position{Sequence: 3, Height: 3, Time: f.Now}, packets[0])
	expectEqual(t, "the signing error", err, nil)
	expectCode(t, f.beta.Submit(next.Encode(), nil), ir.CodeRateLimited)
	other := f.GetLink("bypass", "beta").ID
	f.deliverForged(other, f.newForgedPacket(other, ir.KindDeliver, "script", 1, nil))
	f.Run(2 * ir.Second)
	expectCode(t, f.beta.Submit(next.Encode(), nil), "")
}

func TestForgedTransitPacketsFillABoundedOutboxAndLoseNoMessage(t *testing.T) {
	const quota, payloadSize = 64 << 10, 8 << 10
	f := newFixture(t)
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.OutboxBytes = quota })
	compromised, next := f.GetLink("bypass", "beta").ID, f.GetLink("beta", "gamma")
	next.IsCut = true
	// The forgeries take the identities of the genuine messages that follow.
	for sequence := uint64(1); sequence <= 4*quota/payloadSize; sequence++ {
		header := ir.Header{ID: ir.MessageID{Stream: ir.Stream{Source: alpha, Destination: gamma, Application: "script"}, Sequence: sequence}, Deadline: ir.Never}
		payload := []byte("set:forged" + strings.Repeat(" ", payloadSize))
		attempt := ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(compromised, next.ID)}
		f.deliverForged(compromised, ir.NewPacket(f.Registry.Network(), header.Append(nil), payload, attempt))
	}
	if f.countRefusals(beta, ir.CodeBacklogFull) == 0 {
		t.Fatal("the forger's share of the outbox refused nothing")
	}
	local := f.beta.Send(1, newSend(gamma))
	brief := newSend(gamma)
	brief.Timeout = 5 * ir.Second
	ids, expiring := append(f.alpha.Send(40, newSend(gamma)), local...), f.alpha.Send(1, brief)
	f.Run(30 * ir.Second)
	for _, outbound := range f.beta.GetOverview(f.Now).Outbound {
		if outbound.Bytes > quota+2*payloadSize {
			t.Fatalf("an outbox holds %d bytes, expected at most %d plus one batch", outbound.Bytes, quota)
		}
	}
	f.expectVerdict(ir.VerdictExpired, expiring...)
	next.IsCut = false
	f.Settle(5 * ir.Minute) // Finish would fail: the audit reports each forwarded forgery.
	f.expectVerdict(ir.VerdictExecuted, ids...)
	expectEqual(t, "the executed count", f.GetLedger("gamma").GetOverview(f.Now).Totals.Executed, uint64(len(ids)))
	f.expectKeys(gamma, "forged", "")
	expectCode(t, f.beta.Execute(newSend(gamma))[0].Err, "")
}

// The keys of the link from hub to beta sign packets whose first hops are forged, and beta has forwarded them.
func TestQueuedForgeriesDoNotSlowTheirLinkAfterRevocation(t *testing.T) {
	const forgedHopCount, batchCount = 6000, 2
	f := newFixture(t)
	first, stolen, last := f.GetLink("alpha", "hub").ID, f.GetLink("hub", "beta").ID, f.GetLink("beta", "gamma").ID
	stream := ir.Stream{Source: alpha, Destination: gamma, Application: "script"}
	header := ir.Header{ID: ir.MessageID{Stream: stream, Sequence: 1}, Deadline: ir.Never}
	attempt := ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(first, stolen, last)}
	position := forge.Position{Sequence: 1, Height: 1, Time: f.Now}
	altered, err := f.Deliver(first, position, ir.NewPacket(f.Registry.Network(), header.Append(nil), nil, attempt))
	expectEqual(t, "the signing error", err, nil)
	openDelivery := func(delivery *ir.Delivery) []*ir.Packet {
		arrival, err := delivery.Open(f.Registry.Network(), f.Now)
		expectEqual(t, "the decoding error", err, nil)
		return arrival.Packets
	}
	var queued [][]*ir.Packet
	for range batchCount {
		var packets []*ir.Packet
		for range forgedHopCount / batchCount {
			altered.Checkpoint.Height++
			packets = append(packets, openDelivery(altered)...)
		}
		delivery, err := f.Deliver(stolen, position, packets...)
		expectEqual(t, "the signing error", err, nil)
		queued = append(queued, openDelivery(delivery))
	}
	profile := f.Registry.GetProfile(stolen)
	keySets := []registry.KeySet{*profile.Validators}
	for _, keySet := range profile.KeySets {
		keySets = append(keySets, *keySet)
	}
	f.RotateKeys(0, keySets...)
	f.Run(5 * ir.Second)
	for _, packets := range append(queued, queued[0][:1]) {
		f.deliverForged(last, packets...) // It fails on ir.CodeRateLimited.
	}
	expectEqual(t, "the refusal count", f.countRefusals(gamma, ir.CodeInactiveProfile), forgedHopCount+1)
	expectEqual(t, "the executed count", f.GetLedger("gamma").GetOverview(f.Now).Totals.Executed, 0)
}

func TestHopThatARevokedPacketSharesIsStillVerified(t *testing.T) {
	f := newFixture(t)
	first, shared, last := f.GetLink("alpha", "hub").ID, f.GetLink("hub", "beta").ID, f.GetLink("beta", "gamma").ID
	carryPackets := func(link ir.LinkID, heightChange uint64, packets ...*ir.Packet) []*ir.Packet {
		delivery, err := f.Deliver(link, forge.Position{Sequence: 1, Height: 1, Time: f.Now}, packets...)
		expectEqual(t, "the signing error", err, nil)
		delivery.Checkpoint.Height += heightChange
		arrival, err := delivery.Open(f.Registry.Network(), f.Now)
		expectEqual(t, "the decoding error", err, nil)
		return arrival.Packets
	}
	stream := ir.Stream{Source: alpha, Destination: gamma, Application: "script"}
	header := ir.Header{ID: ir.MessageID{Stream: stream, Sequence: 1}, Deadline: ir.Never}
	attempt := ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(first, shared, last)}
	packet := ir.NewPacket(f.Registry.Network(), header.Append(nil), nil, attempt)
	revoked := carryPackets(first, 0, packet)[0]
	f.RotateKeys(0, f.Registry.Records().KeySets...)
	f.Run(5 * ir.Second)
	f.deliverForged(last, carryPackets(shared, 1, carryPackets(first, 0, packet)[0], revoked)...)
	expectEqual(t, "the count of revoked packets", f.countRefusals(gamma, ir.CodeInactiveProfile), 1)
	expectEqual(t, "the count of invalid signatures", f.countRefusals(gamma, ir.CodeInvalidSignature), 1)
}
