// Package wal is a replica's write-ahead log: the Raft entries, in recycled segment files.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
)

const (
	// maxSegmentGrowth is the ratio of the largest segment to the smallest.
	maxSegmentGrowth = 16
	// maxWriteSize bounds one write, and the buffer that is kept between appends.
	maxWriteSize = 2 << 20
	// maxRecordOverhead bounds the encoding of a record without entries.
	maxRecordOverhead = recordHeaderSize + 7*binary.MaxVarintLen64 + paddingHeaderSize
	// maxEntryOverhead bounds the encoding of an entry's index, term and lengths.
	maxEntryOverhead = 4 * binary.MaxVarintLen64
)

// Log is a storage.Log in recycled segments. An Append is one record, so it is atomic.
// A record that is synced fills its last page, so that no write, which a power loss may tear, covers a synced record.
// GetBase, GetTerm, GetSize, GetFootprint, Read and ReadPart may run concurrently with other methods, and wait for no write.
type Log struct {
	// indexing is held to change summary or entries, and by the concurrent methods to read them.
	indexing sync.Mutex
	// reading is shared during Read and ReadPart. Entries are dropped under its exclusive lock, before their segments.
	reading sync.RWMutex
	cache   frameCache

	summary  logSummary
	entries  []entryLocation
	segments []*segment
	pool     segmentPool
	// output has no file while the active segment is a recovered one that is torn, or ends within a page.
	output          *diskfile.Appender
	minSegmentBytes int64
	// recentBytes counts the bytes written since the last Compact.
	recentBytes int64
	compressor  entryCompressor
	// err is the first write error. After a failed sync the page cache no longer matches the disk.
	err error
}

// GetHardState implements storage.Log.
func (l *Log) GetHardState() storage.HardState { return l.summary.hardState }

// GetBase implements storage.Log.
func (l *Log) GetBase() (index, term uint64) {
	l.indexing.Lock()
	defer l.indexing.Unlock()
	return l.summary.baseIndex, l.summary.baseTerm
}

// GetLastIndex implements storage.Log.
func (l *Log) GetLastIndex() uint64 { return l.summary.lastIndex }
func (l *Log) getActive() *segment  { return l.segments[len(l.segments)-1] }

// GetTerm implements storage.Log.
func (l *Log) GetTerm(index uint64) uint64 {
	l.indexing.Lock()
	defer l.indexing.Unlock()
	if index == l.summary.baseIndex {
		return l.summary.baseTerm
	}
	return l.findLocation(index).term
}

// findLocation returns the location of an entry, or the zero value. The caller holds indexing.
func (l *Log) findLocation(index uint64) entryLocation {
	if offset := index - l.summary.baseIndex - 1; offset < uint64(len(l.entries)) {
		return l.entries[offset]
	}
	return entryLocation{}
}

// GetSize implements storage.Log.
func (l *Log) GetSize(index uint64) uint64 {
	l.indexing.Lock()
	defer l.indexing.Unlock()
	offset := max(index, l.summary.baseIndex) - l.summary.baseIndex
	if offset >= uint64(len(l.entries)) {
		return 0
	}
	return l.getEndBytes() - l.entries[offset].precedingBytes
}

// GetFootprint implements storage.Log.
func (l *Log) GetFootprint(index uint64) uint64 {
	l.indexing.Lock()
	defer l.indexing.Unlock()
	first := l.findLocation(max(index, l.summary.baseIndex) + 1)
	if first.segment == nil {
		return 0
	}
	last := &l.entries[len(l.entries)-1]
	storedBytes := last.segment.logOffset + int64(last.offset) - first.segment.logOffset - int64(first.offset)
	return max(l.getEndBytes()-first.precedingBytes, uint64(storedBytes)+uint64(last.length))
}

// GetFreeBytes implements storage.Log.
func (l *Log) GetFreeBytes() uint64 {
	return diskfile.GetFreeBytes(l.pool.files.FS, l.pool.files.Directory)
}

func (l *Log) getEndBytes() uint64 {
	if len(l.entries) == 0 {
		return 0
	}
	last := &l.entries[len(l.entries)-1]
	return last.precedingBytes + uint64(last.length)
}

// Read implements storage.Log.
func (l *Log) Read(low, high, maxBytes uint64) ([]storage.Entry, error) {
	l.reading.RLock()
	defer l.reading.RUnlock()
	locations, err := l.copyLocations(low, high, maxBytes)
	if err != nil {
		return nil, err
	}
	var entries []storage.Entry
	for _, location := range locations {
		data, err := location.readData()
		if err != nil {
			return nil, err
		}
		entries = append(entries, storage.Entry{Index: location.index, Term: location.term, Data: data})
	}
	return entries, nil
}

// copyLocations returns the locations of the entries that Read returns.
func (l *Log) copyLocations(low, high, maxBytes uint64) (locations []entryLocation, _ error) {
	l.indexing.Lock()
	defer l.indexing.Unlock()
	base := l.summary.baseIndex
	if err := storage.CheckRead(low, high, base, l.summary.lastIndex); err != nil {
		return nil, err
	}
	var size uint64
	for _, location := range l.entries[low-base-1 : high-base-1] {
		size += uint64(location.length)
		if size > maxBytes && len(locations) > 0 {
			break
		}
		locations = append(locations, location)
	}
	return locations, nil
}

// ReadPart fills data from offset in a committed entry. The caller must verify it.
func (l *Log) ReadPart(index uint64, offset int, data []byte) error {
	l.reading.RLock()
	defer l.reading.RUnlock()
	l.indexing.Lock()
	location := l.findLocation(index)
	l.indexing.Unlock()
	if location.segment == nil { // Open has verified the log, so this is a wrong Compact, which every replica would repeat.
		return fmt.Errorf("storage: %s has compacted entry %d, to which a record refers", l.pool.files.Directory, index)
	}
	if offset+len(data) > int(location.length) {
		return storage.NewCorruptionError("%s lacks %d bytes at offset %d of entry %d",
			l.pool.files.Directory, len(data), offset, index)
	}
	return location.readPart(offset, data, &l.cache)
}

// Append implements storage.Log.
func (l *Log) Append(state storage.HardState, entries []storage.Entry, sync bool) error {
	if err := storage.CheckAppend(entries, l.summary.baseIndex, l.summary.lastIndex); err != nil {
		return err
	}
	summary := l.summary
	summary.hardState = state
	if len(entries) > 0 {
		summary.lastIndex = entries[len(entries)-1].Index
	}
	return l.write(summary, entries, sync)
}

// Truncate implements storage.Log.
func (l *Log) Truncate(state storage.HardState, lastIndex uint64) error {
	if err := storage.CheckTruncate(lastIndex, l.summary.baseIndex, l.summary.lastIndex); err != nil {
		return err
	}
	summary := l.summary
	summary.hardState, summary.lastIndex = state, lastIndex
	if err := l.write(summary, nil, true); err != nil {
		return err
	}
	l.reading.Lock()
	defer l.reading.Unlock()
	l.indexing.Lock()
	defer l.indexing.Unlock()
	l.cache.keys = [cachedFrameCount]frameKey{}
	l.dropTruncatedEntries()
	return nil
}

func (l *Log) dropTruncatedEntries() {
	l.entries = l.entries[:min(uint64(len(l.entries)), l.summary.lastIndex-l.summary.baseIndex)]
}

func (l *Log) write(summary logSummary, entries []storage.Entry, sync bool) error {
	size := int64(maxRecordOverhead)
	for _, entry := range entries {
		size += int64(maxEntryOverhead + len(entry.Data))
	}
	if size > maxRecordSize {
		return fmt.Errorf("storage: entries of %d bytes exceed the limit of %d for one append", size, maxRecordSize)
	}
	if l.err == nil {
		if err := l.writeRecord(summary, entries, size, sync); err != nil {
			l.err = fmt.Errorf("storage: append to %s: %w", l.pool.files.Directory, err)
		}
	}
	return l.err
}

func (l *Log) writeRecord(summary logSummary, entries []storage.Entry, size int64, sync bool) error {
	if !l.output.IsOpen() || diskfile.RoundUpToPage(l.getActive().length+size) > l.getActive().capacity {
		if err := l.startSegment(); err != nil {
			return err
		}
	}
	active := l.getActive()
	start := active.length
	parts, locations := encodeRecord(active, summary, entries, &l.compressor, sync)
	if cap(l.compressor.frames) > 2*maxWriteSize {
		l.compressor.frames = nil
	}
	if err := errors.Join(l.output.Append(parts...), l.output.Flush()); err != nil {
		return err
	}
	active.capacity = max(active.capacity, active.length)
	l.recentBytes += max(size, active.length-start)
	l.indexing.Lock()
	l.summary = summary
	l.indexEntries(locations)
	l.indexing.Unlock()
	if len(entries) > 0 && active.length > active.capacity/4 {
		l.pool.prepareSegment(l.chooseSegmentSize())
	}
	if sync {
		return l.syncActive()
	}
	return nil
}

func (l *Log) syncActive() error {
	active := l.getActive()
	if active.syncedLength == active.length {
		return nil
	}
	active.syncedLength = active.length
	return l.output.Sync()
}

// startSegment makes another segment active and buffers its first sector.
func (l *Log) startSegment() error {
	header, logOffset := segmentHeader{sequence: 1, salt: rand.Uint64()}, int64(0)
	if len(l.segments) > 0 {
		if err := errors.Join(l.syncActive(), l.output.Close()); err != nil {
			return err
		}
		header.sequence, header.previousLength = l.getActive().sequence+1, l.getActive().length
		logOffset = l.getActive().logOffset + header.previousLength
	}
	next, err := l.pool.takeSegment(l.chooseSegmentSize())
	if err != nil {
		return err
	}
	next.segmentHeader, next.length, next.syncedLength, next.logOffset = header, segmentHeaderSize, 0, logOffset
	l.segments = append(l.segments, next)
	if err := l.output.Open(l.pool.files.FS, next.path, 0, true); err != nil {
		return err
	}
	parts, _ := encodeRecord(next, l.summary, nil, &l.compressor, false)
	return l.output.Append(slices.Insert(parts, 0, appendSegmentHeader(nil, header))...)
}

// chooseSegmentSize scales new segments with the log, so that an idle log is small.
func (l *Log) chooseSegmentSize() int64 {
	return min(max(int64(l.GetFootprint(0)/4), l.minSegmentBytes), maxSegmentGrowth*l.minSegmentBytes)
}

// indexEntries applies written entries in order. During recovery it meets entries that were
// compacted later, and entries after a gap that were replaced later; it keeps neither.
func (l *Log) indexEntries(locations []entryLocation) {
	for _, location := range locations {
		if location.index <= l.summary.baseIndex {
			l.entries = l.entries[:0]
		} else if offset := location.index - l.summary.baseIndex - 1; offset <= uint64(len(l.entries)) {
			l.entries = l.entries[:offset]
			location.precedingBytes = l.getEndBytes()
			l.entries = append(l.entries, location)
		}
	}
}

func (l *Log) dropEntries(index uint64) {
	l.reading.Lock()
	defer l.reading.Unlock()
	l.indexing.Lock()
	defer l.indexing.Unlock()
	l.summary.baseTerm = l.findLocation(index).term
	l.entries = l.entries[index-l.summary.baseIndex:]
	l.summary.baseIndex = index
}

// Compact implements storage.Log.
func (l *Log) Compact(index uint64) error {
	index = min(index, l.summary.lastIndex)
	if index > l.summary.baseIndex {
		l.dropEntries(index)
	}
	first := l.getActive()
	if len(l.entries) > 0 {
		first = l.entries[0].segment
	}
	if obsoleteCount := first.sequence - l.summary.firstSequence; obsoleteCount > 0 {
		// A segment may be overwritten only after a durable record says that it is unused.
		summary := l.summary
		summary.firstSequence = first.sequence
		if err := l.write(summary, nil, true); err != nil {
			return err
		}
		l.pool.free = append(l.pool.free, l.segments[:obsoleteCount]...)
		l.segments = l.segments[obsoleteCount:]
	}
	l.pool.trimFree(2 * (l.recentBytes + l.chooseSegmentSize()))
	l.recentBytes = 0
	return nil
}

// countObsoleteSegments returns the number of segments before that of the entry at index.
func (l *Log) countObsoleteSegments(index uint64) int {
	l.indexing.Lock()
	defer l.indexing.Unlock()
	return max(slices.Index(l.segments, l.findLocation(index).segment), 0)
}

// GetObsoleteBytes returns the size of the files that DeleteObsoleteSegments would delete.
func (l *Log) GetObsoleteBytes(index uint64) (size uint64) {
	for _, obsolete := range slices.Concat(l.pool.free, l.segments[:l.countObsoleteSegments(index)]) {
		size += uint64(obsolete.capacity)
	}
	return size
}

// DeleteObsoleteSegments is Compact for a full disk. It deletes the spare segments too, and writes no record: until the
// next append, Open finds the base from the oldest entry that is left.
func (l *Log) DeleteObsoleteSegments(index uint64) error {
	if count := l.countObsoleteSegments(index); count > 0 {
		l.dropEntries(index)
		l.pool.free, l.segments = append(l.pool.free, l.segments[:count]...), l.segments[count:]
		l.summary.firstSequence = l.segments[0].sequence
	}
	l.pool.trimFree(0)
	l.pool.removals.Wait()
	// A file system may reuse the space only once the deletions are durable.
	return diskfile.SyncDirectory(l.pool.files.FS, l.pool.files.Directory)
}

// Close syncs the log and closes its files.
func (l *Log) Close() (err error) {
	if l.output.IsOpen() && l.err == nil {
		// A record after the last sync lets recovery tell later damage from a torn write.
		if err = l.syncActive(); err == nil {
			err = l.write(l.summary, nil, true)
		}
	}
	if len(l.entries) > 0 {
		l.dropEntries(l.entries[len(l.entries)-1].index)
	}
	l.pool.free = append(l.pool.free, l.segments...)
	return errors.Join(err, l.output.Close(), l.pool.close())
}
