package archive

import (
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
func countInheritedRecords(root string, ledger *registry.Ledger, incarnation ir.Incarnation) uint64 {
	markers, err := listNumberedFiles(getLedgerDirectory(root, ledger, incarnation), startSuffix)
	if err != nil || len(markers) == 0 {
		return 0 // findRecord reports an unreadable directory.
	}
	return countBackupRecords(root, ledger, markers[len(markers)-1].firstIndex)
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
