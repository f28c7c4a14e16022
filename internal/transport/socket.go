package transport

import (
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// unacknowledgedTimeout is the time after which a peer whose host does not answer is disconnected.
	unacknowledgedTimeout = 5 * time.Second
	// maxCorkedSize is the number of bytes after which a corked socket writes anyway.
	maxCorkedSize = 256 << 10
	// maxConsecutiveReads is the number of reads without a wait after which a reader yields.
	maxConsecutiveReads = 16
)

var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 3 * time.Second, Interval: time.Second, Count: 2}

// outputBuffers lets a socket without unwritten bytes hold no buffer.
var outputBuffers = sync.Pool{New: func() any { return new([]byte) }}

// socket is the net.Conn below TLS. Write never blocks: what the kernel does not take at once goes
// to a backlog, which a goroutine drains. One goroutine at a time may call Read.
type socket struct {
	net.Conn
	raw syscall.RawConn
	// pending is nil for a dialled connection.
	pending *PendingConnection

	// The callbacks for raw are bound once, and pass their arguments through fields, so that a read
	// or write allocates nothing.
	readCallback     func(uintptr) bool
	input            []byte
	readSize         int
	readErr          error
	consecutiveReads int

	// backlogSize is the number of bytes that wait for the draining goroutine.
	backlogSize atomic.Int64

	mutex         sync.Mutex
	writeCallback func(uintptr) bool
	output        *[]byte
	writtenSize   int
	isCorked      bool
	isDraining    bool
}

// newSocket takes a *net.TCPConn, or a *PendingConnection of one.
func newSocket(tcp net.Conn) (*socket, error) {
	pending, isPending := tcp.(*PendingConnection)
	if isPending {
		tcp = pending.Conn
	}
	raw, err := tcp.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	var optionErr error
	if err := raw.Control(func(descriptor uintptr) { optionErr = setUserTimeout(descriptor, unacknowledgedTimeout) }); err != nil {
		return nil, err
	}
	s := &socket{Conn: tcp, raw: raw, pending: pending}
	s.readCallback, s.writeCallback = s.tryRead, s.tryWrite
	return s, optionErr
}

// Read implements net.Conn.
func (s *socket) Read(buffer []byte) (int, error) {
	if s.pending != nil && !s.pending.isReleased.Load() {
		return s.pending.Read(buffer)
	}
	s.consecutiveReads++
	if s.consecutiveReads > maxConsecutiveReads || len(buffer) == 0 {
		// The peer is flooding. An ordinary read also wakes the Go runtime's monitor thread, which
		// polls the other sockets while this goroutine keeps the only processor busy.
		s.consecutiveReads = 0
		runtime.Gosched()
		return s.Conn.Read(buffer)
	}
	s.input = buffer
	err := s.raw.Read(s.readCallback)
	s.input = nil
	switch {
	case err != nil:
		return 0, err
	case s.readErr != nil:
		return 0, s.readErr
	case s.readSize == 0:
		return 0, io.EOF
	}
	return s.readSize, nil
}

func (s *socket) tryRead(descriptor uintptr) bool {
	// A non-blocking read does not sleep, so it cannot fail with EINTR.
	s.readSize, s.readErr = readNonblocking(descriptor, s.input)
	if errors.Is(s.readErr, syscall.EAGAIN) {
		s.consecutiveReads = 0
		return false
	}
	return true
}

// Write implements net.Conn. A failure closes the socket, and Read reports it.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.output == nil {
		s.output = outputBuffers.Get().(*[]byte)
	}
	*s.output = append(*s.output, data...)
	if s.isDraining {
		s.backlogSize.Add(int64(len(data)))
	} else if !s.isCorked || len(*s.output) >= maxCorkedSize {
		s.flushOutput()
	}
	return len(data), nil
}

// cork holds written bytes back until uncork.
func (s *socket) cork() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCorked = true
}

func (s *socket) uncork() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCorked = false
	if s.output != nil && !s.isDraining {
		s.flushOutput()
	}
}

// flushOutput leaves errors to drainBacklog, whose own write meets them again.
func (s *socket) flushOutput() {
	s.writtenSize = 0
	_ = s.raw.Write(s.writeCallback)
	output := s.output
	if s.writtenSize == len(*output) {
		s.output = nil
		releaseBuffer(output)
		return
	}
	*output = append((*output)[:0], (*output)[s.writtenSize:]...)
	s.backlogSize.Store(int64(len(*output)))
	s.isDraining = true
	go s.drainBacklog()
}

func (s *socket) tryWrite(descriptor uintptr) bool {
	if size, err := writeNonblocking(descriptor, *s.output); err == nil {
		s.writtenSize = size
	}
	return true
}

func (s *socket) drainBacklog() {
	for {
		s.mutex.Lock()
		output := s.output
		s.output, s.isDraining = nil, output != nil
		s.mutex.Unlock()
		if output == nil {
			return
		}
		for remaining := *output; len(remaining) > 0; {
			size := min(len(remaining), maxCorkedSize)
			if _, err := s.Conn.Write(remaining[:size]); err != nil {
				s.Close()
			}
			remaining = remaining[size:]
			s.backlogSize.Add(-int64(size))
		}
		releaseBuffer(output)
	}
}

func releaseBuffer(buffer *[]byte) {
	if cap(*buffer) <= 2*maxCorkedSize {
		*buffer = (*buffer)[:0]
		outputBuffers.Put(buffer)
	}
}
