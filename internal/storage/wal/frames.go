package wal

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
)

const (
	// A compressed entry is a sequence of frames, each of frameSize of its bytes, so that a part can be read alone.
	frameSize       = 128 << 10
	frameHeaderSize = 4
	// minCompressedSize is the length from which an entry is compressed. Less would seldom save a page.
	minCompressedSize = 2 * diskfile.PageSize
)

var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

// entryCompressor compresses the entries of one append at a time.
type entryCompressor struct {
	sampler diskfile.CompressionSampler
	// frames is the memory of the results since the start of the append.
	frames []byte
}

// compressEntry returns the frames of data if they are shorter, and otherwise data.
func (c *entryCompressor) compressEntry(data []byte) []byte {
	if len(data) < minCompressedSize || !c.sampler.ShouldCompress(len(data)) {
		return data
	}
	start := len(c.frames)
	c.frames = appendFrames(c.frames, data)
	compressed := c.frames[start:]
	if c.sampler.RecordResult(len(data), len(compressed)); len(compressed) < len(data) {
		return compressed
	}
	return data
}

// appendFrames appends each frame of data as its length and an S2 block.
func appendFrames(buffer, data []byte) []byte {
	for frame := range slices.Chunk(data, frameSize) {
		start := len(buffer)
		buffer = diskfile.AppendCompressed(append(buffer, make([]byte, frameHeaderSize)...), frame)
		binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-frameHeaderSize))
	}
	return buffer
}

// listFrameOffsets returns the offset of each frame in stored and then its length, or nil unless the frames are
// those of size bytes.
func listFrameOffsets(stored []byte, size int) []uint32 {
	offsets, end := []uint32{0}, 0
	for end+frameHeaderSize <= len(stored) {
		end += frameHeaderSize + int(binary.LittleEndian.Uint32(stored[end:]))
		offsets = append(offsets, uint32(end))
	}
	if end != len(stored) || len(offsets)-1 != (size+frameSize-1)/frameSize {
		return nil
	}
	return offsets
}

// readPart fills data from offset in a committed entry, without verifying it.
func (l *entryLocation) readPart(offset int, data []byte, cache *frameCache) error {
	if l.frameOffsets == nil {
		return l.segment.readAt(data, int64(l.offset)+int64(offset))
	}
	for len(data) > 0 {
		key := frameKey{index: l.index, number: offset / frameSize}
		count := cache.copyPart(key, offset%frameSize, data)
		if count == 0 {
			err := l.readFrame(key.number, func(_, frame []byte) {
				count = copy(data, frame[offset%frameSize:])
				cache.addFrame(key, frame)
			})
			if err != nil {
				return err
			}
		}
		offset, data = offset+count, data[count:]
	}
	return nil
}

// readFrame calls visit with the stored and the decompressed bytes of a frame, which are valid only during the call.
func (l *entryLocation) readFrame(number int, visit func(stored, frame []byte)) error {
	buffer := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(buffer)
	start, storedSize := l.frameOffsets[number], int(l.frameOffsets[number+1]-l.frameOffsets[number])
	size := min(frameSize, int(l.length)-number*frameSize)
	*buffer = slices.Grow((*buffer)[:0], storedSize+size)[:storedSize+size]
	stored, frame := (*buffer)[:storedSize], (*buffer)[storedSize:]
	if err := l.segment.readAt(stored, int64(l.offset+start)); err != nil {
		return err
	}
	if err := diskfile.Decompress(frame, stored[frameHeaderSize:]); err != nil {
		return err
	}
	visit(stored, frame)
	return nil
}

// readData returns the entry's verified data.
func (l *entryLocation) readData() (data []byte, err error) {
	if l.length == 0 {
		return nil, nil
	}
	var checksum uint32
	if data = make([]byte, l.length); l.frameOffsets == nil {
		err = l.segment.readAt(data, int64(l.offset))
		checksum = diskfile.ComputeChecksum(data)
	}
	for number := 0; number+1 < len(l.frameOffsets) && err == nil; number++ {
		err = l.readFrame(number, func(stored, frame []byte) {
			copy(data[number*frameSize:], frame)
			checksum = diskfile.ExtendChecksum(checksum, stored)
		})
	}
	if err == nil && checksum != l.checksum {
		err = storage.NewCorruptionError("%s: entry %d fails its checksum", l.segment.path, l.index)
	}
	return data, err
}
