package api

import (
	"bytes"
	"encoding/binary"
	"io"
)

const (
	windowUpdateSize = http2FrameHeaderSize + 4
	// maxHeldCredit bounds the sum of the increments that wait. It is far below receiveWindowSize, so a client that has
	// used its window either gets them, or waits for handlers that do not read.
	maxHeldCredit = receiveWindowSize / 4
)

// windowUpdatePrefix is the length, the type and the flags of an HTTP/2 WINDOW_UPDATE frame.
var windowUpdatePrefix = []byte{0, 0, 4, 8, 0}

// windowUpdateWriter lets WINDOW_UPDATE frames share the packet of the next response. net/http writes one for every
// 4 KiB that a handler reads. One goroutine at a time may call Write.
type windowUpdateWriter struct {
	destination io.Writer
	// scanner follows the written frames, so that no payload is mistaken for one.
	scanner    frameScanner
	held       []byte
	heldCredit int
}

func (w *windowUpdateWriter) Write(data []byte) (int, error) {
	credit, isOnlyUpdates := sumWindowUpdates(data)
	if isOnlyUpdates && w.scanner.isBetweenFrames() && w.heldCredit+credit <= maxHeldCredit {
		w.held, w.heldCredit = append(w.held, data...), w.heldCredit+credit
		return len(data), nil
	}
	w.scanner.countFrames(data, 0)
	if len(w.held) == 0 {
		return w.destination.Write(data)
	}
	heldSize := len(w.held)
	size, err := w.destination.Write(append(w.held, data...))
	w.held, w.heldCredit = nil, 0
	return max(size-heldSize, 0), err
}

func sumWindowUpdates(data []byte) (credit int, isOnlyUpdates bool) {
	for ; len(data) >= windowUpdateSize && bytes.HasPrefix(data, windowUpdatePrefix); data = data[windowUpdateSize:] {
		credit += int(min(binary.BigEndian.Uint32(data[http2FrameHeaderSize:]), maxHeldCredit+1))
	}
	return credit, len(data) == 0
}
