package client

import (
	"encoding/binary"
	"io"
)

// messagePrefixSize is the size of the flags and the length before each message of a Connect stream.
const messagePrefixSize = 5

// messageReader is the body of a streaming request. It returns a message's prefix together with the start of its
// payload. Connect writes the two separately, and net/http sends one packet for each read.
type messageReader struct {
	io.ReadCloser
	// remainingSize is the unread part of the current payload.
	remainingSize int
}

// Read needs a buffer that is larger than messagePrefixSize.
func (r *messageReader) Read(buffer []byte) (prefixSize int, err error) {
	if r.remainingSize == 0 {
		if len(buffer) <= messagePrefixSize {
			return 0, io.ErrShortBuffer
		}
		if prefixSize, err = io.ReadFull(r.ReadCloser, buffer[:messagePrefixSize]); err != nil {
			return prefixSize, err
		}
		if r.remainingSize = int(binary.BigEndian.Uint32(buffer[1:])); r.remainingSize == 0 {
			return prefixSize, nil
		}
	}
	size, err := r.ReadCloser.Read(buffer[prefixSize:min(len(buffer), prefixSize+r.remainingSize)])
	r.remainingSize -= size
	return prefixSize + size, err
}
