package archive

import (
	"cmp"
	"context"
	"errors"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// startSuffix ends the name of an empty file in an incarnation's directory. The name starts with the index of the first
// record that the directory of an earlier incarnation does not cover, with the offset of that earlier incarnation.
const startSuffix = ".start"

func saveStartIndex(directory string, index uint64) error {
	return atomicfile.Write(segment{directory: directory, firstIndex: index}.getPath(startSuffix), nil, fileMode)
}

// countInheritedRecords returns how many of the first records of incarnation the archiver has skipped, and the
// directory of an earlier incarnation still reaches.
func countInheritedRecords(root string, ledger *registry.Ledger, incarnation ir.Incarnation) (count uint64) {
	// The caller reports an unreadable directory.
	markers, _ := listNumberedFiles(getLedgerDirectory(root, ledger, incarnation), startSuffix)
	for _, marker := range markers {
		count = max(count, countBackupRecords(root, ledger, marker.firstIndex))
	}
	return count
}

// countBackupRecords returns how many of the ledger's first records the directory of an earlier incarnation reaches.
// That directory's records from backupNext on are those of lost blocks, whose positions the ledger has reused.
func countBackupRecords(root string, ledger *registry.Ledger, backupNext uint64) uint64 {
	incarnation := ir.Incarnation(backupNext / ir.IncarnationSpan)
	segments, err := listSegments(getLedgerDirectory(root, ledger, incarnation))
	if err != nil || len(segments) == 0 || backupNext == 0 {
		return 0
	}
	last := segments[len(segments)-1]
	scan, err := last.scanRecords()
	if err != nil {
		return 0
	}
	return min(last.getNextIndex(scan.entries)%ir.IncarnationSpan, backupNext%ir.IncarnationSpan) - 1
}

// selectBackupNext returns an index of an earlier incarnation below which the ledger's records are that incarnation's.
// The ledger reports only backupNext, whose incarnation may never have been archived. The oldest retained record gives
// another such index, because the incarnation that wrote it had all its predecessors.
func (c *copier) selectBackupNext(ctx context.Context, bounds client.LogBounds, backupNext uint64) (uint64, error) {
	root, prunedCount := string(c.archive.directory), bounds.First%ir.IncarnationSpan-1
	if backupNext < ir.IncarnationSpan || prunedCount+1 >= backupNext%ir.IncarnationSpan {
		return backupNext, nil // No retained record precedes the backup's incarnation.
	}
	backupCount := countBackupRecords(root, c.ledger, backupNext)
	if backupCount >= prunedCount {
		return backupNext, nil
	}
	checkpoint, err := c.readCheckpoint(ctx, bounds.First)
	if err != nil {
		return 0, err
	}
	earlierNext := checkpoint.GetIncarnation().GetOffset() + prunedCount + 1
	if earlierNext < backupNext && countBackupRecords(root, c.ledger, earlierNext) > backupCount {
		return earlierNext, nil
	}
	return backupNext, nil
}

// readCheckpoint returns the checkpoint of the ledger's history record at index.
func (c *copier) readCheckpoint(ctx context.Context, index uint64) (checkpoint ir.Checkpoint, err error) {
	readCtx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	err = c.Client.FollowLog(readCtx, c.ledger.Name, client.LogHistory, index-1, func(_ uint64, encoded []byte) (err error) {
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
