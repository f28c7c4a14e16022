package audit_test

import (
	"testing"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/ir"
)

func TestRenumberedLogIsAGapOnlyIfItWasFollowedBeforeTheRestore(t *testing.T) {
	for firstIndex, expectedCount := range map[uint64]int{1: 1, ir.IncarnationSpan + 1: 0} {
		auditor := audit.New(audit.Config{Registry: buildRegistry(t)})
		for _, index := range []uint64{firstIndex, ir.IncarnationSpan + 1, ir.IncarnationSpan + 2} {
			auditor.RecordBlock(1, &event.Block{Index: index})
		}
		if gaps := auditor.Finish(audit.ExpectNothing).Gaps; len(gaps) != expectedCount {
			t.Errorf("a log that starts at %d has the gaps %v, expected %d", firstIndex, gaps, expectedCount)
		}
	}
}
