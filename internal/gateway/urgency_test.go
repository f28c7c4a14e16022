package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/ir"
)

func TestBatchIsDueWhenItsMessageHasUsedItsBudget(t *testing.T) {
	t.Parallel()
	const alphaFinality, hubFinality ir.Duration = 300, 200
	for destination, budget := range map[ir.LedgerID]ir.Duration{beta: 145, gamma: 120, rollup: 95} {
		for _, lateness := range []ir.Duration{0, 100, 101} {
			f := newSeededFixture(t, 1)
			link := f.GetLink("hub", "beta")
			link.IsCut = true
			f.alpha.Send(1, &ir.Send{Destination: destination, Application: inbox.Name})
			savedAt := f.ReadDelivery(f.GetLink("alpha", "hub").ID, 1).Checkpoint.Time
			f.Run(ir.Second)

			expected := savedAt.Add(alphaFinality + hubFinality + budget)
			admission := f.GetLedger("beta").Admit(f.ReadDelivery(link.ID, 1).Encode(), expected.Add(lateness))
			if lateness > 100 {
				expected = 0
			}
			expectCode(t, admission.Err, "")
			expectEqual(t, "the due time", admission.DueAt, expected)
		}
	}
}
