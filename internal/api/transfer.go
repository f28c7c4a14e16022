package api

import (
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// stallTimeout ends a request whose client neither sends the rest of a message nor reads a response,
	// so that its memory returns to the pool.
	stallTimeout = 10 * time.Second
	// transferChunkSize is the progress that a client must make within stallTimeout.
	transferChunkSize = 32 << 10
	// bodyExpansion covers a body's buffer, which doubles as it grows, and the decoded message.
	bodyExpansion = 4
	// envelopePrefixSize covers a streamed message's flags and its big-endian size.
	envelopePrefixSize = 5
)

// stallTimer interrupts a read or a write that blocks for stallTimeout. Moving an HTTP/2 stream's
// deadline would instead wake the connection's goroutine for each of them.
type stallTimer struct {
	timer *time.Timer
	mutex sync.Mutex
	// setDeadline is nil after close: net/http forbids its use once the handler has returned.
	setDeadline func(time.Time) error
}

func (t *stallTimer) start() {
	if t.timer == nil {
		t.timer = time.AfterFunc(stallTimeout, t.interruptTransfer)
	} else {
		t.timer.Reset(stallTimeout)
	}
}

func (t *stallTimer) stop() { t.timer.Stop() }

func (t *stallTimer) interruptTransfer() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.setDeadline != nil {
		_ = t.setDeadline(time.Unix(0, 0)) // It fails only if the connection is closed.
	}
}

func (t *stallTimer) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setDeadline = nil
}

// meteredBody is a request's body that reserves memory for the bytes that it hands out.
//
// It never waits for memory. Unread bodies fill the flow-control window that all requests of a
// connection share, so waiters would block the requests that have to finish first.
type meteredBody struct {
	io.ReadCloser
	memory *reservation
	stall  stallTimer
	// maxSize bounds a message. Connect discards the bytes beyond it.
	maxSize int
	// mayIdle permits a pause of any length between two messages.
	mayIdle bool
	// hasEnvelopes is set if each message starts with prefix.
	hasEnvelopes bool
	prefix       [envelopePrefixSize]byte
	// readSize and reservedSize count the bytes of the current message.
	readSize, reservedSize int
}

// reserve reports whether there is memory for a message of size bytes.
func (b *meteredBody) reserve(size int) bool {
	if size = min(size, b.maxSize); size > b.reservedSize {
		if !b.memory.tryAdd((size - b.reservedSize) * bodyExpansion) {
			return false
		}
		b.reservedSize = size
	}
	return true
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	if b.readSize > 0 || !b.mayIdle {
		b.stall.start()
		defer b.stall.stop()
	}
	count, err := b.ReadCloser.Read(buffer)
	copy(b.prefix[min(b.readSize, envelopePrefixSize):], buffer[:count])
	if b.readSize += count; !b.reserve(max(b.readSize, b.getDeclaredSize())) {
		return 0, toRPCError(b.memory.account.newOverloadedError())
	}
	return count, err
}

// getDeclaredSize returns the size of the current envelope, or 0. If memory were reserved only as bytes arrive,
// concurrent partial messages would fill the share, and none would be completed.
func (b *meteredBody) getDeclaredSize() int {
	if !b.hasEnvelopes || b.readSize < envelopePrefixSize {
		return 0
	}
	return envelopePrefixSize + int(min(binary.BigEndian.Uint32(b.prefix[1:]), uint32(b.maxSize)))
}

// finishMessage returns the amount of memory that the last message holds. The caller must release it.
func (b *meteredBody) finishMessage() int {
	amount := b.reservedSize * bodyExpansion
	b.readSize, b.reservedSize = 0, 0
	return amount
}

// timedWriter is a response whose writes fail after stallTimeout without progress.
type timedWriter struct {
	http.ResponseWriter
	stall stallTimer
	// hasUnflushed is set if net/http may have buffered bytes.
	hasUnflushed bool
}

func (w *timedWriter) Write(data []byte) (total int, err error) {
	for chunk := range slices.Chunk(data, transferChunkSize) {
		w.hasUnflushed = true
		w.stall.start()
		count, err := w.ResponseWriter.Write(chunk)
		w.stall.stop()
		if total += count; err != nil {
			return total, err
		}
	}
	return total, nil
}

// Flush implements http.Flusher.
func (w *timedWriter) Flush() {
	w.hasUnflushed = false
	w.stall.start()
	defer w.stall.stop()
	_ = http.NewResponseController(w.ResponseWriter).Flush() // The next write reports a failure.
}

// flushRemainder ends a handler. net/http would wait for the client without a timeout, and outside every limit.
func (w *timedWriter) flushRemainder() {
	if w.hasUnflushed {
		w.Flush()
	}
}

// Unwrap is for http.ResponseController.
func (w *timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
