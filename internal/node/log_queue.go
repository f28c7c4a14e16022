package node

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLineCount = 4096
	// logFlushTimeout bounds the wait of a stopping process for an output that blocks.
	logFlushTimeout = time.Second
)

// LogQueue passes log lines to an output that may block, such as a collector's pipe. It drops the lines that exceed
// maxQueuedLineCount, and logs their number when the output accepts lines again.
type LogQueue struct {
	// lines ends with nil.
	lines        chan []byte
	droppedCount atomic.Uint64
	isFlushed    chan struct{}
}

// NewLogQueue returns a queue that writes to output until Close.
func NewLogQueue(output io.Writer) *LogQueue {
	q := &LogQueue{lines: make(chan []byte, maxQueuedLineCount), isFlushed: make(chan struct{})}
	go func() {
		defer close(q.isFlushed)
		for line := <-q.lines; line != nil; line = <-q.lines {
			if count := q.droppedCount.Swap(0); count > 0 {
				slog.New(slog.NewJSONHandler(output, nil)).Warn("the log's output blocked, so lines were dropped", "count", count)
			}
			_, _ = output.Write(line) // There is no other place to report the error.
		}
	}()
	return q
}

// Write implements io.Writer for one line. It never blocks.
func (q *LogQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.droppedCount.Add(1)
	}
	return len(line), nil
}

// Close waits up to logFlushTimeout for the queued lines.
func (q *LogQueue) Close() {
	go func() { q.lines <- nil }()
	select {
	case <-q.isFlushed:
	case <-time.After(logFlushTimeout):
	}
}
