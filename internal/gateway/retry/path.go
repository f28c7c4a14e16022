package retry

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// OverdueSlack is the least time by which an overdue attempt follows its expected acknowledgement. It covers a
	// leader change or a relayer failover, neither of which should cause a retry.
	OverdueSlack       ir.Duration = 2000
	overdueSlackPerHop ir.Duration = 250

	// A failed path is not used again for minHoldDown, or for lossHoldDown if it loses only some attempts and so
	// answers probes. The time doubles with each failure that follows the last within maxHoldDown of its end.
	minHoldDown, lossHoldDown, maxHoldDown = 4 * ir.Second, 16 * ir.Second, 10 * ir.Minute
	// These bound the records in Stream.Paths. A failed path without a record looks untested, so a search among more
	// than maxFailedPaths of them would return to the fastest ones and never reach the others.
	maxWorkingPaths, maxFailedPaths = 32, 256
)

// condition ranks paths. A lower one is better.
type condition uint8

const (
	// conditionWorking is that of a path without evidence of a fault.
	conditionWorking condition = iota
	// conditionDegraded is that of a path that answers, but late or not to every attempt.
	conditionDegraded
	// conditionOneWay is that of a path whose reverse has a stopped link, so that it delivers but does not answer.
	conditionOneWay
	// conditionDown is that of a path that has a stopped link, or has timed out without an answer.
	conditionDown
)

// isUsable reports whether a path with the condition gets resends.
func (c condition) isUsable() bool { return c <= conditionDegraded }

// pathRecord is what a stream's acknowledgements and timeouts say of one path.
type pathRecord struct {
	Path ir.Path
	// Condition ignores the reports, and is never conditionOneWay.
	Condition condition `json:",omitempty"`
	// FailedAt is when the path last ceased to work, and FailureCount how often it has done so in a row.
	FailedAt     ir.Time `json:",omitempty"`
	FailureCount int     `json:",omitempty"`
	// HoldUntil is when the path may first work again.
	HoldUntil ir.Time `json:",omitempty"`
	// AnsweredAt is the time of the last acknowledgement. An attempt at AnsweredThrough or later has been answered.
	// Links are FIFO, so an earlier attempt without an answer is lost.
	AnsweredAt, AnsweredThrough ir.Time `json:",omitempty"`
	// FirstProbe is the oldest probe that is not known to be answered, and LastProbe the newest of all.
	FirstProbe, LastProbe probe `json:",omitzero"`
}

// findPath returns the record of path, or nil.
func (stream *Stream) findPath(path ir.Path) *pathRecord {
	for _, record := range stream.Paths {
		if record.Path == path {
			return record
		}
	}
	return nil
}

// openPath returns the record of path. A new one may replace the least recently used, and so invalidates the others.
func (stream *Stream) openPath(path ir.Path) *pathRecord {
	record := stream.findPath(path)
	if record != nil {
		return record
	}
	stream.evictPath(true, maxWorkingPaths)
	stream.evictPath(false, maxFailedPaths)
	record = &pathRecord{Path: path}
	stream.Paths = append(stream.Paths, record)
	return record
}

// evictPath deletes the least recently used record of the working or else the failed paths, if there are maxCount.
func (stream *Stream) evictPath(isWorking bool, maxCount int) {
	records := slices.DeleteFunc(slices.Clone(stream.Paths), func(r *pathRecord) bool {
		return (r.Condition == conditionWorking) != isWorking
	})
	if len(records) >= maxCount {
		getLastUse := func(r *pathRecord) ir.Time { return max(r.AnsweredAt, r.FailedAt, r.LastProbe.Time) }
		oldest := slices.MinFunc(records, func(a, b *pathRecord) int { return cmp.Compare(getLastUse(a), getLastUse(b)) })
		stream.Paths = slices.DeleteFunc(stream.Paths, func(r *pathRecord) bool { return r == oldest })
	}
}

// GetRoundTrip returns the block time from an attempt over path until it is overdue.
func (s *Scheduler) GetRoundTrip(path ir.Path) ir.Duration {
	floor := routing.GetFloor(s.block.Registry, path)
	finalityDelay := s.block.Registry.GetProfile(path[path.Len()-1]).To.FinalityDelay
	slack := OverdueSlack + overdueSlackPerHop*ir.Duration(path.Len()) + floor/20
	return 2*(floor+s.sumBlockIntervals(path)) - s.block.Ledger.FinalityDelay - finalityDelay +
		getAcknowledgementDelay(finalityDelay) + slack
}

// getAcknowledgementDelay returns the most block time from an attempt's arrival at a destination with finalityDelay to
// its acknowledgement. A destination that only receives has no regular block until its leader reads the timer, and that
// requires the finality of its last regular block, which may follow the arrival by less than the interval.
func getAcknowledgementDelay(finalityDelay ir.Duration) ir.Duration {
	const interval = streamrules.AcknowledgementInterval
	return max(interval, min(interval, finalityDelay)+finalityDelay)
}

// sumBlockIntervals adds up the configured block intervals of the ledgers on path. The slack covers the default ones.
func (s *Scheduler) sumBlockIntervals(path ir.Path) ir.Duration {
	sum := s.block.Ledger.BlockInterval
	for _, link := range path.Links() {
		sum += s.block.Registry.GetProfile(link).To.BlockInterval
	}
	return sum
}

// hasRecentAnswer reports whether record, which may be nil, has an acknowledgement within its path's round trip.
func (s *Scheduler) hasRecentAnswer(record *pathRecord) bool {
	return record != nil && s.block.Time.Sub(record.AnsweredAt) <= s.GetRoundTrip(record.Path)
}

// getCondition returns the condition of path by both the table and the stream's record.
func (s *Scheduler) getCondition(stream *Stream, path ir.Path) condition {
	return s.combineConditions(s.summarizeLinks(path), stream.findPath(path))
}

func (s *Scheduler) combineConditions(links linkSummary, record *pathRecord) condition {
	switch {
	case record == nil:
		return links.condition
	case links.stoppedAt != 0 && record.AnsweredThrough > links.stoppedAt && s.hasRecentAnswer(record):
		return max(record.Condition, conditionDegraded) // The report of the stop is false.
	}
	return max(record.Condition, links.condition)
}

// setCondition changes the condition of record, which concerns all groups of stream.
func (stream *Stream) setCondition(record *pathRecord, next condition) {
	if record.Condition != next {
		record.Condition = next
		for _, group := range stream.Groups {
			group.RouteExpiresAt = 0
		}
	}
}

// failPath records that an attempt at sentAt has timed out, which leaves the path of record in condition next.
// That counts against the path's links unless a report explains it. Only the first timeout of a series does, so that
// messages which fail on every path keep no other stream off a link.
func (s *Scheduler) failPath(stream *Stream, record *pathRecord, sentAt ir.Time, next condition, holdDown ir.Duration) {
	now, wasWorking := s.block.Time, record.Condition == conditionWorking
	if wasWorking {
		if now.Sub(record.HoldUntil) > maxHoldDown {
			record.FailureCount = 0
		}
		record.FailedAt = now
		record.FailureCount++
	}
	if wasWorking || next == conditionDegraded {
		record.HoldUntil = max(record.HoldUntil, now.Add(min(holdDown<<min(record.FailureCount-1, 16), maxHoldDown)))
	}
	stream.setCondition(record, next)
	if !wasWorking || record.Path[0].IsSettlement() || s.hasReportedFault(record.Path, sentAt) {
		return
	}
	s.state.Version++
	for _, id := range record.Path.Links() {
		link := collections.OpenEntry(&s.state.Links, id)
		link.FailureCount++
		link.HoldUntil = max(link.HoldUntil, record.HoldUntil)
	}
	clear(s.summaries)
}

// restorePath records the evidence that the path of record works, for it and for each link whose hold-down has ended.
func (s *Scheduler) restorePath(stream *Stream, record *pathRecord) {
	if s.block.Time >= record.HoldUntil {
		stream.setCondition(record, conditionWorking)
	}
	for _, id := range record.Path.Links() {
		if link := s.state.Links[id]; link != nil && link.FailureCount > 0 && s.block.Time >= link.HoldUntil {
			link.FailureCount = 0
			s.state.Version++
			clear(s.summaries)
		}
	}
}
