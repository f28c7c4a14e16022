package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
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

func TestCongestedSlowPathIsNotRetried(t *testing.T) {
	t.Parallel()
	const window = 160 * ir.Second // Acknowledgements are 6 s apart.
	network := gatewaytest.New(t, 1, strings.Replace(description, "window_ms: 5000", "window_ms: 160000", 1), inbox.Application{})
	source, attemptCount := network.GetLedger("gamma"), 0
	source.OnEvent = func(entry *event.Event) {
		if entry.Kind == event.Attempted {
			attemptCount++
		}
	}
	for range 80 {
		source.Post(&ir.Send{Destination: rollup, Application: inbox.Name})
		network.Run(ir.Second)
	}
	network.Run(window - 80*ir.Second)
	// The path's delay grows to 10 s while it keeps delivering in order.
	for extraDelay := ir.Duration(0); extraDelay <= 10*ir.Second; extraDelay += 250 {
		network.GetLink("gamma", "rollup").Delay = window + extraDelay
		network.Run(ir.Second)
	}
	network.Settle(2 * window)
	expectEqual(t, "the number of repeated attempts", attemptCount, 0)
}

func TestProbesOfAFailedPathDoNotStarveOtherResends(t *testing.T) {
	f := newFixture(t)
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Limits.PayloadBytes = ir.MaxPayloadSize })
	f.GetLink("alpha", "hub").IsCut = true
	// Each send opens a group. The probes of 32 groups cost more than the base rate at the longest backoff.
	for index := range 32 {
		send := newPinnedSend(ir.Hour << (index % 8))
		send.Payload, send.Policy.MaxHops = make([]byte, ir.MaxPayloadSize), []uint8{0, 2, 3, 4}[index/8]
		f.alpha.Send(1, send)
	}
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Limits.OutboxBytes = 8 << 20 })
	f.Run(2 * ir.Minute)

	f.GetLink("bypass", "beta").Filter = func(packet *ir.Packet) bool { return packet.Attempt.Number > 1 }
	f.alpha.Send(100, &ir.Send{Destination: beta, Application: inbox.Name, Via: []ir.LedgerID{alpha, bypass, beta}})
	f.RunUntil(30*ir.Second, "the lost messages execute", func() bool { return f.beta.GetOverview(f.Now).Totals.Executed == 100 })
}

func TestLossesOnASlowPathCostOneRoundTripEach(t *testing.T) {
	// The first attempts and the first probe are lost. Rules version 3 put all messages into the next probe.
	for rulesVersion, lastAttemptNumber := range map[uint32]uint64{3: 3, 4: 4, 5: 4} {
		t.Run(fmt.Sprint("rules ", rulesVersion), func(t *testing.T) {
			f := newFixtureWithRules(t, rulesVersion)
			removed := *f.Registry.GetProfile(f.GetLink("gamma", "rollup").ID).Link
			slow := removed
			removed.Removed, slow.ID, slow.ChallengeWindow = true, 100, 150*ir.Second
			f.Revise(registry.Records{Links: []registry.Link{removed, slow}})
			f.GetLinkByID(100).Filter = func(packet *ir.Packet) bool { return packet.Attempt.Number > 2 }
			var attemptNumbers []uint64
			f.GetLedger("rollup").OnEvent = func(entry *event.Event) {
				if entry.Kind == event.Decided {
					attemptNumbers = append(attemptNumbers, entry.Attempt.Number)
				}
			}
			f.beta.Send(20, &ir.Send{Destination: rollup, Application: inbox.Name})
			f.RunUntil(30*ir.Minute, "20 messages execute", func() bool { return len(attemptNumbers) == 20 })
			expectEqual(t, "the attempt that executed the last message", attemptNumbers[19], lastAttemptNumber)
		})
	}
}
