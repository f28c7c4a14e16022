package archive

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// directorySearch is the result of searching one directory for a message. The other fields apply if found is nil.
type directorySearch struct {
	found        *record
	segmentCount int
	// absent has the ranges that no segment covers, up to the synced index, the last checkpoint or the last record.
	absent []Gap
	// damage describes the damaged files.
	damage []string
}

// addAbsent adds the range from first to end - 1, unless it is empty or only the offset of a restore.
func (s *directorySearch) addAbsent(first, end uint64) {
	if first = max(first, getFirstIndex(end)); first < end {
		s.absent = append(s.absent, Gap{First: first, Last: end - 1})
	}
}

// searchDirectory looks for the record that holds id in directory's segments and saved tails.
func searchDirectory(directory string, id ir.MessageID) (search directorySearch, err error) {
	// A running archiver writes the synced index after the records, and a checkpoint before the segment that follows it.
	endIndex := loadSyncedIndex(directory)
	if checkpoints, _ := listNumberedFiles(directory, checkpointSuffix); len(checkpoints) > 0 {
		endIndex = max(endIndex, checkpoints[len(checkpoints)-1].firstIndex)
	}
	segments, err := listSegments(directory)
	if err != nil {
		return search, err
	}
	search.segmentCount = len(segments)
	var nextIndex uint64
	var firstScanErr error
	for position, current := range segments {
		search.addAbsent(nextIndex, current.firstIndex)
		var entries []entry
		nextIndex, entries, err = current.readIndex(id)
		// The last segment may have grown since an interrupted archiver wrote its index, and a backup may have
		// restored the records that an index lacks.
		if err != nil || position == len(segments)-1 || nextIndex < segments[position+1].firstIndex ||
			current.countLostRecords(entries) > 0 {
			scan, scanErr := current.scanRecords()
			switch {
			case scanErr == nil:
				nextIndex, entries = current.getNextIndex(scan.entries), scan.entries
			case err == nil: // The index remains usable.
				search.damage = append(search.damage, scanErr.Error())
			default:
				entries, firstScanErr = nil, cmp.Or(firstScanErr, scanErr)
			}
			if scan.isDamaged {
				search.damage = append(search.damage,
					fmt.Sprintf("%s is incomplete or damaged at offset %d", current.getPath(segmentSuffix), scan.intactSize))
			}
		}
		if lostCount := current.countLostRecords(entries); lostCount > 0 {
			search.damage = append(search.damage, fmt.Sprintf("%s lacks %d damaged records", current.getPath(segmentSuffix), lostCount))
		}
		if match := slices.IndexFunc(entries, func(candidate entry) bool { return candidate.hasMessage(id) }); match >= 0 {
			search.found, err = current.readRecord(entries[match].offset)
			return search, err
		}
	}
	if search.found = findTailRecord(directory, id); search.found != nil {
		return search, nil
	}
	search.addAbsent(nextIndex, endIndex)
	return search, firstScanErr
}
