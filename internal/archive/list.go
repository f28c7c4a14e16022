package archive

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/outcomelog"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// errTooEarly ends a scan at the first record before the filter's range.
var errTooEarly = errors.New("the record precedes the range")

// coverage is how much of a ledger's history an archive has.
type coverage struct {
	// NextIndex follows the last record of the newest incarnation, and LastTime is the time of the newest record.
	NextIndex uint64
	LastTime  time.Time
	// Defects describes the gaps and the damage.
	Defects []string
}

// listDecisions calls visit for each decision of destination that filter selects and whose source is in sources, newest
// first. No decision has a caller, so one without a sender matches any filter.Sender.
func (r *Reader) listDecisions(
	destination *registry.Ledger, sources map[ir.LedgerID]bool, filter outcomelog.Filter, visit func(*outcomelog.Entry, ir.Time) error,
) (covered coverage, err error) {
	scan := &decisionScan{reader: r, sources: sources, filter: filter, visit: visit}
	for offset := range destination.Incarnation + 1 {
		segments, err := listSegments(getLedgerDirectory(r.directory, destination, destination.Incarnation-offset))
		if err != nil {
			return covered, err
		}
		if offset == 0 && len(segments) > 0 {
			scan.NextIndex = segments[len(segments)-1].firstIndex
		}
		for _, current := range slices.Backward(segments) {
			if err := scan.readSegment(current); errors.Is(err, errTooEarly) {
				break
			} else if err != nil {
				return covered, err
			}
		}
	}
	_, defects, err := r.findFirstRecord(destination, ir.MessageID{}) // No record has that ID.
	scan.Defects = append(scan.Defects, defects...)
	return scan.coverage, err
}

type decisionScan struct {
	reader  *Reader
	sources map[ir.LedgerID]bool
	filter  outcomelog.Filter
	visit   func(*outcomelog.Entry, ir.Time) error
	coverage
}

// readSegment visits the intact records of current, and records its damage.
func (s *decisionScan) readSegment(current segment) error {
	if first, err := current.readRecord(int64(len(segmentHeader))); err == nil && !s.LastTime.IsZero() {
		if checkpoint, err := ir.DecodeHistoryCheckpoint(first.history); err == nil && s.filter.IsTooLate(checkpoint.Time) {
			return nil
		}
	}
	scan, err := current.scanRecords()
	if err != nil {
		s.Defects = append(s.Defects, err.Error())
	} else if scan.isDamaged {
		s.Defects = append(s.Defects, fmt.Sprintf("%s is incomplete or damaged at offset %d", current.getPath(segmentSuffix), scan.intactSize))
	}
	s.NextIndex = max(s.NextIndex, current.getNextIndex(scan.entries))
	for _, located := range slices.Backward(scan.entries) {
		if !s.LastTime.IsZero() && !slices.ContainsFunc(located.ranges, s.matchRange) {
			continue
		}
		found, err := current.readRecord(located.offset)
		if err == nil {
			err = s.visitRecord(found)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *decisionScan) matchRange(r idRange) bool {
	return s.sources[r.first.Source] && r.lastSequence >= s.filter.MinSequence &&
		(s.filter.Application == "" || s.filter.Application == r.first.Application)
}

func (s *decisionScan) visitRecord(found *record) error {
	checkpoint, err := ir.DecodeHistoryCheckpoint(found.history)
	if err != nil {
		return fmt.Errorf("record %d: %w", found.index, err)
	}
	if s.LastTime.IsZero() {
		s.LastTime = checkpoint.Time.Std()
	}
	if s.filter.IsTooEarly(checkpoint.Time) {
		return errTooEarly
	}
	if s.filter.IsTooLate(checkpoint.Time) {
		return nil
	}
	history, err := ir.DecodeHistory(s.reader.Registry.Network(), found.history)
	if err != nil {
		return fmt.Errorf("record %d: %w", found.index, err)
	}
	for index := range slices.Backward(history.Decisions) {
		decision := &history.Decisions[index]
		header, err := ir.DecodeHeader(decision.Packet.Header)
		if err != nil {
			return fmt.Errorf("record %d: %w", found.index, err)
		}
		entry := outcomelog.Entry{
			Origin:   outcomelog.Origin{Stream: header.ID.Stream, Sender: header.Sender, Channel: header.Channel},
			Sequence: header.ID.Sequence, Outcome: decision.Outcome,
		}
		filter := s.filter
		if header.Sender == "" {
			filter.Sender = ""
		}
		if s.sources[header.ID.Source] && filter.MatchEntry(&entry) {
			if err := s.visit(&entry, checkpoint.Time); err != nil {
				return err
			}
		}
	}
	return nil
}
