package gateway_test

import (
	"strconv"
	"testing"

	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestFourChannelsRecoverFromAFailoverWithASmallEarlyQuota(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	f := newFixture(t)
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.EarlyBytes = 2_000_000 })
	var sends []ir.Operation
	for index := range 99 {
		sends = append(sends, newOrderedSend(strconv.Itoa(index%4)))
	}
	for second := range 70 {
		f.hub.IsDown = second >= 8
		for range 10 {
			f.alpha.Post(sends...)
			f.runLoad(100, 1, newOrderedSend("3"))
		}
		if second >= 60 {
			expectAtMost(t, "the count in flight", f.countInFlight(), 2999)
		}
	}
	f.hub.IsDown = false
	expectEqual(t, "the execution count", f.Finish(2*ir.Minute).Executed, 70_000)
}
