package transport

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fallowmere/hopgate/internal/transport/rawsocket"
)

const (
	// unacknowledgedTimeout is the time after which a peer whose host does not answer is disconnected.
	unacknowledgedTimeout = 5 * time.Second
	// maxCorkedSize is the number of bytes after which a corked socket writes anyway.
	maxCorkedSize = 256 << 10
)

// keepAlive removes the silent connections of a host that is gone, and refreshes the state of firewalls. No failover
// depends on it: an actor that waits for a peer has a timeout, and sends. Most connections are silent, and each end's
// probe costs two packets (journal/measurements/packets.md).
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 30 * time.Second, Interval: unacknowledgedTimeout, Count: 1}

// outputBuffers lets a socket without unwritten bytes hold no buffer.
var outputBuffers = sync.Pool{New: func() any { return new([]byte) }}

// socket is the net.Conn below TLS. Write never blocks: what the kernel does not take at once goes
// to a backlog, which a goroutine drains. One goroutine at a time may call Read.
type socket struct {
	*rawsocket.Conn
	tcp *net.TCPConn
	// pending is nil for a dialled connection.
	pending *PendingConnection

	// backlogSize is the number of bytes that wait for the draining goroutine.
	backlogSize atomic.Int64

	mutex      sync.Mutex
	output     *[]byte
	isCorked   bool
	isDraining bool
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
	wrapped, err := rawsocket.New(tcp.(*net.TCPConn))
	return &socket{Conn: wrapped, tcp: tcp.(*net.TCPConn), pending: pending}, errors.Join(err, optionErr)
}

// Read implements net.Conn.
func (s *socket) Read(buffer []byte) (int, error) {
	if s.pending != nil && !s.pending.isReleased.Load() {
		return s.pending.Read(buffer)
	}
	return s.Conn.Read(buffer)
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
	output := s.output
	writtenSize := s.WriteWithoutBlocking(*output)
	if writtenSize == len(*output) {
		s.output = nil
		releaseBuffer(output)
		return
	}
	*output = append((*output)[:0], (*output)[writtenSize:]...)
	s.backlogSize.Store(int64(len(*output)))
	s.isDraining = true
	go s.drainBacklog()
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
