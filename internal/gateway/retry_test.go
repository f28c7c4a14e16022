package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

const lostCount = 12_000

// loseMessages makes the hub drop the packets of lostCount messages that isPassed refuses.
func loseMessages(f *fixture, isPassed func(*ir.Packet) bool) {
	f.GetLink("hub", "beta").Filter = isPassed
	for range lostCount / 1000 {
		f.alpha.Send(1000, &ir.Send{Destination: beta, Application: inbox.Name, Via: []ir.LedgerID{alpha, hub, beta}})
	}
}

func TestResendRateRisesWhileResendsSettle(t *testing.T) {
	f := newFixture(t)
	loseMessages(f, func(packet *ir.Packet) bool { return packet.Attempt.Number > 1 })
	f.Settle(15 * ir.Second) // The base rate would take 44 s.
}

func TestResendRateStaysLowWhileOnlyProbesSettle(t *testing.T) {
	f := newFixture(t)
	attemptCount := 0
	f.alpha.OnEvent = func(entry *event.Event) {
		if entry.Kind == event.Attempted {
			attemptCount++
		}
	}
	loseMessages(f, func(packet *ir.Packet) bool { return packet.Attempt.Number == 2 })
	f.Run(15 * ir.Second)
	if attemptCount < 1000 || attemptCount > 1000+15*250 {
		t.Fatalf("the source made %d attempts in 15 s, expected the burst of 1000 and at most 250 per second", attemptCount)
	}
}
