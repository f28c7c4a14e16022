package gateway_test

import (
	"cmp"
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

func TestLaterProbeOfASlowPathCarriesManyMessages(t *testing.T) {
	t.Parallel()
	network := gatewaytest.New(t, 1, strings.Replace(description, "challenge_window_ms: 5000", "challenge_window_ms: 150000", 1), inbox.Application{}, script{})
	// The first attempts and the first probe are lost.
	network.GetLink("gamma", "rollup").Filter = func(packet *ir.Packet) bool { return packet.Attempt.Number > 2 }
	var attemptNumbers []uint64
	network.GetLedger("rollup").OnEvent = func(entry *event.Event) {
		if entry.Kind == event.Decided {
			attemptNumbers = append(attemptNumbers, entry.Attempt.Number)
		}
	}
	network.GetLedger("beta").Send(20, &ir.Send{Destination: rollup, Application: inbox.Name})
	network.RunUntil(30*ir.Minute, "20 messages execute", func() bool { return len(attemptNumbers) == 20 })
	expectEqual(t, "the attempt that executed the last message", attemptNumbers[19], 3)
}

func TestPathThatPassesAPartOfAResendIsKeptForABoundedTime(t *testing.T) {
	for _, test := range []struct {
		name       string
		roundCount uint64
		isAvoided  bool
	}{{"a full outbox", 3, false}, {"a hub that trickles", 20, true}} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			// Probes have even numbers and pass. Each resend gets only its newest message through.
			last := 64 + 2*test.roundCount
			f.GetLink("hub", "beta").Filter = func(packet *ir.Packet) bool {
				number := packet.Attempt.Number
				return number%2 == 0 || readHeader(packet).ID.Sequence+number/2 == last
			}
			f.alpha.Send(int(last), newSend(beta))
			f.Finish(ir.Minute)
			expectEqual(t, "the use of bypass", f.Ledgers[bypass-1].GetOverview(f.Now).Totals.Forwarded > 0, test.isAvoided)
		})
	}
}

func TestGroupReturnsToAPartlyWorkingPathAfterOneFailedProbe(t *testing.T) {
	network := gatewaytest.New(t, 1, `
ledgers: [{name: a, replicas: 4}, {name: z, replicas: 4}, {name: hub, replicas: 4},
  {name: b, replicas: 4}, {name: c, replicas: 4}, {name: d, replicas: 4}]
links:
  - {between: [a, hub], protocol: light_client}
  - {between: [hub, z], protocol: light_client}
  - {between: [a, b], protocol: light_client}
  - {between: [b, z], protocol: light_client}
  - {between: [a, c], protocol: light_client}
  - {between: [c, z], protocol: light_client}
  - {between: [a, d], protocol: light_client}
  - {between: [d, z], protocol: light_client}
`, inbox.Application{})
	const probeSize, messageCount = 64, 84
	deadCount, maxDeadCount := 0, 0 // consecutive attempts over dead paths
	attemptCount, passedCount, passedAt, preferred := 0, 0, ir.Time(0), ir.Path{}
	// Only the preferred path works. It passes the last message, the first probe, and then one packet per second.
	filterPacket := func(packet *ir.Packet) bool {
		if preferred = cmp.Or(preferred, packet.Attempt.Path); packet.Attempt.Path != preferred {
			deadCount++
			maxDeadCount = max(maxDeadCount, deadCount)
			return false
		}
		attemptCount, deadCount = attemptCount+1, 0
		if attemptCount < messageCount || passedCount > probeSize && network.Now.Sub(passedAt) < ir.Second {
			return false
		}
		passedCount, passedAt = passedCount+1, network.Now
		return true
	}
	for _, name := range []string{"hub", "b", "c", "d"} {
		network.GetLink(name, "z").Filter = filterPacket
	}
	send := &ir.Send{Destination: network.GetLedger("z").ID, Application: inbox.Name}
	network.GetLedger("a").Send(messageCount, send)
	network.RunUntil(10*ir.Minute, "all messages pass", func() bool { return passedCount >= messageCount })
	expectEqual(t, "the most consecutive attempts over dead paths", maxDeadCount, 1)
}
