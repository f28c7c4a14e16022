package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// A lost attempt leaves the path over hub degraded. The messages that are not pinned to it are then resent over bypass,
// which is 3 s slower.
func TestPartlyPinnedChannelRecoversFromALossAtAFullQuota(t *testing.T) {
	for _, pinInterval := range []int{2, 3, 5} {
		t.Run(fmt.Sprint("one message in ", pinInterval, " is pinned"), func(t *testing.T) {
			t.Parallel()
			slowBypass := strings.Replace(description, "finality_delay_ms: 700", "finality_delay_ms: 3200", 1)
			n := gatewaytest.New(t, 1, slowBypass, script{})
			f := &fixture{n, t, n.GetLedger("alpha"), n.GetLedger("hub"), n.GetLedger("beta")}
			f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.EarlyBytes = 2 << 10 })
			f.dropFirstAttempts(1)
			for index := range 60 {
				send := newOrderedSend("c")
				if send.Timeout = 20 * ir.Second; (index+1)%pinInterval == 0 {
					send.Via = []ir.LedgerID{alpha, hub, beta}
				}
				f.alpha.Post(send)
				f.Run(100)
			}
			f.Settle(2 * ir.Minute)
			expectEqual(t, "the count of executed messages", f.beta.GetOverview(f.Now).Totals.Executed, 60)
			expectAtMost(t, "the retry count", f.countRetries(), 2*60)
		})
	}
}
