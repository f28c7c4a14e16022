package node

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLineCount = 4096
	// logFlushTimeout bounds the wait of a stopping process for an output that blocks.
	logFlushTimeout = time.Second
	// logFileWriteTimeout bounds the wait for the write of a line to a file, whose disk may stall.
	logFileWriteTimeout = 250 * time.Millisecond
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
	if !q.tryEnqueue(line) {
		q.droppedCount.Add(1)
	}
	return len(line), nil
}

func (q *LogQueue) tryEnqueue(line []byte) bool {
	select {
	case q.lines <- bytes.Clone(line):
		return true
	default:
		return false
	}
}

// Close waits up to logFlushTimeout for the queued lines.
func (q *LogQueue) Close() {
	go func() { q.lines <- nil }()
	select {
	case <-q.isFlushed:
	case <-time.After(logFlushTimeout):
	}
}

// fileLogQueue keeps a stalled log file from blocking the event loop. Its Write returns once the file has the line, so that a
// crash loses none, or after logFileWriteTimeout. Further lines then do not wait until the file has accepted one.
type fileLogQueue struct {
	queue *LogQueue
	// writeSignal has a value if the file has accepted a line since the last receive.
	writeSignal chan struct{}
	// mutex serializes Write.
	mutex     sync.Mutex
	isStalled bool
	// overflowLine is the last line if the queue was full. The next Write drops it, and Close writes it.
	overflowLine []byte
}

// signalingWriter puts a value into signal after each write, unless that is full.
type signalingWriter struct {
	output io.Writer
	signal chan<- struct{}
}

func (w signalingWriter) Write(line []byte) (int, error) {
	count, err := w.output.Write(line)
	select {
	case w.signal <- struct{}{}:
	default:
	}
	return count, err
}

func newFileLogQueue(file io.Writer) *fileLogQueue {
	signal := make(chan struct{}, 1)
	return &fileLogQueue{queue: NewLogQueue(signalingWriter{output: file, signal: signal}), writeSignal: signal}
}

// Write implements io.Writer for one line.
func (q *fileLogQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-q.writeSignal:
		q.isStalled = false
	default:
	}
	if q.overflowLine != nil {
		q.overflowLine = nil
		q.queue.droppedCount.Add(1)
	}
	if !q.queue.tryEnqueue(line) {
		q.overflowLine = bytes.Clone(line)
	}
	if !q.isStalled {
		select {
		case <-q.writeSignal:
		case <-time.After(logFileWriteTimeout):
			q.isStalled = true
		}
	}
	return len(line), nil
}

// Close waits for the queued lines without a timeout, because the last one tells health why the process has ended.
func (q *fileLogQueue) Close() {
	q.mutex.Lock()
	lastLine := q.overflowLine
	q.overflowLine = nil
	q.mutex.Unlock()
	if lastLine != nil {
		q.queue.lines <- lastLine
	}
	q.queue.lines <- nil
	<-q.queue.isFlushed
}
