package archive

import (
	"errors"
	"io/fs"
	"os"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
)

// defaultSegmentSize bounds what a restart or a lookup reads without an index.
const defaultSegmentSize = 64 << 20

// writer appends one ledger's records.
type writer struct {
	segment     segment
	segmentSize int64
	file        *os.File
	size        int64
	entries     []entry
	// tailRanges has the intact records of the tail that openWriter saved.
	tailRanges []Gap
	// nextIndex is the index of the next record.
	nextIndex uint64
	// syncedIndex is as in the directory's file.
	syncedIndex uint64
	buffer      []byte
	// failure is the first error of a write or a sync. The file's contents are unknown after it.
	failure error
}

// openWriter continues the segments in directory. The ledger retains its records from
// firstRetained on; a damaged part of the last segment is removed only if they replace it.
func openWriter(directory string, segmentSize int64, firstRetained uint64, warn func(format string, arguments ...any)) (*writer, error) {
	segments, err := listSegments(directory)
	if err != nil {
		return nil, err
	}
	w := &writer{
		segment: segment{directory: directory, firstIndex: 1}, segmentSize: segmentSize,
		nextIndex: 1, syncedIndex: loadSyncedIndex(directory),
	}
	if len(segments) == 0 {
		return w, nil
	}
	w.segment = segments[len(segments)-1]
	if err := rebuildIndexes(segments[:len(segments)-1], warn); err != nil {
		return nil, err
	}
	if err := w.segment.repairHeader(warn); err != nil {
		return nil, err
	}
	scan, err := w.segment.scanRecords()
	if err != nil {
		return nil, err
	}
	if w.file, err = os.OpenFile(w.segment.getPath(segmentSuffix), os.O_WRONLY|os.O_APPEND, fileMode); err != nil {
		return nil, err
	}
	w.entries = scan.entries[:scan.intactCount]
	w.size = scan.intactSize
	switch w.nextIndex = w.segment.getNextIndex(w.entries); {
	case scan.isInterrupted, scan.isDamaged && w.nextIndex >= firstRetained:
		warn("%s is incomplete or damaged from offset %d on; copying again from record %d", w.file.Name(), w.size, w.nextIndex)
		err = w.truncateTail(scan, warn)
	case scan.isDamaged:
		warn("%s is damaged at offset %d, and the ledger has pruned record %d; the file is kept as it is, and a backup can repair it", w.file.Name(), w.size, w.nextIndex)
		// An index would hide the damaged records after a repair, so the segment gets none.
		w.nextIndex = w.segment.getNextIndex(scan.entries)
		err = errors.Join(w.sync(), w.Close())
	}
	if err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

// truncateTail cuts the segment at its first damaged frame. It first saves a tail that may hold intact records.
func (w *writer) truncateTail(scan segmentScan, warn func(format string, arguments ...any)) error {
	if w.size == 0 { // The header is incomplete too.
		return errors.Join(w.Close(), w.startSegment(w.segment.firstIndex))
	}
	if scan.hasDataAfterDamage {
		directory, err := w.segment.saveTail(scan)
		if err != nil {
			return err
		}
		warn("the data from offset %d on is saved in %s, which lookups also read", w.size, directory)
		for _, saved := range scan.entries[scan.intactCount:] {
			w.tailRanges = append(w.tailRanges, Gap{First: saved.index, Last: saved.index})
		}
	}
	return w.file.Truncate(w.size)
}

func rebuildIndexes(sealed []segment, warn func(format string, arguments ...any)) error {
	for _, current := range sealed {
		if _, err := os.Stat(current.getPath(indexSuffix)); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := current.repairHeader(warn); err != nil {
			return err
		}
		scan, err := current.scanRecords()
		if err == nil && !scan.isDamaged {
			err = current.writeIndex(scan.entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// skipTo leaves a gap before the record at index, which starts a new segment.
func (w *writer) skipTo(index uint64) error {
	if w.failure == nil {
		w.failure = w.startSegment(index)
	}
	return w.failure
}

func (w *writer) sealSegment() error {
	if w.file == nil {
		return nil
	}
	if err := errors.Join(w.sync(), w.Close()); err != nil {
		return err
	}
	return w.segment.writeIndex(w.entries)
}

func (w *writer) startSegment(firstIndex uint64) (err error) {
	if err := w.sealSegment(); err != nil {
		return err
	}
	w.segment.firstIndex, w.nextIndex = firstIndex, firstIndex
	w.entries = nil
	w.size = int64(len(segmentHeader))
	path := w.segment.getPath(segmentSuffix)
	if err := atomicfile.Write(path, []byte(segmentHeader), fileMode); err != nil {
		return err
	}
	w.file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, fileMode)
	return err
}

// appendRecord writes next, which is durable after sync.
func (w *writer) appendRecord(next *record) error {
	if w.failure == nil {
		w.failure = w.writeFrame(next)
	}
	return w.failure
}

func (w *writer) writeFrame(next *record) error {
	body := next.encode()
	if next.index != w.nextIndex || len(body) > maxFrameSize {
		return ir.Errorf(ir.CodeInternal, "record %d has %d bytes; expected record %d with at most %d",
			next.index, len(body), w.nextIndex, maxFrameSize)
	}
	if w.file == nil || w.size >= w.segmentSize {
		if err := w.startSegment(w.nextIndex); err != nil {
			return err
		}
	}
	w.buffer = appendFrame(w.buffer[:0], body)
	if _, err := w.file.Write(w.buffer); err != nil {
		return err
	}
	w.entries = append(w.entries, entry{contents: next.contents, offset: w.size})
	w.size += int64(len(w.buffer))
	w.nextIndex++
	return nil
}

// sync makes the records durable, and then the synced index.
func (w *writer) sync() error {
	if w.failure != nil || w.file == nil {
		return w.failure
	}
	if w.failure = w.file.Sync(); w.failure == nil && w.nextIndex > w.syncedIndex {
		w.syncedIndex, w.failure = w.nextIndex, saveSyncedIndex(w.segment.directory, w.nextIndex)
	}
	return w.failure
}

// Close closes the last segment without a sync.
func (w *writer) Close() error {
	file := w.file
	w.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}
