package http2frame

import (
	"bytes"
	"encoding/binary"
	"io"
	"time"
)

const (
	windowUpdateSize = headerSize + 4
	// An update that follows maxWriteGap without a write does not wait, so that the peer sees the progress of a slow reader.
	maxWriteGap = time.Second
)

// windowUpdatePrefix is the length, the type and the flags of an HTTP/2 WINDOW_UPDATE frame.
var windowUpdatePrefix = []byte{0, 0, 4, 8, 0}

// WindowUpdateWriter lets WINDOW_UPDATE frames share the packet of the next other frame. net/http writes one for every
// 4 KiB that is read of a body. One goroutine at a time may call Write.
type WindowUpdateWriter struct {
	destination   io.Writer
	maxHeldCredit int
	// scanner follows the written frames, so that no payload is mistaken for one.
	scanner    Scanner
	held       []byte
	heldCredit int
	writtenAt  time.Time
}

// NewWindowUpdateWriter returns a writer whose first frame follows prefaceSize bytes. maxHeldCredit bounds the sum of
// the increments that wait. It must be far below the receive windows, so that a peer that has used its window either
// gets them, or waits for bodies that nobody reads.
func NewWindowUpdateWriter(destination io.Writer, prefaceSize, maxHeldCredit int) *WindowUpdateWriter {
	return &WindowUpdateWriter{destination: destination, maxHeldCredit: maxHeldCredit, scanner: Scanner{payloadSize: prefaceSize}}
}

func (w *WindowUpdateWriter) Write(data []byte) (int, error) {
	credit, isOnlyUpdates := w.sumWindowUpdates(data)
	if isOnlyUpdates && w.scanner.isBetweenFrames() && w.heldCredit+credit <= w.maxHeldCredit && time.Since(w.writtenAt) < maxWriteGap {
		w.held, w.heldCredit = append(w.held, data...), w.heldCredit+credit
		return len(data), nil
	}
	w.writtenAt = time.Now()
	w.scanner.CountFrames(data, 0)
	if len(w.held) == 0 {
		return w.destination.Write(data)
	}
	heldSize := len(w.held)
	size, err := w.destination.Write(append(w.held, data...))
	w.held, w.heldCredit = nil, 0
	return max(size-heldSize, 0), err
}

func (w *WindowUpdateWriter) sumWindowUpdates(data []byte) (credit int, isOnlyUpdates bool) {
	for ; len(data) >= windowUpdateSize && bytes.HasPrefix(data, windowUpdatePrefix); data = data[windowUpdateSize:] {
		credit += int(min(binary.BigEndian.Uint32(data[headerSize:]), uint32(w.maxHeldCredit)+1))
	}
	return credit, len(data) == 0
}
