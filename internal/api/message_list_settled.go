package api

import (
	"context"
	"math"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/outcomelog"
	"github.com/fallowmere/hopgate/ir"
)

// A page reads the outcome log backward in at most maxWindowCount windows, so its time is bounded.
const (
	maxWindowCount   = 32
	maxWindowRecords = 8192
	maxWindowBytes   = 256 << 10
)

// locateWindow locates up to recordCount records that end with lastIndex, or with its range. It is empty if that record
// is pruned or does not exist.
func locateWindow(gateway inspect.Gateway, lastIndex, recordCount uint64) (page inspect.Page, size int) {
	for ; ; recordCount /= 2 {
		page, size = gateway.LocateLog(inspect.LogOutcomes, lastIndex-min(recordCount, lastIndex), maxWindowBytes), 0
		if lastIndex < page.First || lastIndex >= page.Next {
			return inspect.Page{First: page.First, Next: page.Next}, 0
		}
		endIndex := page.First
		for position, located := range page.Ranges {
			if endIndex, size = endIndex+uint64(located.Count), size+located.Size; endIndex > lastIndex {
				page.Ranges = page.Ranges[:position+1]
				return page, size
			}
		}
	}
}

// readWindow returns the records of locateWindow up to lastIndex.
func (l *messageLister) readWindow(ctx context.Context, lastIndex, recordCount uint64) (inspect.Page, *ir.Error) {
	page, err := readReserved(ctx, l.server, func(gateway inspect.Gateway) (inspect.Page, int) {
		l.registry = gateway.GetRegistry()
		return locateWindow(gateway, lastIndex, recordCount)
	})
	if err == nil && page.Load() != nil { // The actor finds the record's new location, or handles the storage fault.
		page, _, err = read(ctx, l.server, func(gateway inspect.Gateway) (inspect.Page, *ir.Error) {
			return gateway.ReadLog(inspect.LogOutcomes, lastIndex-1, 0), nil
		})
	}
	page.Records = page.Records[:min(uint64(len(page.Records)), lastIndex+1-min(page.First, lastIndex+1))]
	return page, err
}

// readFirstRecord returns the index and the time of the first retained record from minIndex on, or those of a record
// that the ledger would append now.
func (l *messageLister) readFirstRecord(ctx context.Context, minIndex uint64) (index uint64, blockTime ir.Time, err *ir.Error) {
	page, err := readReserved(ctx, l.server, func(gateway inspect.Gateway) (inspect.Page, int) {
		blockTime = l.server.getLedgerTime()
		return gateway.LocateLog(inspect.LogOutcomes, minIndex-1, 0), maxWindowBytes
	})
	if err == nil {
		err = l.server.loadPage(ctx, inspect.LogOutcomes, &page)
	}
	if err != nil {
		return 0, 0, err
	}
	if len(page.Records) > 0 {
		var record outcomelog.Record
		if err := record.Decode(page.Records[0]); err != nil {
			return 0, 0, ir.AsError(err, ir.CodeInternal)
		}
		blockTime = record.Time
	}
	return page.First, blockTime, nil
}

// findLastIndex returns the index of the newest record before filter.Until, which may be pruned, or 0.
func (l *messageLister) findLastIndex(ctx context.Context) (uint64, *ir.Error) {
	low := uint64(1)
	high, _, err := l.readFirstRecord(ctx, math.MaxUint64)
	for err == nil && low < high && !l.filter.Until.IsZero() {
		middle := low + (high-low)/2
		var blockTime ir.Time
		if _, blockTime, err = l.readFirstRecord(ctx, middle); l.filter.IsTooLate(blockTime) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return high - 1, err
}

// addSettled continues backward through the outcome log.
func (l *messageLister) addSettled(ctx context.Context) (err *ir.Error) {
	if l.filter.Verdicts&outcomelog.SettledVerdicts == 0 {
		l.phase = phaseDone
		return nil
	}
	lastIndex := l.settled.Index
	if lastIndex == 0 {
		if lastIndex, err = l.findLastIndex(ctx); err != nil {
			return err
		}
	}
	for range maxWindowCount {
		window, err := l.readWindow(ctx, lastIndex, maxWindowRecords)
		switch {
		case err != nil:
			return err
		case lastIndex >= window.Next:
			return newLostTokenError()
		case len(window.Records) == 0:
			l.phase = phaseDone
			return nil
		}
		if isPageDone, err := l.addWindow(window); err != nil || isPageDone {
			return err
		}
		lastIndex = window.First - 1
	}
	return nil
}

func newLostTokenError() *ir.Error {
	return ir.Errorf(ir.CodeCursorAhead, "the outcome log does not have the position of page_token: the ledger was "+
		"restored from an earlier backup, or the token is of another network; start the list again")
}

// addWindow adds the matches of window, newest first. The page ends only at a further match, so that a full last page
// has no token.
func (l *messageLister) addWindow(window inspect.Page) (isPageDone bool, _ *ir.Error) {
	var record outcomelog.Record
	for offset := len(window.Records) - 1; offset >= 0; offset-- {
		if err := record.Decode(window.Records[offset]); err != nil {
			return false, ir.AsError(err, ir.CodeInternal)
		}
		cursor, entryCount := &l.settled, uint64(len(record.Entries))
		if index := window.First + uint64(offset); index != cursor.Index {
			cursor.Index, cursor.Time, cursor.Count = index, record.Time, entryCount
		} else if record.Time != cursor.Time || cursor.Count > entryCount {
			return false, newLostTokenError()
		}
		if l.filter.IsTooEarly(record.Time) {
			l.phase = phaseDone
			return true, nil
		}
		for ; cursor.Count > 0; cursor.Count-- {
			entry := &record.Entries[cursor.Count-1]
			if l.isFull() && l.filter.MatchEntry(entry) {
				return true, nil
			}
			l.addMatch(entry, record.Time)
		}
	}
	return false, nil
}
