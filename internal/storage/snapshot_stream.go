package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
)

// A snapshot stream is a sequence of frames: payload length, checksum, payload. A checksum covers
// every payload so far, so it also detects a missing or repeated frame. A payload holds whole items.
const (
	snapshotVersion     = 2
	frameHeaderSize     = 8
	targetFrameSize     = 128 << 10
	maxSnapshotFrameLen = 256 << 20
)

// The kinds of item in a snapshot stream.
const (
	itemPosition = iota + 1
	itemPair
	itemQueue
	itemRecord
	itemEnd
)

var errSnapshotNotStaged = errors.New("storage: the snapshot is not sealed or was discarded")

func appendPosition(buffer []byte, position Position) []byte {
	return wire.AppendBytes(wire.AppendUint(wire.AppendUint(buffer, position.Index), position.Term), position.Metadata)
}

func readPosition(reader *wire.Reader) Position {
	position := Position{Index: reader.Uint(), Term: reader.Uint()}
	if metadata := reader.Blob(); len(metadata) > 0 {
		position.Metadata = bytes.Clone(metadata)
	}
	return position
}

// snapshotEncoder writes a snapshot stream. It writes nothing after the first error.
type snapshotEncoder struct {
	output   io.Writer
	frame    []byte
	checksum uint32
	err      error
}

func newSnapshotEncoder(output io.Writer, identity Identity, position Position) *snapshotEncoder {
	frame := identity.withoutReplica().append(append(make([]byte, frameHeaderSize), itemPosition, snapshotVersion))
	return &snapshotEncoder{output: output, frame: appendPosition(frame, position)}
}

func (e *snapshotEncoder) addPair(key, value []byte) {
	e.frame = wire.AppendBytes(wire.AppendBytes(e.beginItem(itemPair), key), value)
}

// addQueue starts the queue to which the following records belong.
func (e *snapshotEncoder) addQueue(name string, first uint64) {
	e.frame = wire.AppendUint(wire.AppendBytes(e.beginItem(itemQueue), name), first)
}

func (e *snapshotEncoder) addRecord(record []byte) {
	e.frame = wire.AppendBytes(e.beginItem(itemRecord), record)
}

func (e *snapshotEncoder) finish() error {
	e.frame = e.beginItem(itemEnd)
	e.flushFrame()
	return e.err
}

func (e *snapshotEncoder) beginItem(kind byte) []byte {
	if len(e.frame) >= targetFrameSize {
		e.flushFrame()
	}
	return append(e.frame, kind)
}

func (e *snapshotEncoder) flushFrame() {
	payload := e.frame[frameHeaderSize:]
	e.checksum = crc32.Update(e.checksum, castagnoli, payload)
	binary.LittleEndian.PutUint32(e.frame, uint32(len(payload)))
	binary.LittleEndian.PutUint32(e.frame[4:], e.checksum)
	if e.err == nil {
		_, e.err = e.output.Write(e.frame)
	}
	e.frame = e.frame[:frameHeaderSize]
}

// snapshotTarget is an empty store that receives a snapshot.
type snapshotTarget interface {
	Set(key, value []byte)
	// restoreQueue returns the queue called name, whose next record gets the index first.
	restoreQueue(name string, first uint64) statemachine.Queue
}

// snapshotDecoder verifies a snapshot stream and applies it to target, one frame at a time.
type snapshotDecoder struct {
	target                  snapshotTarget
	identity                Identity
	pending                 []byte
	checksum                uint32
	position                Position
	queue                   statemachine.Queue
	hasPosition, isComplete bool
	err                     error
}

// Write accepts the next bytes of the stream, split at any offset.
func (d *snapshotDecoder) Write(data []byte) (int, error) {
	if d.err != nil {
		return 0, d.err
	}
	d.pending = append(d.pending, data...)
	rest := d.pending
	for len(rest) >= frameHeaderSize {
		size := int(binary.LittleEndian.Uint32(rest))
		if size > maxSnapshotFrameLen {
			d.err = newCorruptionError("snapshot frame of %d bytes exceeds the limit of %d", size, maxSnapshotFrameLen)
			return 0, d.err
		}
		if len(rest) < frameHeaderSize+size {
			break
		}
		d.err = d.applyFrame(rest[frameHeaderSize:][:size], binary.LittleEndian.Uint32(rest[4:]))
		if d.err != nil {
			return 0, d.err
		}
		rest = rest[frameHeaderSize+size:]
	}
	if len(rest) < len(d.pending) {
		d.pending = append(d.pending[:0], rest...)
	}
	return len(data), nil
}

func (d *snapshotDecoder) applyFrame(payload []byte, expectedChecksum uint32) error {
	d.checksum = crc32.Update(d.checksum, castagnoli, payload)
	if d.checksum != expectedChecksum {
		return newCorruptionError("snapshot frame has checksum %08x, expected %08x", d.checksum, expectedChecksum)
	}
	reader := wire.NewReader(payload)
	for reader.Remaining() > 0 {
		switch kind := reader.Byte(); {
		case d.isComplete || d.hasPosition == (kind == itemPosition):
			reader.Fail("item of kind %d is out of order", kind)
		case kind == itemPosition:
			if version := reader.Byte(); version != snapshotVersion {
				return fmt.Errorf("storage: snapshot has format version %d, but this program reads version %d", version, snapshotVersion)
			}
			if err := checkIdentity(readIdentity(reader), d.identity.withoutReplica()); err != nil {
				return fmt.Errorf("storage: snapshot: %w", err)
			}
			d.position, d.hasPosition = readPosition(reader), true
		default:
			d.applyItem(kind, reader)
		}
	}
	if err := reader.Finish(); err != nil {
		return newCorruptionError("snapshot frame: %v", err)
	}
	return nil
}

func (d *snapshotDecoder) applyItem(kind byte, reader *wire.Reader) {
	switch kind {
	case itemPair:
		if key, value := reader.Blob(), reader.Blob(); len(value) > 0 {
			d.target.Set(key, value)
			return
		}
	case itemQueue:
		if name, first := reader.Blob(), reader.Uint(); first > 0 {
			d.queue = d.target.restoreQueue(string(name), first)
			return
		}
	case itemRecord:
		if record := reader.Blob(); len(record) > 0 && d.queue != nil {
			d.queue.Append(record)
			return
		}
	case itemEnd:
		d.isComplete = true
		return
	}
	reader.Fail("invalid item of kind %d", kind)
}

// finish returns the snapshot's position if the stream was complete.
func (d *snapshotDecoder) finish() (Position, error) {
	if d.err == nil && (!d.isComplete || len(d.pending) > 0) {
		d.err = newCorruptionError("snapshot stream is truncated or has trailing bytes")
	}
	return d.position, d.err
}
