package history

import (
	"cmp"
	"math"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// retainedCheckpoints are kept even when no batch needs them.
	retainedCheckpoints = 1 << 14
	// archiveQuotaFactor bounds the history behind a stalled archive, as a multiple of its quota.
	// At that size the ledger refuses undecided messages, and their sources retry them.
	archiveQuotaFactor = 64
	// archiveReturnTimeout is how long a restored ledger without an archive cursor waits for an archiver.
	archiveReturnTimeout = 24 * ir.Hour
)

// trimQueue releases the oldest records below limit until queue holds at most maxBytes. It
// estimates their number from the mean size, so it reads none of them.
func trimQueue(queue statemachine.Queue, maxBytes, limit uint64) {
	for queue.Size() > maxBytes && queue.First() < limit {
		meanSize := queue.Size() / (queue.Next() - queue.First())
		queue.Release(min(queue.First()+(queue.Size()-maxBytes)/meanSize/2+1, limit))
	}
}

// getHistoryQuota returns the size down to which the history is pruned. A backup may be from before the archiver's
// first run, so a restored ledger keeps for a while what it would keep behind a cursor.
func (l *Log) getHistoryQuota() uint64 {
	if l.restore.AwaitsArchive() && l.block.Time.Sub(l.restore.GetTime()) < archiveReturnTimeout {
		return l.getHistoryLimit()
	}
	return l.block.Limits.HistoryBytes
}

func (l *Log) getHistoryLimit() uint64 {
	return archiveQuotaFactor * min(l.block.Limits.HistoryBytes, math.MaxUint64/archiveQuotaFactor)
}

// PruneRecords brings the events, the outcomes and the history back within their quotas.
func (l *Log) PruneRecords() {
	trimQueue(l.events, l.block.Limits.EventBytes, l.events.Next())
	trimQueue(l.outcomes, l.block.Limits.EventBytes, l.outcomes.Next()-1) // The newest record validates cursors.
	trimQueue(l.records, l.getHistoryQuota(), cmp.Or(l.state.ArchiveCursor, l.records.Next()))
	if index := l.getPrunedCheckpointIndex(); index > l.recordCheckpoints.First() {
		l.recordCheckpoints.Release(index)
		l.recordCheckpoints.Prefetch(index, 1)
	}
}

// PruneCheckpoints releases the old checkpoints that no batch needs.
func (l *Log) PruneCheckpoints() {
	oldestHeight := l.block.Height - min(l.block.Height%ir.IncarnationSpan, retainedCheckpoints)
	oldestHeight = l.links.Prune(l.checkpoints, oldestHeight)
	l.checkpoints.Release(oldestHeight % ir.IncarnationSpan)
}
