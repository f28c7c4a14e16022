package gateway_test

import (
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// sendAcrossGroups sends count messages on one ordered channel, and changes the group after each runLength of them.
func (f *fixture) sendAcrossGroups(count, runLength int) {
	const groupCount = 2
	var sends []ir.Operation
	for index := range count {
		send := newOrderedSend("c")
		send.Timeout = 12 * ir.Hour << (index / runLength % groupCount)
		sends = append(sends, send)
	}
	f.alpha.Execute(sends...)
}

func TestChannelAcrossGroupsIsResentInOrder(t *testing.T) {
	const count = 600
	f := newFixture(t)
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.EarlyBytes = 2 << 10 })
	f.hub.IsDown = true
	f.sendAcrossGroups(count, 1)
	f.Settle(20 * ir.Second)
	expectEqual(t, "the count in flight", f.countInFlight(), 0)
	expectAtMost(t, "the retry count", f.countRetries(), count+3*64) // one probe of each group
}

func TestProbeThatWaitsForAnotherGroupCostsNoRoundTrip(t *testing.T) {
	f := newFixture(t)
	f.addSlowLink()
	f.hub.IsDown, f.GetLedger("bypass").IsDown = true, true
	f.sendAcrossGroups(600, 100)
	f.Settle(11 * ir.Minute) // 2 minutes until the failover, and 4 each for the probe and the resend
	expectEqual(t, "the count in flight", f.countInFlight(), 0)
}

// failOverMixedLoad sends 500 messages per second with mixed timeouts, until 45 s after the hub has failed.
func (f *fixture) failOverMixedLoad(channelCount int, earlyBytes uint64) {
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.EarlyBytes = earlyBytes })
	load := f.newMixedLoad(channelCount)
	load.sendMessages(5*ir.Second, 500)
	f.hub.IsDown = true
	load.sendMessages(45*ir.Second, 500)
}

func TestChannelsWithMixedTimeoutsRecoverFromAFailover(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for channelCount, earlyBytes := range map[int]uint64{40: 500_000, 100: 2_000_000, 300: 500_000} {
		t.Run(fmt.Sprint(channelCount, " channels"), func(t *testing.T) {
			f := newFixture(t)
			f.failOverMixedLoad(channelCount, earlyBytes)
			expectAtMost(t, "the count in flight", f.countInFlight(), 1000)
			expectAtMost(t, "the retry count", f.countRetries(), 15000)
		})
	}
}
