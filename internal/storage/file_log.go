package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
)

const (
	// maxSegmentGrowth is the ratio of the largest segment to the smallest.
	maxSegmentGrowth = 16
	// pageSize is the multiple to which a write is padded with zeros, which the next record overwrites.
	pageSize = 4 << 10
	// maxRetainedBuffer bounds the encoding buffer that is kept between appends.
	maxRetainedBuffer = 4 << 20
	// maxEntryOverhead bounds the encoding of an entry's index, term and length.
	maxEntryOverhead = 3 * binary.MaxVarintLen64
)

// fileLog is a Log in recycled segments. An Append is one record, so it is atomic.
type fileLog struct {
	summary  logSummary
	entries  []entryLocation
	segments []*segment
	pool     segmentPool
	// canAppend is false for a recovered segment with a torn write, beyond which records may lie.
	canAppend       bool
	minSegmentBytes int64
	// recentBytes counts the bytes written since the last Compact.
	recentBytes int64
	buffer      []byte
	// err is the first write error. After a failed sync the page cache no longer matches the disk.
	err error
}

func (l *fileLog) GetHardState() HardState       { return l.summary.hardState }
func (l *fileLog) GetBase() (index, term uint64) { return l.summary.baseIndex, l.summary.baseTerm }
func (l *fileLog) GetLastIndex() uint64          { return l.summary.lastIndex }
func (l *fileLog) getActive() *segment           { return l.segments[len(l.segments)-1] }

func (l *fileLog) GetTerm(index uint64) uint64 {
	switch {
	case index == l.summary.baseIndex:
		return l.summary.baseTerm
	case index < l.summary.baseIndex || index > l.summary.lastIndex:
		return 0
	}
	return l.entries[index-l.summary.baseIndex-1].term
}

func (l *fileLog) GetSize(index uint64) uint64 {
	offset := max(index, l.summary.baseIndex) - l.summary.baseIndex
	if offset >= uint64(len(l.entries)) {
		return 0
	}
	return l.getEndBytes() - l.entries[offset].precedingBytes
}

func (l *fileLog) getEndBytes() uint64 {
	if len(l.entries) == 0 {
		return 0
	}
	last := &l.entries[len(l.entries)-1]
	return last.precedingBytes + uint64(last.length)
}

func (l *fileLog) Read(low, high, maxBytes uint64) ([]Entry, error) {
	base := l.summary.baseIndex
	if err := checkRead(low, high, base, l.summary.lastIndex); err != nil {
		return nil, err
	}
	var entries []Entry
	var size uint64
	for _, location := range l.entries[low-base-1 : high-base-1] {
		size += uint64(location.length)
		if size > maxBytes && len(entries) > 0 {
			break
		}
		entry := Entry{Index: location.index, Term: location.term}
		if location.length > 0 {
			entry.Data = make([]byte, location.length)
		}
		if err := location.segment.readAt(entry.Data, int64(location.offset)); err != nil {
			return nil, err
		}
		if computeChecksum(entry.Data) != location.checksum {
			return nil, newCorruptionError("%s: entry %d fails its checksum", location.segment.path, entry.Index)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (l *fileLog) Append(state HardState, entries []Entry, sync bool) error {
	if err := checkAppend(entries, l.summary.baseIndex, l.summary.lastIndex); err != nil {
		return err
	}
	summary := l.summary
	summary.hardState = state
	if len(entries) > 0 {
		summary.lastIndex = entries[len(entries)-1].Index
	}
	return l.write(summary, entries, sync)
}

func (l *fileLog) Truncate(state HardState, lastIndex uint64) error {
	if err := checkTruncate(lastIndex, l.summary.baseIndex, l.summary.lastIndex); err != nil {
		return err
	}
	summary := l.summary
	summary.hardState, summary.lastIndex = state, lastIndex
	if err := l.write(summary, nil, true); err != nil {
		return err
	}
	l.dropTruncatedEntries()
	return nil
}

func (l *fileLog) dropTruncatedEntries() {
	l.entries = l.entries[:min(uint64(len(l.entries)), l.summary.lastIndex-l.summary.baseIndex)]
}

func (l *fileLog) write(summary logSummary, entries []Entry, sync bool) error {
	size := int64(recordHeaderSize + len(summary.getFields())*binary.MaxVarintLen64)
	for _, entry := range entries {
		size += int64(maxEntryOverhead + len(entry.Data))
	}
	if size > maxRecordSize {
		return fmt.Errorf("storage: entries of %d bytes exceed the limit of %d for one append", size, maxRecordSize)
	}
	if l.err == nil {
		if err := l.writeRecord(summary, entries, size, sync); err != nil {
			l.err = fmt.Errorf("storage: append to %s: %w", l.pool.files.directory, err)
		}
	}
	return l.err
}

func (l *fileLog) writeRecord(summary logSummary, entries []Entry, size int64, sync bool) (err error) {
	buffer := slices.Grow(l.buffer[:0], int(size)+pageSize)
	if !l.canAppend || l.getActive().length+size > l.getActive().capacity {
		if buffer, err = l.startSegment(buffer); err != nil {
			return err
		}
	}
	active := l.getActive()
	buffer, locations := appendRecord(buffer, active, summary, entries)
	// A write that ends inside a page that is not cached makes the kernel read that page first.
	end := active.length + int64(len(buffer))
	paddingSize := max(min(-end&(pageSize-1), active.capacity-end), 0)
	if _, err := active.file.WriteAt(append(buffer, make([]byte, paddingSize)...), active.length); err != nil {
		return err
	}
	active.length += int64(len(buffer))
	active.capacity = max(active.capacity, active.length)
	l.recentBytes += int64(len(buffer))
	l.summary = summary
	l.indexEntries(locations)
	if cap(buffer) <= maxRetainedBuffer {
		l.buffer = buffer
	}
	if sync {
		err = active.sync()
	}
	if active.length > active.capacity/4 {
		l.pool.prepareSegment(l.chooseSegmentSize())
	}
	return err
}

// startSegment makes another segment active and appends its first sector to buffer.
func (l *fileLog) startSegment(buffer []byte) ([]byte, error) {
	header := segmentHeader{sequence: 1, salt: rand.Uint64()}
	if len(l.segments) > 0 {
		previous := l.getActive()
		if err := previous.sync(); err != nil {
			return nil, err
		}
		header.sequence = previous.sequence + 1
		header.previousLength = previous.length
	}
	next, err := l.pool.takeSegment(l.chooseSegmentSize())
	if err != nil {
		return nil, err
	}
	next.segmentHeader = header
	next.length = 0
	next.syncedLength = 0
	l.segments, l.canAppend = append(l.segments, next), true
	buffer, _ = appendRecord(appendSegmentHeader(buffer, header), next, l.summary, nil)
	return buffer, nil
}

// chooseSegmentSize scales new segments with the log, so that an idle log is small.
func (l *fileLog) chooseSegmentSize() int64 {
	return min(max(int64(l.GetSize(0)/4), l.minSegmentBytes), maxSegmentGrowth*l.minSegmentBytes)
}

// indexEntries applies written entries in order. During recovery it meets entries that were
// compacted later, and entries after a gap that were replaced later; it keeps neither.
func (l *fileLog) indexEntries(locations []entryLocation) {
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

func (l *fileLog) Compact(index uint64) error {
	index = min(index, l.summary.lastIndex)
	if index > l.summary.baseIndex {
		l.summary.baseTerm = l.GetTerm(index)
		l.entries = l.entries[index-l.summary.baseIndex:]
		l.summary.baseIndex = index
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

func (l *fileLog) close() (err error) {
	if l.canAppend && l.err == nil {
		// A record after the last sync lets recovery tell later damage from a torn write.
		if err = l.getActive().sync(); err == nil {
			err = l.write(l.summary, nil, true)
		}
	}
	l.pool.free = append(l.pool.free, l.segments...)
	return errors.Join(err, l.pool.close())
}
