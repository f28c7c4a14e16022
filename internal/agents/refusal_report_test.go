package agents_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
)

func TestEndOfABurstOfRefusalsIsCounted(t *testing.T) {
	t.Parallel()
	const refusalCount = 200
	f := newFixture(t, committee.Name, 0)
	for range refusalCount {
		f.Submit(destination, &ir.RevisionTransaction{Revision: []byte("invalid")}, func(ir.Response) {})
	}
	f.waitUntil(5*time.Second, "every refusal is counted", func() bool {
		return f.getOverview(destination).Refusals[ir.CodeInvalidRevision] == refusalCount
	})
}
