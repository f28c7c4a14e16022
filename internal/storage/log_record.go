package storage

import (
	"bytes"
	"encoding/binary"

	"github.com/fallowmere/hopgate/internal/wire"
)

const (
	segmentHeaderSize = 28
	recordHeaderSize  = 24
	// maxRecordSize keeps every offset in a segment within 32 bits.
	maxRecordSize = 1 << 30
)

// segmentHeader starts a segment. It shares the first sector with a record that has no entries, so
// the disk writes both or neither.
type segmentHeader struct {
	// sequence orders the segments. It is 0 in a file that was never used.
	sequence uint64
	// salt is random and starts each record, which tells it from the file's earlier content.
	salt uint64
	// previousLength is the number of bytes in use in the preceding segment.
	previousLength int64
}

func appendSegmentHeader(buffer []byte, header segmentHeader) []byte {
	start := len(buffer)
	for _, field := range []uint64{header.sequence, header.salt, uint64(header.previousLength)} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return appendChecksum(buffer, start)
}

func decodeSegmentHeader(data [segmentHeaderSize]byte) (header segmentHeader, isValid bool) {
	return segmentHeader{
		sequence:       binary.LittleEndian.Uint64(data[:]),
		salt:           binary.LittleEndian.Uint64(data[8:]),
		previousLength: int64(binary.LittleEndian.Uint64(data[16:])),
	}, data == [segmentHeaderSize]byte{} || hasValidChecksum(data[:])
}

// logSummary describes the whole log. Every record repeats it, so the last record is sufficient.
type logSummary struct {
	hardState                      HardState
	baseIndex, baseTerm, lastIndex uint64
	// firstSequence is the oldest segment in use.
	firstSequence uint64
}

func (s *logSummary) getFields() [7]*uint64 {
	return [...]*uint64{&s.hardState.Term, &s.hardState.Vote, &s.hardState.Commit, &s.baseIndex, &s.baseTerm, &s.lastIndex, &s.firstSequence}
}

// entryLocation is where an entry's data is in a segment.
type entryLocation struct {
	index, term              uint64
	segment                  *segment
	offset, length, checksum uint32
	// precedingBytes is the total length of the entries before this one, from an arbitrary origin.
	precedingBytes uint64
}

// appendRecord appends a record to buffer, which will be written at target.length, and returns the
// locations of its entries.
func appendRecord(buffer []byte, target *segment, summary logSummary, entries []Entry) ([]byte, []entryLocation) {
	start := len(buffer)
	buffer = append(buffer, make([]byte, recordHeaderSize)...)
	for _, field := range summary.getFields() {
		buffer = wire.AppendUint(buffer, *field)
	}
	locations := make([]entryLocation, len(entries))
	for position, entry := range entries {
		buffer = wire.AppendBytes(wire.AppendUint(wire.AppendUint(buffer, entry.Index), entry.Term), entry.Data)
		locations[position] = locateEntry(entry, target, int(target.length)+len(buffer))
	}
	payload := buffer[start+recordHeaderSize:]
	header := binary.LittleEndian.AppendUint64(buffer[start:start], target.salt)
	header = binary.LittleEndian.AppendUint32(header, uint32(len(payload)))
	header = binary.LittleEndian.AppendUint32(header, uint32(target.syncedLength))
	header = binary.LittleEndian.AppendUint32(header, computeChecksum(payload))
	appendChecksum(header, 0)
	return buffer, locations
}

func locateEntry(entry Entry, target *segment, endOffset int) entryLocation {
	return entryLocation{
		index: entry.Index, term: entry.Term, segment: target,
		offset: uint32(endOffset - len(entry.Data)), length: uint32(len(entry.Data)), checksum: computeChecksum(entry.Data),
	}
}

func hasRecordHeader(data []byte, salt uint64) bool {
	return len(data) >= recordHeaderSize && binary.LittleEndian.Uint64(data) == salt && hasValidChecksum(data[:recordHeaderSize])
}

// decodeRecords reads the valid records at the start of a segment's data and sets source.length, and
// source.syncedLength to what the last record shows as synced.
// What follows them is a torn write, unless a later record proves that it had been synced.
func decodeRecords(data []byte, source *segment) (summary logSummary, locations []entryLocation, err error) {
	offset := segmentHeaderSize
	for hasRecordHeader(data[offset:], source.salt) {
		start := offset + recordHeaderSize
		end := start + int(binary.LittleEndian.Uint32(data[offset+8:]))
		if end > len(data) || computeChecksum(data[start:end]) != binary.LittleEndian.Uint32(data[offset+16:]) {
			break
		}
		reader := wire.NewReader(data[start:end])
		for _, field := range summary.getFields() {
			*field = reader.Uint()
		}
		for reader.Remaining() > 0 {
			entry := Entry{Index: reader.Uint(), Term: reader.Uint(), Data: reader.Blob()}
			locations = append(locations, locateEntry(entry, source, start+reader.Offset()))
		}
		if err := reader.Finish(); err != nil {
			return summary, nil, newCorruptionError("%s: record at offset %d: %v", source.path, offset, err)
		}
		source.syncedLength = int64(min(binary.LittleEndian.Uint32(data[offset+12:]), uint32(offset)))
		offset = end
	}
	if offset == segmentHeaderSize || wasSynced(data, offset, source.salt) {
		return summary, nil, newCorruptionError("%s: the synced record at offset %d fails its checksum", source.path, offset)
	}
	source.length = int64(offset)
	return summary, locations, nil
}

// wasSynced reports whether a record in data was written after a sync that covered offset.
func wasSynced(data []byte, offset int, salt uint64) bool {
	pattern := binary.LittleEndian.AppendUint64(nil, salt)
	for rest := data[offset:]; ; rest = rest[1:] {
		match := bytes.Index(rest, pattern)
		if match < 0 {
			return false
		}
		rest = rest[match:]
		if hasRecordHeader(rest, salt) && int(binary.LittleEndian.Uint32(rest[12:])) > offset {
			return true
		}
	}
}
