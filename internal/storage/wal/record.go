package wal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
	"github.com/fallowmere/hopgate/internal/wire"
)

const (
	segmentHeaderSize = 28
	recordHeaderSize  = 24
	// maxRecordSize keeps every offset in a segment within 32 bits.
	maxRecordSize = 1 << 30
	// paddingIndex marks an entry that fills a page. Earlier releases ignore it, like any entry after a gap.
	paddingIndex = math.MaxInt64
	// paddingHeaderSize is the size of that entry's index, term and length.
	paddingHeaderSize = 12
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
	return diskfile.AppendChecksum(buffer, start)
}

func decodeSegmentHeader(data [segmentHeaderSize]byte) (header segmentHeader, isValid bool) {
	return segmentHeader{
		sequence:       binary.LittleEndian.Uint64(data[:]),
		salt:           binary.LittleEndian.Uint64(data[8:]),
		previousLength: int64(binary.LittleEndian.Uint64(data[16:])),
	}, data == [segmentHeaderSize]byte{} || diskfile.HasValidChecksum(data[:])
}

// logSummary describes the whole log. Every record repeats it, so the last record is sufficient.
type logSummary struct {
	hardState                      storage.HardState
	baseIndex, baseTerm, lastIndex uint64
	// firstSequence is the oldest segment in use.
	firstSequence uint64
}

func (s *logSummary) getFields() [7]*uint64 {
	return [...]*uint64{
		&s.hardState.Term,
		&s.hardState.Vote,
		&s.hardState.Commit,
		&s.baseIndex,
		&s.baseTerm,
		&s.lastIndex,
		&s.firstSequence,
	}
}

// entryLocation is where an entry's data is in a segment.
type entryLocation struct {
	index, term uint64
	segment     *segment
	// offset and checksum are of the stored bytes, and length is that of the data.
	offset, length, checksum uint32
	// frameOffsets is nil unless the stored bytes are compressed.
	frameOffsets []uint32
	// precedingBytes is the total length of the entries before this one, from an arbitrary origin.
	precedingBytes uint64
}

// encodeRecord returns the parts of a record at the end of target, which alias the entries' data or compressor, and
// the locations of its entries. It adds the record's size to target.length, which is then page-aligned if isPadded.
func encodeRecord(
	target *segment, summary logSummary, entries []storage.Entry, compressor *entryCompressor, isPadded bool,
) (parts [][]byte, locations []entryLocation) {
	compressor.frames = compressor.frames[:0]
	fields := make([]byte, recordHeaderSize, maxRecordOverhead+maxEntryOverhead*len(entries))
	parts = append(make([][]byte, 0, 4+2*len(entries)), fields)
	var payloadSize int
	var checksum uint32
	addPart := func(part []byte) {
		parts, checksum = append(parts, part), diskfile.ExtendChecksum(checksum, part)
		payloadSize += len(part)
	}
	fields = fields[len(fields):]
	for _, field := range summary.getFields() {
		fields = wire.AppendUint(fields, *field)
	}
	addPart(fields)
	for _, entry := range entries {
		stored := compressor.compressEntry(entry.Data)
		if fields = fields[len(fields):]; len(stored) < len(entry.Data) {
			fields = wire.AppendUint(append(fields, 0), len(entry.Data)) // No entry has the index 0.
		}
		fields = wire.AppendUint(wire.AppendUint(wire.AppendUint(fields, entry.Index), entry.Term), len(stored))
		addPart(fields)
		addPart(stored)
		location := entryLocation{
			index:   entry.Index,
			term:    entry.Term,
			segment: target,
			length:  uint32(len(entry.Data)),
		}
		location.setStored(stored, int(target.length)+recordHeaderSize+payloadSize)
		locations = append(locations, location)
	}
	if size := diskfile.GetPaddingSize(target.length+int64(recordHeaderSize+payloadSize), paddingHeaderSize); isPadded && size > 0 {
		dataSize, term := size-paddingHeaderSize, 0
		if dataSize < 128 { // The length then takes 1 byte, so the term takes 2.
			term = 128
		}
		addPart(wire.AppendUint(wire.AppendUint(wire.AppendUint(fields[len(fields):], uint64(paddingIndex)), term), dataSize))
		addPart(diskfile.GetZeros(dataSize))
	}
	header := binary.LittleEndian.AppendUint64(parts[0][:0], target.salt)
	header = binary.LittleEndian.AppendUint32(header, uint32(payloadSize))
	header = binary.LittleEndian.AppendUint32(header, uint32(target.syncedLength))
	diskfile.AppendChecksum(binary.LittleEndian.AppendUint32(header, checksum), 0)
	target.length += int64(recordHeaderSize + payloadSize)
	return parts, locations
}

// setStored locates the stored bytes, which end at endOffset, and reports whether they can hold l.length bytes.
func (l *entryLocation) setStored(stored []byte, endOffset int) bool {
	l.offset, l.checksum = uint32(endOffset-len(stored)), diskfile.ComputeChecksum(stored)
	if len(stored) == int(l.length) {
		return true
	}
	l.frameOffsets = listFrameOffsets(stored, int(l.length))
	return l.frameOffsets != nil
}

// readLocation reads an entry of a record whose payload is at start in source.
func readLocation(reader *wire.Reader, source *segment, start int) entryLocation {
	location := entryLocation{index: reader.Uint(), segment: source}
	if location.index == 0 {
		location.length, location.index = uint32(reader.Bounded(maxRecordSize)), reader.Uint()
	}
	location.term = reader.Uint()
	stored := reader.Blob()
	location.length = cmp.Or(location.length, uint32(len(stored)))
	if !location.setStored(stored, start+reader.Offset()) {
		reader.Fail("entry %d has invalid frames", location.index)
	}
	return location
}

func hasRecordHeader(data []byte, salt uint64) bool {
	return len(data) >= recordHeaderSize && binary.LittleEndian.Uint64(data) == salt &&
		diskfile.HasValidChecksum(data[:recordHeaderSize])
}

// decodeRecords reads the valid records at the start of a segment's data and sets source.length, and
// source.syncedLength to what the last record shows as synced.
// What follows them is a torn write, unless a later record proves that it had been synced.
func decodeRecords(data []byte, source *segment) (summary logSummary, locations []entryLocation, err error) {
	offset := segmentHeaderSize
	for hasRecordHeader(data[offset:], source.salt) {
		start := offset + recordHeaderSize
		end := start + int(binary.LittleEndian.Uint32(data[offset+8:]))
		if end > len(data) ||
			diskfile.ComputeChecksum(data[start:end]) != binary.LittleEndian.Uint32(data[offset+16:]) {
			break
		}
		reader := wire.NewReader(data[start:end])
		for _, field := range summary.getFields() {
			*field = reader.Uint()
		}
		for reader.Remaining() > 0 {
			if location := readLocation(reader, source, start); location.index != paddingIndex {
				locations = append(locations, location)
			}
		}
		if err := reader.Finish(); err != nil {
			return summary, nil, storage.NewCorruptionError("%s: record at offset %d: %v", source.path, offset, err)
		}
		source.syncedLength = int64(min(binary.LittleEndian.Uint32(data[offset+12:]), uint32(offset)))
		offset = end
	}
	if offset == segmentHeaderSize || wasSynced(data, offset, source.salt) {
		return summary, nil, storage.NewCorruptionError(
			"%s: the synced record at offset %d fails its checksum",
			source.path,
			offset,
		)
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
