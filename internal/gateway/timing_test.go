package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

func TestBatchTimingHasFloorTimeByRemainingHops(t *testing.T) {
	t.Parallel()
	const alphaFinality, hubFinality ir.Duration = 300, 200
	for destination, remainingHopCount := range map[ir.LedgerID]int{beta: 0, gamma: 1, rollup: 2} {
		f := newSeededFixture(t, 1)
		link := f.GetLink("hub", "beta")
		link.IsCut = true
		f.alpha.Send(1, &ir.Send{Destination: destination, Application: inbox.Name})
		savedAt := f.ReadDelivery(f.GetLink("alpha", "hub").ID, 1).Checkpoint.Time
		f.Run(ir.Second)

		expected := statemachine.Timing{HasNoOutput: remainingHopCount == 0, OrderKey: uint64(link.ID)}
		expected.FloorTimes[remainingHopCount] = savedAt.Add(alphaFinality + hubFinality)
		admission := f.GetLedger("beta").Admit(f.ReadDelivery(link.ID, 1).Encode(), savedAt.Add(2*ir.Second))
		expectCode(t, admission.Err, "")
		expectEqual(t, "the timing", admission.Timing, expected)
	}
}
