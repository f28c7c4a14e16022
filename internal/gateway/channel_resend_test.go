package gateway_test

import (
	"testing"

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
