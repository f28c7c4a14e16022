package archive

import (
	"iter"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// listCovers yields the covers that the hops of history, the record of ledger at index, may have. After a restore or
// damage, the records of one log entry can be in several directories, so it reads those of every incarnation and
// their saved tails. The caller verifies each cover, so one from another record at the same position is harmless.
func (r *Reader) listCovers(ledger *registry.Ledger, history *ir.History, index uint64) iter.Seq2[*ir.Cover, error] {
	return func(yield func(*ir.Cover, error) bool) {
		yieldAll := func(covers []*ir.Cover) bool {
			for _, cover := range covers {
				if !yield(cover, nil) {
					return false
				}
			}
			return true
		}
		if !yieldAll(history.Covers) {
			return
		}
		end := getPosition(index)
		first := end - min(end, history.CoverDistance)
		for incarnation := range ledger.Incarnation + 1 {
			directory := getLedgerDirectory(r.directory, ledger, incarnation)
			for _, searched := range append([]string{directory}, listTailDirectories(directory)...) {
				for earlier := range listRecordsInRange(searched, first, end) {
					covers, _ := ir.DecodeHistoryCovers(earlier.history) // A malformed record has no valid cover.
					if !yieldAll(covers) {
						return
					}
				}
			}
		}
	}
}

// listRecordsInRange yields the intact records in directory with a position from first to end - 1, also those behind
// a damaged header.
func listRecordsInRange(directory string, first, end uint64) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		segments, _ := listSegments(directory) // A file that cannot be read is like one that lacks the records.
		for number, current := range segments {
			isBeforeRange := number+1 < len(segments) && getPosition(segments[number+1].firstIndex) <= first &&
				getFirstIndex(segments[number+1].firstIndex) == getFirstIndex(current.firstIndex)
			if isBeforeRange || getPosition(current.firstIndex) >= end {
				continue
			}
			for candidate := range current.listIntactRecords() {
				if position := getPosition(candidate.index); first <= position && position < end && !yield(candidate) {
					return
				}
			}
		}
	}
}
