package queue

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/delta"
	"github.com/fallowmere/hopgate/internal/storage/keyvalue"
	"github.com/fallowmere/hopgate/internal/wire"
)

// chunkOverhead approximates the memory of a chunk apart from its records.
const chunkOverhead = 224

const copyMemorySize = 24

// extent is a range of a data file. It starts with the chunk's key and ends with its records.
type extent struct {
	file           uint64
	offset, length int64
}

// chunk is a run of consecutive records of one queue. The records are in a data file, and the
// other fields are in the database under the index of the last record.
type chunk struct {
	first uint64
	// precedingBytes is the total length of all records that the queue ever had before first.
	precedingBytes uint64
	// firstEntry is the lowest log index to which the deltas may refer, or 0 unless this is a delta chunk.
	firstEntry uint64
	// ends holds the end of each record in the concatenation of the records.
	ends offsetList
	// data is that concatenation, or in a delta chunk that of the deltas. It is nil until it is read from extent.
	data []byte
	// deltaEnds holds the end of each delta in data.
	deltaEnds offsetList
	// copies, in a chunk in memory that is not a delta chunk, locates parts of data from copiesFirstEntry on.
	copies           []delta.Copy
	copiesFirstEntry uint64

	extent extent
	// checksum covers the stored bytes.
	checksum uint32
	// compressedSize is the length of the stored bytes, or 0 if they equal data.
	compressedSize uint32
	// isFrozen is set on a chunk in memory once a commit includes it.
	isFrozen bool
}

// offsetList holds the ends of consecutive parts.
type offsetList []uint32

// getStart returns the offset of the part at position, which is at most len(l).
func (l offsetList) getStart(position uint64) uint32 {
	if position == 0 {
		return 0
	}
	return l[position-1]
}

func (l offsetList) getTotal() uint32 { return l.getStart(uint64(len(l))) }

// sliceParts returns the list of the parts in [low, high).
func (l offsetList) sliceParts(low, high uint64) offsetList {
	parts := slices.Clone(l[low:high])
	for position := range parts {
		parts[position] -= l.getStart(low)
	}
	return parts
}

func (l offsetList) appendLengths(buffer []byte) []byte {
	var start uint32
	for _, end := range l {
		buffer, start = wire.AppendUint(buffer, end-start), end
	}
	return buffer
}

func readOffsetList(reader *wire.Reader, count int) offsetList {
	list := make(offsetList, count)
	var end uint32
	for position := range list {
		end += uint32(reader.Bounded(uint64(math.MaxInt32 - end)))
		list[position] = end
	}
	return list
}

func (c *chunk) getNext() uint64 { return c.first + uint64(len(c.ends)) }
func (c *chunk) isDelta() bool   { return c.firstEntry > 0 }

func (c *chunk) getMemorySize() int {
	return chunkOverhead + cap(c.data) + 4*(len(c.ends)+len(c.deltaEnds)) + copyMemorySize*len(c.copies)
}

// getStart returns the total length of the records before index, which is in [first, getNext()].
func (c *chunk) getStart(index uint64) uint32 { return c.ends.getStart(index - c.first) }

// getDataEnds returns the ends of the parts of data.
func (c *chunk) getDataEnds() offsetList {
	if c.isDelta() {
		return c.deltaEnds
	}
	return c.ends
}

func (c *chunk) getStoredSize() uint32 { return cmp.Or(c.compressedSize, c.getDataEnds().getTotal()) }

// getPart returns the record at index, or its delta.
func (c *chunk) getPart(index uint64) []byte {
	ends := c.getDataEnds()
	return slices.Clip(c.data[ends.getStart(index-c.first):ends[index-c.first]])
}

// trimBefore returns a chunk without the records below index, which is less than getNext().
func (c *chunk) trimBefore(index uint64) chunk {
	if index <= c.first {
		return *c
	}
	low, high := index-c.first, uint64(len(c.ends))
	trimmed := chunk{
		first: index, precedingBytes: c.precedingBytes + uint64(c.getStart(index)), ends: c.ends.sliceParts(low, high),
		data: c.data[c.getDataEnds().getStart(low):], firstEntry: c.firstEntry,
	}
	if c.isDelta() {
		trimmed.deltaEnds = c.deltaEnds.sliceParts(low, high)
	}
	return trimmed
}

func appendChunkKey(buffer []byte, queueName string, index uint64) []byte {
	return binary.BigEndian.AppendUint64(wire.AppendBytes(append(buffer, keyvalue.PrefixChunk), queueName), index)
}

// splitChunkKey returns the part of key that identifies the queue, and the index.
func splitChunkKey(key []byte) (queuePrefix []byte, index uint64) {
	if len(key) < 8 {
		return nil, 0
	}
	return key[:len(key)-8], binary.BigEndian.Uint64(key[len(key)-8:])
}

func appendChunk(buffer []byte, c *chunk) []byte {
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, c.extent.file), c.extent.offset), c.extent.length)
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, c.checksum), c.first), c.precedingBytes)
	buffer = c.ends.appendLengths(wire.AppendUint(buffer, len(c.ends)))
	if c.compressedSize > 0 || c.isDelta() {
		buffer = c.deltaEnds.appendLengths(wire.AppendUint(wire.AppendUint(buffer, c.compressedSize), c.firstEntry))
	}
	return buffer
}

func readExtent(reader *wire.Reader) extent {
	return extent{file: reader.Uint(), offset: int64(reader.Bounded(math.MaxInt64)), length: int64(reader.Uint32())}
}

func decodeChunk(value []byte) (*chunk, error) {
	reader := wire.NewReader(value)
	c := &chunk{
		extent:         readExtent(reader),
		checksum:       reader.Uint32(),
		first:          reader.Uint(),
		precedingBytes: reader.Uint(),
	}
	c.ends = readOffsetList(reader, reader.Count(1))
	if reader.Remaining() > 0 {
		if c.compressedSize, c.firstEntry = reader.Uint32(), reader.Uint(); c.isDelta() {
			c.deltaEnds = readOffsetList(reader, len(c.ends))
		}
	}
	if int64(c.getStoredSize()) > c.extent.length {
		reader.Fail("%d stored bytes exceed the extent of %d", c.getStoredSize(), c.extent.length)
	}
	if err := reader.Finish(); err != nil {
		return nil, storage.NewCorruptionError("chunk index entry: %v", err)
	}
	return c, nil
}
