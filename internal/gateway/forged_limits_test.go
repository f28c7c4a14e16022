package gateway_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestFanOutIsChargedToTheRateLimitInFull(t *testing.T) {
	const rateLimit, fanOut, seconds = 5, 64, 20
	f := newFixture(t)
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.RateLimit = rateLimit })
	for range 2 * seconds {
		f.alpha.Post(&ir.Call{Application: "script", Input: []byte(strings.Repeat("send:hub: ", fanOut))})
		f.Run(ir.Second / 2)
	}
	if saved := f.alpha.GetOverview(f.Now).Totals.Saved; saved < 2*fanOut || saved > rateLimit*(seconds+1)+fanOut {
		t.Fatalf("%d messages were saved in %d s, expected %d per second and one fan-out", saved, seconds, rateLimit)
	}
}

func TestForgedAcknowledgementsLeaveRoomInATransitOutbox(t *testing.T) {
	const quota, payloadSize = 1 << 20, 128 << 10
	for name, isTransitRefused := range map[string]bool{"transit": false, "no transit": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.reviseLedger(beta, func(ledger *registry.Ledger) {
				ledger.Limits.OutboxBytes, ledger.NoTransit = quota, isTransitRefused
			})
			compromised, next := f.GetLink("bypass", "beta").ID, f.GetLink("beta", "gamma")
			next.IsCut = true
			forgeAcknowledgement := func(link ir.LinkID, size int) {
				header := ir.Header{ID: ir.MessageID{Stream: ir.Stream{Source: alpha, Destination: gamma, Application: "script"}}}
				attempt := ir.Attempt{Number: 1, Kind: ir.KindAcknowledge, Path: ir.NewPath(link, next.ID)}
				f.deliverForged(link, ir.NewPacket(f.Registry.Network(), header.Append(nil), make([]byte, size), attempt))
			}
			for range (2*quota + ir.MaxBatchSize) / payloadSize {
				forgeAcknowledgement(compromised, payloadSize)
			}
			refusalCount := f.countRefusals(beta, ir.CodeBacklogFull)
			forgeAcknowledgement(f.GetLink("hub", "beta").ID, payloadSize/2)
			expectEqual(t, "the refusal count after another neighbour's acknowledgement",
				f.countRefusals(beta, ir.CodeBacklogFull), refusalCount)
			id := f.beta.Send(1, newSend(gamma))[0]
			next.IsCut = false
			f.Settle(ir.Minute)
			f.expectVerdict(ir.VerdictExecuted, id)
			f.Run(ir.Minute)
			forgeAcknowledgement(compromised, payloadSize)
			expectEqual(t, "the refusal count after the outbox has drained",
				f.countRefusals(beta, ir.CodeBacklogFull), refusalCount)
		})
	}
}

func TestExpiryOfAnInvalidApplicationNameIsRefused(t *testing.T) {
	f := newFixture(t)
	link := ir.GetSettlementLink(hub, beta)
	f.deliverForged(link, f.newForgedPacket(link, ir.KindExpire, "x y", 1, nil))
	expectEqual(t, "the decided count", f.beta.GetOverview(f.Now).Totals.Failed, 0)
	expectEqual(t, "the refusal count", f.countRefusals(beta, ir.CodeUnknownApplication), 1)
}
