package archive

import (
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// checkpointSuffix ends the name of a file with the checkpoint of the ledger's record at the index in that name.
const checkpointSuffix = ".checkpoint"

// getPosition returns index without the offset of a restore. A restored record keeps its position.
func getPosition(index uint64) uint64 { return index % ir.IncarnationSpan }

// getFirstIndex returns the index of position 1 in the history that has index.
func getFirstIndex(index uint64) uint64 { return index - getPosition(index) + 1 }

// checkpointSet has checkpoints of one history by their records' indices.
type checkpointSet map[uint64]ir.Checkpoint

// save writes the lowest index first, so that a lookup can compare the range that each file shows to be absent.
func (s checkpointSet) save(directory string) error {
	for _, index := range slices.Sorted(maps.Keys(s)) {
		if err := writeFrameFile(segment{directory, index}.getPath(checkpointSuffix), s[index].Append(nil)); err != nil {
			return err
		}
	}
	return nil
}

// incarnationDirectory reads the checkpoints in the directory of one incarnation. It skips the files that cannot be
// read, which a lookup reports.
type incarnationDirectory struct {
	segments []segment
	// entries caches the scans of segments.
	entries map[segment][]entry
	// absent has the ranges that the segments lack.
	absent []Gap
	// checkpoints has the saved ones, and those of the records that follow absent.
	checkpoints checkpointSet
}

func openIncarnationDirectory(path string, absent []Gap) *incarnationDirectory {
	d := &incarnationDirectory{entries: map[segment][]entry{}, absent: absent, checkpoints: checkpointSet{}}
	d.segments, _ = listSegments(path)
	files, _ := listNumberedFiles(path, checkpointSuffix)
	for _, file := range files {
		if body, err := readFrameFile(file.getPath(checkpointSuffix)); err == nil {
			d.checkpoints[file.firstIndex] = ir.ReadCheckpoint(wire.NewReader(body))
		}
	}
	for _, gap := range absent {
		if checkpoint, err := (segment{path, gap.Last + 1}).readCheckpoint(int64(len(segmentHeader))); err == nil {
			d.checkpoints[gap.Last+1] = checkpoint
		}
	}
	return d
}

// findLastCheckpoint returns the checkpoint and the position of the last intact record up to maxPosition. The position
// is 0 if there is none.
func (d *incarnationDirectory) findLastCheckpoint(maxPosition uint64) (ir.Checkpoint, uint64) {
	for _, current := range slices.Backward(d.segments) {
		if getPosition(current.firstIndex) > maxPosition {
			continue
		}
		if _, isScanned := d.entries[current]; !isScanned {
			scan, _ := current.scanRecords()
			d.entries[current] = scan.entries
		}
		for _, located := range slices.Backward(d.entries[current]) {
			if position := getPosition(located.index); position <= maxPosition {
				if checkpoint, err := current.readCheckpoint(located.offset); err == nil {
					return checkpoint, position
				}
			}
		}
	}
	return ir.Checkpoint{}, 0
}

func (d *incarnationDirectory) hasRecord(position uint64, checkpoint ir.Checkpoint) bool {
	archived, found := d.findLastCheckpoint(position)
	return found == position && archived == checkpoint
}

// readCheckpoint returns the checkpoint of the record at offset.
func (s segment) readCheckpoint(offset int64) (ir.Checkpoint, error) {
	found, err := s.readRecord(offset)
	if err != nil {
		return ir.Checkpoint{}, err
	}
	return ir.DecodeHistoryCheckpoint(found.history)
}
