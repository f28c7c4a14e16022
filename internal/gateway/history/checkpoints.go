package history

import (
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/ir"
)

// GetCheckpoint implements the method of linkquery.Server.
func (l *Log) GetCheckpoint(height uint64) (ir.Checkpoint, *ir.Error) {
	if height > l.block.Height {
		return ir.Checkpoint{}, ir.Errorf(ir.CodeUnavailable, "height %d is above the last final height, %d", height, l.block.Height)
	}
	if encoded := l.checkpoints.Read(height % ir.IncarnationSpan); encoded != nil {
		// The empty blocks of a stopped ledger have the heights of lost ones, and must never be certified.
		stored := persist.DecodeCheckpoint(encoded)
		if stored.Height == height && (stored.Root != ir.Hash{} || stored.GetIncarnation() == l.block.Ledger.Incarnation) {
			return stored, nil
		}
	}
	if copied, ok := l.links.FindCheckpointCopy(height); ok {
		return copied, nil
	}
	var found ir.Checkpoint
	persist.SearchQueue(l.records.First(), l.records.Next(), func(index uint64) bool {
		checkpoint, err := ir.DecodeHistoryCheckpoint(l.records.Read(index))
		persist.CheckStored(err)
		if checkpoint.Height == height {
			found = checkpoint
		}
		return checkpoint.Height >= height
	})
	if found.Height == 0 {
		return found, ir.Errorf(ir.CodePruned, "the checkpoint at height %d is pruned", height)
	}
	return found, nil
}

// NeedsHistorySearch implements the method of linkquery.Server.
func (l *Log) NeedsHistorySearch(height uint64) bool {
	if _, isCopied := l.links.FindCheckpointCopy(height); isCopied {
		return false
	}
	isEarlier := height < l.block.Ledger.Incarnation.GetOffset()
	return height <= l.block.Height && (isEarlier || height%ir.IncarnationSpan < l.checkpoints.First())
}

// getPrunedCheckpointIndex returns the index in recordCheckpoints of the last pruned history record, or 0.
func (l *Log) getPrunedCheckpointIndex() uint64 {
	next := l.recordCheckpoints.Next()
	return next - min(next, l.records.Next()-l.records.First()+1)
}

// GetPrunedCheckpoint implements the method of inspect.Gateway.
func (l *Log) GetPrunedCheckpoint() ir.Checkpoint {
	if encoded := l.recordCheckpoints.Read(l.getPrunedCheckpointIndex()); encoded != nil {
		return persist.DecodeCheckpoint(encoded)
	}
	return ir.Checkpoint{}
}
