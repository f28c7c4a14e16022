package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// countExecutedBehindAFullOutbox returns how many of 100 ordered messages execute if the hub's outbox holds only a few.
func countExecutedBehindAFullOutbox(t *testing.T, earlyBytes uint64) uint64 {
	f := newFixture(t)
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.EarlyBytes = earlyBytes })
	f.reviseLedger(hub, func(ledger *registry.Ledger) { ledger.Limits.OutboxBytes = 4 << 10 })
	for range 100 {
		send := newOrderedSend("c")
		send.Via, send.Timeout, send.Payload = []ir.LedgerID{alpha, hub, beta}, ir.Minute, append(send.Payload, make([]byte, 500)...)
		f.alpha.Post(send)
		f.Run(100)
	}
	f.Settle(5 * ir.Minute)
	return f.beta.GetOverview(f.Now).Totals.Executed
}

func TestChannelPassesAFullOutboxOfAHub(t *testing.T) {
	expectEqual(t, "the count of executed messages", countExecutedBehindAFullOutbox(t, 1<<20), 100)
}

func TestKnownIssueChannelExpiresBetweenTwoFullQuotas(t *testing.T) {
	knownissue.Expect(t, countExecutedBehindAFullOutbox(t, 2<<10) < 100, "resends that the destination drops use up the hub's outbox")
}
