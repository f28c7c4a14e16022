package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// countExecutedOnPinnedPaths returns how many of 400 ordered messages execute if they are pinned to transits in turn.
func countExecutedOnPinnedPaths(t *testing.T, transits ...string) uint64 {
	f := newFixture(t)
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.EarlyBytes = 20_000 })
	var sends []ir.Operation
	for index := range 400 {
		send := newOrderedSend("c")
		send.Via = []ir.LedgerID{alpha, f.Registry.GetLedgerByName(transits[index%len(transits)]).ID, beta}
		send.Payload, send.Timeout = append(send.Payload, make([]byte, 2000)...), 30*ir.Second
		sends = append(sends, send)
	}
	f.alpha.Post(sends...)
	f.Settle(2 * ir.Minute)
	return f.beta.GetOverview(f.Now).Totals.Executed
}

func TestChannelOnOnePinnedPathNeedsNoEarlyQuota(t *testing.T) {
	expectEqual(t, "the count of executed messages", countExecutedOnPinnedPaths(t, "bypass"), 400)
}

func TestKnownIssueAlternatingPinnedPathsExpireAtAFullQuota(t *testing.T) {
	knownissue.Expect(t, countExecutedOnPinnedPaths(t, "bypass", "hub") < 400, "resends on the faster path overtake their predecessors")
}
