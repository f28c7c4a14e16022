package storage

import (
	"encoding/binary"
	"math"

	"github.com/fallowmere/hopgate/internal/wire"
)

// chunkOverhead approximates the memory of a chunk apart from its records.
const chunkOverhead = 160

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
	// ends holds the end of each record in data.
	ends []uint32
	// data is nil until it is read from extent.
	data     []byte
	extent   extent
	checksum uint32
	// isFrozen is set on a chunk in memory once a commit includes it.
	isFrozen bool
}

func (c *chunk) getNext() uint64 { return c.first + uint64(len(c.ends)) }

func (c *chunk) getMemorySize() int { return chunkOverhead + cap(c.data) + 4*len(c.ends) }

// getStart returns the offset in data of the record at index, which is in [first, getNext()].
func (c *chunk) getStart(index uint64) uint32 {
	if index == c.first {
		return 0
	}
	return c.ends[index-c.first-1]
}

func (c *chunk) getRecord(index uint64) []byte {
	end := c.ends[index-c.first]
	return c.data[c.getStart(index):end:end]
}

// trimBefore returns a chunk without the records below index, which is less than getNext().
func (c *chunk) trimBefore(index uint64) chunk {
	if index <= c.first {
		return *c
	}
	start := c.getStart(index)
	trimmed := chunk{first: index, precedingBytes: c.precedingBytes + uint64(start), data: c.data[start:]}
	for _, end := range c.ends[index-c.first:] {
		trimmed.ends = append(trimmed.ends, end-start)
	}
	return trimmed
}

func appendChunkKey(buffer []byte, queueName string, index uint64) []byte {
	return binary.BigEndian.AppendUint64(wire.AppendBytes(append(buffer, prefixChunk), queueName), index)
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
	buffer = wire.AppendUint(buffer, len(c.ends))
	var start uint32
	for _, end := range c.ends {
		buffer, start = wire.AppendUint(buffer, end-start), end
	}
	return buffer
}

func readExtent(reader *wire.Reader) extent {
	return extent{file: reader.Uint(), offset: int64(reader.Bounded(math.MaxInt64)), length: int64(reader.Uint32())}
}

func decodeChunk(value []byte) (*chunk, error) {
	reader := wire.NewReader(value)
	c := &chunk{extent: readExtent(reader), checksum: reader.Uint32(), first: reader.Uint(), precedingBytes: reader.Uint()}
	c.ends = make([]uint32, reader.Count(1))
	var end uint32
	for position := range c.ends {
		end += uint32(reader.Bounded(uint64(c.extent.length) - uint64(end)))
		c.ends[position] = end
	}
	if err := reader.Finish(); err != nil {
		return nil, newCorruptionError("chunk index entry: %v", err)
	}
	return c, nil
}
