package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestOutboxToADeadLedgerRetainsOnlyItsOwnCheckpoints(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	f := newFixture(t)
	f.hub.IsDown = true
	var batchHeights []uint64
	for range 100 {
		id := f.alpha.Send(1, newPinnedSend(0))[0]
		batchHeights = append(batchHeights, f.getSourceStatus(id).Attempts[0].Height)
	}
	f.callScript(f.alpha, "set:key")
	height := f.alpha.GetOverview(f.Now).Height
	for range 20_000 {
		f.alpha.Include([]byte("malformed"), nil)
		f.Step()
	}
	_, err := f.alpha.GetCheckpoint(height)
	expectCode(t, err, ir.CodePruned)
	for _, batchHeight := range batchHeights {
		checkpoint, _ := f.alpha.GetCheckpoint(batchHeight)
		expectEqual(t, "the height of a batch's checkpoint", checkpoint.Height, batchHeight)
		expectEqual(t, "NeedsHistorySearch", f.alpha.NeedsHistorySearch(batchHeight), false)
	}

	f.hub.IsDown = false
	expectEqual(t, "the execution count", f.Finish(5*ir.Minute).Executed, 100)
	f.runLoad(ir.Minute, 1, newSend(beta))
	expectEqual(t, "the size of the copies", f.alpha.MeasureCheckpointCopies(), 0)
}

func TestRemovedLinkReleasesItsCheckpointCopies(t *testing.T) {
	f := newFixture(t)
	f.hub.IsDown = true
	f.runLoad(ir.Second, 1, newSend(beta))
	for range 20_000 {
		f.alpha.Include([]byte("malformed"), nil)
		f.Step()
	}
	expectEqual(t, "whether copies exist", f.alpha.MeasureCheckpointCopies() > 0, true)
	f.reviseLink("alpha", "hub", func(link *registry.Link) { link.Removed = true })
	f.runLoad(6*ir.Second, 1, newSend(beta))
	expectEqual(t, "the size of the copies", f.alpha.MeasureCheckpointCopies(), 0)
}
