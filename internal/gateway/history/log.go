// Package history owns what a ledger retains of its past blocks: checkpoints, events and the records of decisions,
// with their quotas and the archive cursor.
package history

import (
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/outcomelog"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// State is the saved state of a Log. The names of its fields, and of theirs, are a disk format.
type State struct {
	// ArchiveCursor is the index of the first history record that the archive lacks, or 0 without an archive.
	ArchiveCursor uint64
	// ArchiveOwner is the ID of the only archive that may move ArchiveCursor, or empty if any may.
	ArchiveOwner string `json:",omitzero"`
	// StoredCovers has the covers in the records of the last log entry.
	StoredCovers ir.StoredCovers `json:",omitempty"`
}

// Log is what a ledger retains of its past blocks.
type Log struct {
	block   *block.Context
	restore *restore.Tracker
	links   *links.Table
	state   *State

	checkpoints, events, records, outcomes statemachine.Queue
	// settled has the current block's outcomes that are in no record yet.
	settled outcomelog.Encoder
	// encoder is memory that AppendRecord reuses.
	encoder ir.Encoder
	// recordCheckpoints ends with the checkpoint of the last history record, and retains one more than records.
	recordCheckpoints statemachine.Queue
}

// Open returns the Log in the store of context.
func Open(context *block.Context, tracker *restore.Tracker, table *links.Table, state *State) *Log {
	return &Log{
		block: context, restore: tracker, links: table, state: state,
		checkpoints:       context.Store.Queue("checkpoints"),
		events:            context.Store.Queue(statemachine.ColdPrefix + "events"),
		outcomes:          context.Store.Queue(statemachine.ColdPrefix + "outcomes"),
		records:           context.Store.Queue(statemachine.ColdPrefix + "history"),
		recordCheckpoints: context.Store.Queue(statemachine.ColdPrefix + "history-checkpoints"),
	}
}

// AppendCheckpoint stores the encoded checkpoint of the current block.
func (l *Log) AppendCheckpoint(statement []byte) { l.checkpoints.Append(statement) }

// GetNextEventIndex returns the index that AppendEvents gives its record.
func (l *Log) GetNextEventIndex() uint64 { return l.events.Next() }

// AppendEvents stores the events of the current block.
func (l *Log) AppendEvents(record []byte) { l.events.Append(record) }

// GetFirstRecordIndex returns the stored index of the oldest retained history record.
func (l *Log) GetFirstRecordIndex() uint64 { return l.records.First() }

// StartEntry precedes the first block of a log entry, so that no record refers to a cover in an earlier entry's.
func (l *Log) StartEntry() { clear(l.state.StoredCovers) }

// AppendRecord stores the decisions of the current block with their covers, and returns their stored index.
func (l *Log) AppendRecord(history *ir.History) uint64 {
	l.state.StoredCovers.AttachCovers(history, l.records.Next())
	l.block.Record = l.encoder.AppendHistory(l.block.Record[:0], history)
	historyIndex := l.records.AppendDerived(l.block.Record, statemachine.Derivation{Sources: l.encoder.GetSources()})
	l.encoder.Reset()
	if l.block.HasRulesV4() {
		l.recordCheckpoints.Append(history.Checkpoint.Encode())
	}
	return historyIndex
}

func (l *Log) getLogQueue(log inspect.Log) statemachine.Queue {
	switch log {
	case inspect.LogHistory:
		return l.restore.AddLogOffset(l.records)
	case inspect.LogOutcomes:
		return l.outcomes // Its cursors detect a restore by themselves.
	default:
		return l.restore.AddLogOffset(l.events)
	}
}

// LocateLog implements the method of inspect.Gateway.
func (l *Log) LocateLog(log inspect.Log, after uint64, maxBytes int) inspect.Page {
	queue := l.getLogQueue(log)
	page := inspect.Page{First: max(min(after, queue.Next()-1)+1, queue.First()), Next: queue.Next()}
	for index := page.First; index < page.Next; {
		located := queue.Locate(index)
		maxBytes -= located.Size
		if maxBytes >= 0 || index == page.First {
			page.Ranges = append(page.Ranges, located)
		}
		if maxBytes <= 0 {
			break
		}
		index += uint64(located.Count)
	}
	return page
}

// ReadLog implements the method of inspect.Gateway.
func (l *Log) ReadLog(log inspect.Log, after uint64, maxBytes int) inspect.Page {
	queue, page := l.getLogQueue(log), l.LocateLog(log, after, maxBytes)
	for _, located := range page.Ranges {
		for range located.Count {
			page.Records = append(page.Records, queue.Read(page.First+uint64(len(page.Records))))
		}
	}
	page.Ranges = nil
	return page
}
