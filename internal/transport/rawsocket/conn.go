// Package rawsocket transfers bytes over TCP without waking the Go runtime's monitor thread.
//
// An ordinary system call wakes that thread whenever the process was idle, which costs more than the
// transfer (journal/decisions/transport.md). While it sleeps no goroutine is preempted, so code that keeps every
// processor busy calls EnablePreemption.
package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"syscall"
)

// maxConsecutiveReads is the number of reads without a wait after which a reader yields.
const maxConsecutiveReads = 16

// Conn is a TCP connection. One goroutine at a time may read, and one may write.
type Conn struct {
	net.Conn
	raw syscall.RawConn

	// The callbacks for raw are bound once, and pass their arguments through fields, so that a read
	// or write allocates nothing.
	readCallback     func(uintptr) bool
	input            []byte
	readSize         int
	readErr          error
	consecutiveReads int

	writeCallback func(uintptr) bool
	output        []byte
	writtenSize   int
}

// New wraps tcp.
func New(tcp *net.TCPConn) (*Conn, error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: tcp, raw: raw}
	c.readCallback, c.writeCallback = c.tryRead, c.tryWrite
	return c, nil
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	c.consecutiveReads++
	if c.consecutiveReads > maxConsecutiveReads || len(buffer) == 0 {
		// The peer is flooding. An ordinary read also wakes the monitor thread, which polls the other
		// sockets while this goroutine keeps the only processor busy.
		c.consecutiveReads = 0
		runtime.Gosched()
		return c.Conn.Read(buffer)
	}
	c.input = buffer
	err := c.raw.Read(c.readCallback)
	c.input = nil
	switch {
	case err != nil:
		return 0, err
	case c.readErr != nil:
		return 0, os.NewSyscallError("read", c.readErr)
	case c.readSize == 0:
		return 0, io.EOF
	}
	return c.readSize, nil
}

func (c *Conn) tryRead(descriptor uintptr) bool {
	if c.consecutiveReads == 0 { // The poller has just reported input.
		delayAcknowledgements(descriptor)
	}
	// A non-blocking read does not sleep, so it cannot fail with EINTR.
	c.readSize, c.readErr = readNonblocking(descriptor, c.input)
	if errors.Is(c.readErr, syscall.EAGAIN) {
		c.consecutiveReads = 0
		return false
	}
	return true
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) {
	size := c.WriteWithoutBlocking(data)
	if size == len(data) {
		return size, nil
	}
	remainderSize, err := c.Conn.Write(data[size:])
	return size + remainderSize, err
}

// WriteWithoutBlocking returns the number of bytes of data that the kernel took at once. It leaves errors to
// the Write of the remainder.
func (c *Conn) WriteWithoutBlocking(data []byte) int {
	c.output, c.writtenSize = data, 0
	_ = c.raw.Write(c.writeCallback)
	c.output = nil
	return c.writtenSize
}

func (c *Conn) tryWrite(descriptor uintptr) bool {
	if size, err := writeNonblocking(descriptor, c.output); err == nil {
		c.writtenSize = size
	}
	return true
}
