package explorer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

// A scan reads the event log backward in ranges. The first has minScannedBlocks records, and each further one
// scanGrowthFactor times as many, up to maxScannedBlocks.
const (
	minScannedBlocks = 8
	scanGrowthFactor = 5
	maxScannedBlocks = 200
	// maxRangeEvents is the expected number of events from which the ranges of a search no longer grow.
	maxRangeEvents = 100_000
)

// errComplete ends an iteration early.
var errComplete = errors.New("iteration is complete")

// eventPosition is the index of a record of the event log, and of an event in it.
type eventPosition struct {
	record uint64
	event  int
}

type execution struct {
	ID       string    `json:"id"`
	Verdict  string    `json:"verdict"`
	Time     time.Time `json:"time"`
	Channel  string    `json:"channel"`
	position eventPosition
}

// executionLog is the newest decisions, oldest first, up to the event record at cursor.
type executionLog struct {
	Entries []execution `json:"entries"`
	cursor  uint64
}

// decisionScan finds the newest limit decisions that pass isMatch, before the position end and after the
// record minAfter.
type decisionScan struct {
	ledgerReader
	end      eventPosition
	minAfter uint64
	limit    int
	isMatch  func(*execution) bool

	// entries is ordered oldest first.
	entries []execution
	// rangeCount and eventCount are the records and the events of the last range.
	rangeCount, eventCount uint64
}

func (s *decisionScan) isDone() bool { return len(s.entries) == s.limit || s.end.record <= s.minAfter }

// scanRange reads the next range, and moves end to where a further scan continues.
func (s *decisionScan) scanRange(ctx context.Context) error {
	s.rangeCount = min(max(s.rangeCount*scanGrowthFactor, minScannedBlocks), maxScannedBlocks)
	after := s.end.record - min(s.rangeCount, s.end.record-s.minAfter)
	s.eventCount = 0
	var found []execution
	err := s.network.FollowEvents(ctx, s.name, after, func(block *event.Block) error {
		s.eventCount += uint64(len(block.Events))
		for index := range block.Events {
			e := &block.Events[index]
			if e.Kind != event.Decided || block.Index >= s.end.record && index >= s.end.event {
				continue
			}
			entry := execution{
				ID: s.network.FormatMessageID(e.ID), Verdict: e.Verdict.String(), Time: block.Time.Std(),
				Channel: e.Message.Channel, position: eventPosition{record: block.Index, event: index},
			}
			if s.isMatch(&entry) {
				found = append(keepLast(found, s.limit-1), entry)
			}
		}
		if block.Index >= s.end.record {
			return errComplete
		}
		return nil
	})
	if ir.GetCode(err) == ir.CodePruned {
		s.minAfter = after
	} else if !errors.Is(err, errComplete) {
		return err
	}
	s.entries, s.end = keepLast(append(found, s.entries...), s.limit), eventPosition{record: after, event: math.MaxInt}
	if len(s.entries) == s.limit {
		s.end = s.entries[0].position
	}
	return nil
}

func (r ledgerReader) startScan(ctx context.Context, limit int, isMatch func(*execution) bool) (*decisionScan, error) {
	bounds, err := r.network.GetLogBounds(ctx, r.name, client.LogEvents)
	return &decisionScan{
		ledgerReader: r, limit: limit, isMatch: isMatch,
		end: eventPosition{record: max(bounds.Next, 1) - 1, event: math.MaxInt}, minAfter: max(bounds.First, 1) - 1,
	}, err
}

func (r ledgerReader) fetchExecutions(ctx context.Context, previous executionLog) (executionLog, error) {
	scan, err := r.startScan(ctx, maxListedMessages, func(*execution) bool { return true })
	last := scan.end.record
	if last < previous.cursor || last/ir.IncarnationSpan != previous.cursor/ir.IncarnationSpan {
		previous = executionLog{} // The ledger was restored from a backup.
	}
	scan.minAfter = max(scan.minAfter, previous.cursor)
	for err == nil && !scan.isDone() && scan.rangeCount < maxScannedBlocks {
		err = scan.scanRange(ctx)
	}
	return executionLog{
		Entries: keepLast(slices.Concat(previous.Entries, scan.entries), maxListedMessages),
		cursor:  last,
	}, err
}

// listDecisions lists a ledger's retained decisions, newest first. A cursor is an eventPosition.
func (s *server) listDecisions(r *http.Request) (any, error) {
	query := r.URL.Query()
	name, search := query.Get("ledger"), newTextFilter(r)
	if _, err := s.network.Registry().ResolveLedger(name); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), scanTimeout+fetchTimeout)
	defer cancel()
	scan, err := ledgerReader{network: s.network, name: name}.startScan(ctx, pageLength, func(entry *execution) bool {
		return search.matchText(entry.ID, entry.Channel, entry.Verdict)
	})
	if cursor := query.Get("cursor"); cursor != "" && err == nil {
		last := scan.end.record
		_, err := fmt.Sscanf(cursor, "%d-%d", &scan.end.record, &scan.end.event)
		if err != nil || scan.end.record > last {
			return nil, ir.Errorf(ir.CodeInvalidArgument, "cursor %.40q is not from a page of this list", cursor)
		}
	}
	for start := time.Now(); err == nil && !scan.isDone() && time.Since(start) < scanTimeout; {
		scan.rangeCount = min(scan.rangeCount, scan.rangeCount*maxRangeEvents/max(scan.eventCount*scanGrowthFactor, 1))
		err = scan.scanRange(ctx)
	}
	overview := &s.getCaches(name).overview
	refreshAll(s.lifetime, overview)
	list, totals := newList[execution](), overview.getResult().Value.getLatest().GetTotals()
	slices.Reverse(scan.entries)
	list.Rows, list.Total = append(list.Rows, scan.entries...), totals.GetExecuted()+totals.GetFailed()
	list.IsUpperBound = search != ""
	if scan.end.record > scan.minAfter {
		list.Next = fmt.Sprintf("%d-%d", scan.end.record, scan.end.event)
	} else {
		// A restore renumbers the records: an older cursor is then below minAfter.
		list.IsPruned = scan.minAfter%ir.IncarnationSpan > 0 || scan.end.record < scan.minAfter
	}
	return list, err
}
