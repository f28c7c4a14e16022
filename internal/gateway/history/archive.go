package history

import (
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Describe returns the bounds of the history for an overview.
func (l *Log) Describe() inspect.History {
	log := l.getLogQueue(inspect.LogHistory)
	history := inspect.History{First: log.First(), Next: log.Next(), Bytes: log.Size(), LimitBytes: l.getHistoryLimit()}
	if cursor := l.state.ArchiveCursor; cursor > 0 {
		history.ArchiveCursor = l.restore.GetLogOffset() + cursor
	}
	return history
}

// CheckLimit fails while a stalled archive leaves no space for further outcomes.
func (l *Log) CheckLimit() *ir.Error {
	if l.state.ArchiveCursor == 0 || l.records.Size() < l.getHistoryLimit() {
		return nil
	}
	return ir.Errorf(ir.CodeBacklogFull, "%d bytes of history wait for the archive, the limit is %d; run `hopgate archive` or `hopgate archive detach`, and the source will resend the message",
		l.records.Size(), l.getHistoryLimit())
}

// MoveArchiveCursor records how far an archive has copied the history, if client may.
func (l *Log) MoveArchiveCursor(client *registry.Client, archive *ir.Archive) *ir.Error {
	index, owner, offset := archive.Index, l.state.ArchiveOwner, l.restore.GetLogOffset()
	switch {
	case !client.Administrator:
		return ir.Errorf(ir.CodeUnauthorized, "only an administrator may move the archive cursor")
	case owner != "" && archive.ID != owner && !archive.ReplacesOwner:
		return ir.Errorf(ir.CodeInvalidArgument, "the archive cursor belongs to archive %q, which would lose history; "+
			"continue that archive, or replace it with `hopgate archive --take-over`", owner)
	case index >= offset+l.records.Next():
		return ir.Errorf(ir.CodeInvalidArgument, "history record %d does not exist; the last is %d",
			index, offset+l.records.Next()-1)
	}
	if archive.ID != owner { // The new owner may lack records that the previous one has.
		l.state.ArchiveOwner, l.state.ArchiveCursor = archive.ID, 0
	}
	// An index below offset is from before a restore, and says nothing about the records that the ledger has now.
	l.state.ArchiveCursor = max(l.state.ArchiveCursor, index-min(index, offset)+1)
	l.restore.EndArchiveWait()
	return nil
}

// RemoveArchiveCursor lets the history be pruned without an archive, if client may.
func (l *Log) RemoveArchiveCursor(client *registry.Client) *ir.Error {
	if !client.Administrator {
		return ir.Errorf(ir.CodeUnauthorized, "only an administrator may remove the archive cursor")
	}
	l.state.ArchiveOwner, l.state.ArchiveCursor = "", 0
	l.restore.EndArchiveWait()
	return nil
}

// HasArchiveCursor reports whether an archive keeps the history from being pruned.
func (l *Log) HasArchiveCursor() bool { return l.state.ArchiveCursor != 0 }

// StartIncarnation lets the next archiver become the cursor's owner, because the archive may have moved since the backup.
func (l *Log) StartIncarnation() {
	if l.block.HasRulesV3() {
		l.state.ArchiveOwner = ""
	}
}
