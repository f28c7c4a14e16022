package gateway_test

import (
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
)

func TestMessagesToADeadHubDoNotDelayTheFailoverAroundIt(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, timeouts := range map[string][]ir.Duration{
		"expire attempts":             {2000, 3000, 5000, 10000},
		"expire attempts and resends": {2000, 6000, 9000, 17000},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			maxLatency := f.trackLatency()
			for step := range 300 {
				f.hub.IsDown = step >= 20
				var sends []ir.Operation
				for index, timeout := range timeouts {
					toHub := newSend(hub)
					toHub.Timeout = timeout
					sends = append(sends, repeatSend(15, toHub)...)
					sends = append(sends, repeatSend(12, newTimedSend(fmt.Sprint("c", index), 40*ir.Second))...)
				}
				f.alpha.Post(sends...)
				f.Run(100)
			}
			expectAtMost(t, "the latency to beta in ms", uint64(*maxLatency), 12000)
			expectAtMost(t, "the unexecuted count", 300*48-f.beta.GetOverview(f.Now).Totals.Executed, 1000)
			f.hub.IsDown = false
			f.Settle(30 * ir.Second)
		})
	}
}
