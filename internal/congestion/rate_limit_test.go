package congestion

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

var limitedLink = Queue{Kind: KindLink, Ledger: 1, Link: 3}

func newLinkLoad(rateLimit uint32, count, messageCost float64) []Load {
	return []Load{{Queue: limitedLink, Cost: count * messageCost, RateLimit: rateLimit, Capacity: float64(rateLimit) * messageCost}}
}

func TestLimitEndsWhenTheRateLimitOfItsLinkRises(t *testing.T) {
	for rateLimit, expectsLimit := range map[uint32]bool{0: false, 1000: false, 30: true, 10: true} {
		var table Table
		now := modelStart
		for ; now < modelStart.Add(2*ir.Second); now = now.Add(modelStep) {
			table.Charge("client", newLinkLoad(30, 10, 1), now)
		}
		table.SetHints(1, []Hint{{Queue: limitedLink, Time: now, Delay: ir.Second, Arrivals: Arrivals{Rate: 200, Share: 100}}}, now)
		if table.limiters[limitedLink].rate == 0 {
			t.Fatal("200 messages/s at a rate limit of 30 start no limit")
		}
		if isLimited := table.Charge("client", newLinkLoad(rateLimit, 1, 1), now); isLimited != expectsLimit {
			t.Errorf("after a change of the rate limit from 30 to %d, isLimited is %t", rateLimit, isLimited)
		}
	}
}

// The link gets 64 of its 200 messages/s, at a cost of 300/s.
func TestMixedPayloadSizesBelowARateLimitStartNoLimit(t *testing.T) {
	var table Table
	now := modelStart
	for ; now < modelStart.Add(5*ir.Second); now = now.Add(250) {
		table.Charge("large", newLinkLoad(200, 1, 60), now)
		table.Charge("small", newLinkLoad(200, 15, 1), now)
		table.Advance(now)
	}
	table.SetHints(1, []Hint{{Queue: limitedLink, Time: now, Delay: 400, Arrivals: Arrivals{Rate: 300, Share: 150}}}, now)
	expectAtMost(t, "the limit after a stall", table.limiters[limitedLink].rate, 0)
}

// A hint has the cost of the arrivals, and a source converts it to packets by the sizes of its own messages.
func TestKnownIssueAnotherSourcesLargePayloadsStartALimitAtAStall(t *testing.T) {
	var table Table
	var meter Meter
	now := modelStart
	for ; now < modelStart.Add(5*ir.Second); now = now.Add(250) {
		table.Charge("client", newLinkLoad(200, 40, 1), now)
		table.Advance(now)
		meter.AddCost(2, 40, now)
		meter.AddCost(3, 4*GetCost(60_000), now)
	}
	table.SetHints(1, []Hint{{Queue: limitedLink, Time: now, Delay: 400, Arrivals: meter.GetArrivals(now)}}, now)
	knownissue.Expect(t, table.limiters[limitedLink].rate > 0, "a stall starts a limit on a link that gets 176 of its 200 messages/s")
}
