// Package wire is the canonical binary encoding of every hashed, stored or transmitted value.
//
// Integers are minimal LEB128 varints and byte strings have a varint length prefix, so a value
// has exactly one encoding. Writers are append functions; Reader rejects every other encoding.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// ErrMalformed is wrapped by every error of a Reader.
var ErrMalformed = errors.New("malformed encoding")

// AppendUint appends value as a minimal unsigned varint.
func AppendUint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendBytes appends value with a length prefix.
func AppendBytes[T ~[]byte | ~string](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendBool appends one byte, 0 or 1.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// Reader decodes a buffer. After the first error every method returns a zero value, so a caller
// reads all fields and checks Finish once. Returned slices alias the buffer.
type Reader struct {
	buffer []byte
	offset int
	err    error
}

// NewReader returns a Reader at the start of buffer.
func NewReader(buffer []byte) *Reader { return &Reader{buffer: buffer} }

// Fail records an error at the current offset unless one is recorded already.
func (r *Reader) Fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s at byte %d", ErrMalformed, fmt.Sprintf(format, arguments...), r.offset)
		r.offset = len(r.buffer)
	}
}

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Finish returns the first error, or an error if unread bytes remain.
func (r *Reader) Finish() error {
	if r.Remaining() > 0 {
		r.Fail("%d trailing bytes", r.Remaining())
	}
	return r.err
}

// Offset returns the number of bytes consumed.
func (r *Reader) Offset() int { return r.offset }

// Since returns the bytes consumed since Offset returned start.
func (r *Reader) Since(start int) []byte { return r.buffer[start:r.offset:r.offset] }

// Remaining returns the number of unread bytes.
func (r *Reader) Remaining() int { return len(r.buffer) - r.offset }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if r.offset >= len(r.buffer) {
		r.Fail("truncated input")
		return 0
	}
	r.offset++
	return r.buffer[r.offset-1]
}

// Version reads a format version byte and fails unless it equals expected.
func (r *Reader) Version(expected byte) {
	if version := r.Byte(); version != expected {
		r.Fail("format version %d, expected %d", version, expected)
	}
}

// VersionUpTo reads a format version byte and fails unless it is from 1 to newest.
func (r *Reader) VersionUpTo(newest byte) byte {
	version := r.Byte()
	if version == 0 || version > newest {
		r.Fail("format version %d, expected 1 to %d", version, newest)
	}
	return version
}

// Bool reads one byte that must be 0 or 1.
func (r *Reader) Bool() bool {
	value := r.Byte()
	if value > 1 {
		r.Fail("boolean %d", value)
	}
	return value == 1
}

// Uint reads a minimal unsigned varint.
func (r *Reader) Uint() uint64 {
	if r.offset < len(r.buffer) && r.buffer[r.offset] < 0x80 {
		r.offset++
		return uint64(r.buffer[r.offset-1])
	}
	value, size := binary.Uvarint(r.buffer[r.offset:])
	if size <= 0 || r.buffer[r.offset+size-1] == 0 {
		r.Fail("truncated, overflowing or non-minimal varint")
		return 0
	}
	r.offset += size
	return value
}

// Bounded reads a varint that must not exceed limit.
func (r *Reader) Bounded(limit uint64) uint64 {
	value := r.Uint()
	if value > limit {
		r.Fail("value %d exceeds the limit of %d", value, limit)
		return 0
	}
	return value
}

// Uint32 reads a varint that fits 32 bits.
func (r *Reader) Uint32() uint32 { return uint32(r.Bounded(math.MaxUint32)) }

// Count reads the length of a list whose elements take at least elementSize bytes each, which
// bounds the caller's allocation by the size of the input.
func (r *Reader) Count(elementSize int) int {
	return int(r.Bounded(uint64(r.Remaining() / elementSize)))
}

// Fixed reads exactly size bytes. It returns nil on error.
func (r *Reader) Fixed(size int) []byte {
	if size > r.Remaining() {
		r.Fail("truncated input: %d bytes expected, %d remain", size, r.Remaining())
		return nil
	}
	r.offset += size
	return r.Since(r.offset - size)
}

// Hash reads 32 bytes.
func (r *Reader) Hash() (hash [32]byte) {
	copy(hash[:], r.Fixed(len(hash)))
	return hash
}

// Bytes reads a length-prefixed byte string of at most limit bytes.
func (r *Reader) Bytes(limit int) []byte { return r.Fixed(int(r.Bounded(uint64(limit)))) }

// Blob reads a length-prefixed byte string that only the size of the input bounds.
func (r *Reader) Blob() []byte { return r.Bytes(r.Remaining()) }

// String reads a length-prefixed string of at most limit bytes.
func (r *Reader) String(limit int) string { return string(r.Bytes(limit)) }

// Rest reads all remaining bytes.
func (r *Reader) Rest() []byte { return r.Fixed(r.Remaining()) }
