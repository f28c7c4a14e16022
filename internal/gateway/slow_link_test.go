package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func TestBacklogOfASlowLinkIsResentOnceItIsTwoMinutesLate(t *testing.T) {
	const messageCount = 40
	f := newTwinHubFixture(t)
	link, maxLatency := f.GetLink("hub", "beta"), f.trackLatency()
	// The link passes one message per 5 s, so it is never silent for 15 s, and needs 200 s for all.
	for step := range 1400 {
		if step < messageCount {
			f.alpha.Post(newSend(beta))
		} else if step == messageCount {
			f.Report(ir.LinkReport{Link: link.ID, Reporter: hub, Fault: ir.LinkSlow, Delay: link.Delay})
		}
		link.Delay += 98
		f.Run(100)
	}
	expectEqual(t, "the count in flight", f.countInFlight(), 0)
	expectAtMost(t, "the latency in ms", uint64(*maxLatency), uint64(2*ir.Minute+10*ir.Second))
}
