package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"path/filepath"
	"slices"
)

const logDirectoryName = "log"

func newFileLog(generationDirectory string, options Options) *fileLog {
	directory := filepath.Join(generationDirectory, logDirectoryName)
	files := numberedFiles{fs: options.fs, directory: directory, suffix: ".log"}
	return &fileLog{minSegmentBytes: options.minSegmentBytes, pool: segmentPool{files: files}}
}

// createLog durably creates an empty log that is based at position.
func createLog(generationDirectory string, options Options, position Position, state HardState) (*fileLog, error) {
	log := newFileLog(generationDirectory, options)
	log.summary = logSummary{
		hardState:     state,
		baseIndex:     position.Index,
		baseTerm:      position.Term,
		lastIndex:     position.Index,
		firstSequence: 1,
	}
	err := createDirectory(options.fs, log.pool.files.directory)
	if err == nil {
		err = log.Append(state, nil, true)
	}
	if err != nil {
		_ = log.close() // The first error names the cause.
		return nil, err
	}
	return log, nil
}

// openLog verifies and indexes an existing log.
func openLog(generationDirectory string, options Options) (*fileLog, error) {
	log := newFileLog(generationDirectory, options)
	tail, isTorn, err := log.load()
	if err == nil && !options.isReadOnly {
		err = log.rewriteTail(tail)
		log.canAppend = err == nil && !isTorn
	}
	if err != nil {
		_ = log.close() // The first error names the cause.
		return nil, err
	}
	return log, nil
}

// load returns the valid bytes at the end of the newest segment that are not known to be synced, and whether
// parts of other records follow them.
func (l *fileLog) load() (tail []byte, isTorn bool, _ error) {
	if err := l.openSegments(); err != nil {
		return nil, false, err
	}
	// The newest segment says how far back the log goes.
	var buffer []byte
	var history [][]entryLocation
	for next := (*segment)(nil); next == nil || next.sequence > l.summary.firstSequence; {
		count := len(l.pool.free)
		if count == 0 || l.pool.free[count-1].sequence == 0 || next != nil && l.pool.free[count-1].sequence != next.sequence-1 {
			return nil, false, newCorruptionError("%s: a segment is missing", l.pool.files.directory)
		}
		current := l.pool.free[count-1]
		l.pool.free = l.pool.free[:count-1]
		l.segments = append(l.segments, current)
		buffer = slices.Grow(buffer[:0], int(current.capacity))[:current.capacity]
		if err := current.readAt(buffer, 0); err != nil {
			return nil, false, err
		}
		summary, locations, err := decodeRecords(buffer, current)
		if err != nil {
			return nil, false, err
		}
		if next == nil {
			l.summary, tail = summary, slices.Clone(buffer[current.syncedLength:current.length])
			isTorn = bytes.Contains(buffer[current.length:], binary.LittleEndian.AppendUint64(nil, current.salt))
		} else if current.length != next.previousLength {
			return nil, false, newCorruptionError("%s has %d valid bytes, expected %d",
				current.path, current.length, next.previousLength)
		}
		history, next = append(history, locations), current
	}
	slices.Reverse(l.segments)
	for _, locations := range slices.Backward(history) {
		l.indexEntries(locations)
	}
	l.dropTruncatedEntries()
	if last := l.summary.baseIndex + uint64(len(l.entries)); last != l.summary.lastIndex {
		return nil, false, newCorruptionError("%s ends at index %d, expected %d",
			l.pool.files.directory, last, l.summary.lastIndex)
	}
	return tail, isTorn, nil
}

// rewriteTail makes tail durable, because the replica will acknowledge it. A sync alone is enough after a kill,
// but not after a failed sync: Linux then keeps the unwritten pages in its cache and marks them clean.
func (l *fileLog) rewriteTail(tail []byte) error {
	active := l.getActive()
	if _, err := active.file.WriteAt(tail, active.syncedLength); err != nil {
		return err
	}
	if err := active.sync(); err != nil {
		return err
	}
	return syncDirectory(l.pool.files.fs, l.pool.files.directory)
}

// openSegments adds every file to the pool, ordered by sequence.
func (l *fileLog) openSegments() error {
	numbers, err := l.pool.files.listNumbers()
	if err != nil {
		return err
	}
	for _, number := range numbers {
		opened, err := l.pool.openSegment(number)
		if err != nil {
			return err
		}
		l.pool.free = append(l.pool.free, opened)
		l.pool.lastNumber = number
		if err := opened.loadHeader(); err != nil {
			return err
		}
	}
	slices.SortFunc(l.pool.free, func(a, b *segment) int { return cmp.Compare(a.sequence, b.sequence) })
	return nil
}
