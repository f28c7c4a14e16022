package archive

import (
	"context"
	"os"
	"slices"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
)

// getForkMarkerPath names an empty file that exists if incarnation or an earlier one has had two histories, as after a
// start from old disks without a restore. The numbers of those incarnations then do not identify their records.
func getForkMarkerPath(root string, ledger ir.LedgerID, incarnation ir.Incarnation) string {
	return getSegmentMarkerPath(root, ledger, incarnation) + ".fork"
}

// findFirstUnforkedIncarnation returns the incarnation that follows the last fork marker before current, or 0.
func findFirstUnforkedIncarnation(root string, ledger ir.LedgerID, current ir.Incarnation) ir.Incarnation {
	for ; current > 0; current-- {
		if _, err := os.Stat(getForkMarkerPath(root, ledger, current-1)); err == nil {
			break
		}
	}
	return current
}

// findLastCheckpoint returns the checkpoint and the position of directory's last intact record up to maxPosition. The
// position is 0 if there is none. It skips the files that cannot be read, which a lookup reports.
func findLastCheckpoint(directory string, maxPosition uint64) (ir.Checkpoint, uint64) {
	segments, _ := listSegments(directory)
	for _, current := range slices.Backward(segments) {
		if current.firstIndex%ir.IncarnationSpan > maxPosition {
			continue
		}
		scan, _ := current.scanRecords()
		for _, located := range slices.Backward(scan.entries) {
			if position := located.index % ir.IncarnationSpan; position <= maxPosition {
				if checkpoint, _, err := current.readCheckpoint(located.offset); err == nil {
					return checkpoint, position
				}
			}
		}
	}
	return ir.Checkpoint{}, 0
}

// readCheckpoint returns the checkpoint and the index of the record at offset.
func (s segment) readCheckpoint(offset int64) (ir.Checkpoint, uint64, error) {
	found, err := s.readRecord(offset)
	if err != nil {
		return ir.Checkpoint{}, 0, err
	}
	checkpoint, err := ir.DecodeHistoryCheckpoint(found.history)
	return checkpoint, found.index, err
}

// checkOverlap saves a fork marker and fails if the checkpoint of the ledger's record at index differs from archived.
func (c *copier) checkOverlap(ctx context.Context, index uint64, archived ir.Checkpoint) error {
	checkpoint, err := c.readCheckpoint(ctx, index)
	if err != nil || checkpoint == archived {
		return err
	}
	root := string(c.archive.directory)
	if err := c.saveComparison(ctx, getForkMarkerPath(root, c.ledger.ID, c.incarnation)); err != nil {
		return err
	}
	return ir.Errorf(ir.CodeInvalidArgument,
		"record %d in %s differs from the ledger's: it has lost history; run `hopgate ledger restore`",
		index, getLedgerDirectory(root, c.ledger, c.incarnation))
}

// compareEarlierDirectories compares checkpoint, which is that of the ledger's record at position, with each earlier
// directory's record there. It saves a match file if they are equal, and a fork marker if they differ within the common
// prefix that startIndexes and the saved files imply.
func (c *copier) compareEarlierDirectories(ctx context.Context, position uint64, checkpoint ir.Checkpoint, startIndexes []uint64) error {
	root := string(c.archive.directory)
	directory := getLedgerDirectory(root, c.ledger, c.incarnation)
	ends := computeCommonPrefixes(root, c.ledger, c.incarnation, startIndexes)
	for earlier := range c.incarnation {
		var err error
		switch archived, found := findLastCheckpoint(getLedgerDirectory(root, c.ledger, earlier), position); {
		case found != position:
		case archived == checkpoint:
			err = c.saveComparison(ctx, segment{directory, earlier.GetOffset() + position + 1}.getPath(matchSuffix))
		case position < ends[earlier]:
			err = c.saveComparison(ctx, getForkMarkerPath(root, c.ledger.ID, c.incarnation-1))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// saveComparison creates the empty file at path, unless the compared record may be that of another incarnation: a
// restore under rules version 2 reuses the indices.
func (c *copier) saveComparison(ctx context.Context, path string) error {
	restore, err := c.readRestore(ctx)
	if err != nil {
		return err
	}
	if err := checkIncarnation(ir.Incarnation(restore.GetIncarnation()), c.incarnation); err != nil {
		return err
	}
	return atomicfile.Write(path, nil, fileMode)
}

func checkIncarnation(current, expected ir.Incarnation) error {
	if current != expected {
		return ir.Errorf(ir.CodeRolledBack, "the ledger runs incarnation %d, expected %d", current, expected)
	}
	return nil
}
