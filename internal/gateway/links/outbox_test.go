package links

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/ir"
)

func TestReleaseFindsTheOldestBatchWithAndWithoutItsTimestamp(t *testing.T) {
	const batchCount, skippedCount = 6, 100
	table := Open(&block.Context{Config: block.Config{Store: storage.NewMemoryStore()}}, nil, &State{})
	link := &outboundLink{Link: 2, SkippedCount: skippedCount}
	table.attachOutbound(link)
	for height := uint64(1); height <= batchCount; height++ {
		delivery := &ir.Delivery{Link: link.Link, Sequence: link.batches.Next(), Body: []byte{1}}
		ir.SealCheckpoint(&ir.Checkpoint{Ledger: 1, Height: height, Time: ir.Time(10 * height)}, []*ir.Delivery{delivery}, nil)
		if height <= batchCount/2 {
			link.batches.Append(delivery.Append(nil))
		} else {
			table.appendBatch(delivery, 0)
		}
	}
	for height := uint64(2); height <= batchCount+1; height++ {
		link.release(skippedCount + height)
		if expected := height % (batchCount + 1); link.OldestHeight != expected || link.OldestTime != ir.Time(10*expected) {
			t.Errorf("oldest height %d and time %d, expected %d and %d", link.OldestHeight, link.OldestTime, expected, 10*expected)
		}
	}
	if size := link.timestamps.Size(); size != 0 {
		t.Errorf("an empty outbox has %d bytes of timestamps", size)
	}
}
