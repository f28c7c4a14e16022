package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// startSuffix ends the name of an empty file in an incarnation's directory. The name begins with a start index: an
// index of an earlier incarnation, below whose position both incarnations have the same records.
const startSuffix = ".start"

// matchSuffix replaces startSuffix if the archiver has compared the record before the start index. A checkpoint's
// root covers the ledger's state, so equal records have equal predecessors, even after a fork.
const matchSuffix = ".match"

// saveStartIndexes skips an index of 0, which means unknown.
func saveStartIndexes(directory string, indexes []uint64) (err error) {
	for _, index := range indexes {
		if index > 0 && err == nil {
			err = atomicfile.Write(segment{directory: directory, firstIndex: index}.getPath(startSuffix), nil, fileMode)
		}
	}
	return err
}

// getStartIndex returns the start index that follows the record with checkpoint and index. The incarnation that wrote
// the record had all its predecessors.
func getStartIndex(checkpoint ir.Checkpoint, index uint64) uint64 {
	return checkpoint.GetIncarnation().GetOffset() + index%ir.IncarnationSpan + 1
}

// loadStartIndexes returns the start indexes of directory's start files and of its first record. A lookup reports the
// files that cannot be read.
func loadStartIndexes(directory string) (indexes []uint64) {
	markers, _ := listNumberedFiles(directory, startSuffix)
	for _, marker := range markers {
		indexes = append(indexes, marker.firstIndex)
	}
	segments, _ := listSegments(directory)
	if len(segments) == 0 {
		return indexes
	}
	if checkpoint, index, err := segments[0].readCheckpoint(int64(len(segmentHeader))); err == nil {
		indexes = append(indexes, getStartIndex(checkpoint, index))
	}
	return indexes
}

// computeCommonPrefixes returns, for each incarnation before current, a position below which it has the records of
// current. Equality of prefixes is symmetric and transitive. unsaved has further start indexes of current.
func computeCommonPrefixes(root string, ledger *registry.Ledger, current ir.Incarnation, unsaved []uint64) []uint64 {
	startIndexes := map[ir.Incarnation][]uint64{current: unsaved}
	minIndex := findFirstUnforkedIncarnation(root, ledger.ID, current).GetOffset()
	for later := current; later > 0; later-- {
		directory := getLedgerDirectory(root, ledger, later)
		indexes := append(loadStartIndexes(directory), startIndexes[later]...)
		indexes = slices.DeleteFunc(indexes, func(index uint64) bool { return index < minIndex })
		matches, _ := listNumberedFiles(directory, matchSuffix)
		for _, match := range matches {
			indexes = append(indexes, match.firstIndex)
		}
		startIndexes[later] = indexes
	}
	ends := make([]uint64, current+1)
	ends[current] = ir.IncarnationSpan
	for range current { // A path between two incarnations has at most this many start indexes.
		for later, indexes := range startIndexes {
			for _, index := range indexes {
				if earlier, end := ir.Incarnation(index/ir.IncarnationSpan), index%ir.IncarnationSpan; earlier < later {
					ends[earlier] = max(ends[earlier], min(ends[later], end))
					ends[later] = max(ends[later], min(ends[earlier], end))
				}
			}
		}
	}
	return ends[:current]
}

// countInheritedRecords returns how many of the first records of current the directory of an earlier incarnation
// reaches. A lookup reports that directory's own gaps. Its records after the common prefix are those of lost blocks,
// whose positions the ledger has reused.
func countInheritedRecords(root string, ledger *registry.Ledger, current ir.Incarnation, unsaved ...uint64) uint64 {
	next := uint64(1)
	for earlier, end := range slices.Backward(computeCommonPrefixes(root, ledger, current, unsaved)) {
		segments, err := listSegments(getLedgerDirectory(root, ledger, ir.Incarnation(earlier)))
		if err != nil || len(segments) == 0 || end <= next {
			continue
		}
		last := segments[len(segments)-1]
		if scan, err := last.scanRecords(); err == nil {
			next = max(next, min(last.getNextIndex(scan.entries)%ir.IncarnationSpan, end))
		}
	}
	return next - 1
}

// fetchStartIndexes returns backupNext, which the ledger reports. If the ledger has pruned records after lastPosition,
// at which the directory ends, it adds the start index of the oldest retained record, and compares that record.
func (c *copier) fetchStartIndexes(ctx context.Context, bounds client.LogBounds, backupNext, lastPosition uint64) ([]uint64, error) {
	indexes, position := []uint64{backupNext}, bounds.First%ir.IncarnationSpan
	if c.incarnation == 0 || position <= lastPosition+1 || bounds.First == bounds.Next {
		return indexes, nil
	}
	checkpoint, err := c.readCheckpoint(ctx, bounds.First)
	if err != nil || checkpoint.GetIncarnation() >= c.incarnation {
		return indexes, err
	}
	indexes = append(indexes, getStartIndex(checkpoint, bounds.First))
	return indexes, c.compareEarlierDirectories(ctx, position, checkpoint, indexes)
}

// readCheckpoint returns the checkpoint of the ledger's history record at index.
func (c *copier) readCheckpoint(ctx context.Context, index uint64) (checkpoint ir.Checkpoint, err error) {
	readCtx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	err = c.Client.FollowLog(readCtx, c.ledger.Name, client.LogHistory, index-1, func(received uint64, encoded []byte) (err error) {
		if received != index {
			return ir.Errorf(ir.CodePruned, "history record %d is pruned", index)
		}
		checkpoint, err = ir.DecodeHistoryCheckpoint(encoded)
		return cmp.Or(err, errComplete)
	})
	switch {
	case errors.Is(err, errComplete):
		return checkpoint, nil
	case readCtx.Err() != nil && ctx.Err() == nil:
		return checkpoint, ir.Errorf(ir.CodeUnavailable, "history record %d has not arrived within %v", index, stallTimeout)
	}
	return checkpoint, err
}
