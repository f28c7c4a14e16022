package api

import (
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

// unarchivedRecord caches the time of the oldest history record that the archive lacks, so that repeated
// overviews do not read that record again. It belongs to the actor.
type unarchivedRecord struct {
	index uint64
	time  ir.Time
}

// describeArchive returns nil for a ledger without an archive cursor.
func (r *unarchivedRecord) describeArchive(gateway inspect.Gateway, history inspect.History) *hopgatev1.ArchiveState {
	if history.ArchiveCursor == 0 {
		return nil
	}
	if index := max(history.ArchiveCursor, history.First); index != r.index || r.time == 0 {
		r.index, r.time = index, inspect.FindUnarchivedTime(gateway, history.ArchiveCursor)
	}
	return &hopgatev1.ArchiveState{
		OldestTime: convertTime(r.time), HistoryBytes: history.Bytes, LimitBytes: history.LimitBytes,
	}
}
