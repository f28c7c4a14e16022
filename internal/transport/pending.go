package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

const (
	// maxPendingHandshakes bounds the unauthenticated connections of the transport port.
	maxPendingHandshakes = 256
	// maxHandshakeSize bounds the bytes that are read from an unauthenticated connection. It covers the
	// TLS handshake and the headers of a first request.
	maxHandshakeSize = 32 << 10
	// A port starts handshakes at this rate, which bounds their processor time.
	handshakesPerSecond, handshakeBurst = 500, 1024
	// ipv6HostBits is the length of the prefix within which one host can choose its addresses.
	ipv6HostBits = 64
)

var errHandshakeSize = fmt.Errorf("the peer sent more than %d bytes before it was authenticated", maxHandshakeSize)

// HandshakeLimiter bounds the descriptors, the memory and the processor time of one port's unauthenticated
// connections.
type HandshakeLimiter struct {
	maxCount  int
	startRate *rate.Limiter

	mutex sync.Mutex
	// connections has the oldest first.
	connections []*PendingConnection
	hosts       map[netip.Addr]*remoteHost
}

// remoteHost is a host with pending connections.
type remoteHost struct {
	address         netip.Addr
	connectionCount int
	// waiter has an element while one of the host's connections waits for startRate, so hosts are served in turn.
	waiter chan struct{}
}

// PendingConnection is an accepted TCP connection, which its HandshakeLimiter limits until Release or Close.
type PendingConnection struct {
	net.Conn
	limiter *HandshakeLimiter
	host    *remoteHost
	// lifetime ends with Release.
	lifetime   context.Context
	cancel     context.CancelFunc
	isReleased atomic.Bool
	readSize   int
}

// NewHandshakeLimiter returns a limiter for maxCount connections.
func NewHandshakeLimiter(maxCount int) *HandshakeLimiter {
	return &HandshakeLimiter{
		maxCount: maxCount, startRate: rate.NewLimiter(handshakesPerSecond, handshakeBurst),
		hosts: map[netip.Addr]*remoteHost{},
	}
}

// AddConnection closes, at the limit, the oldest connection of the host that has the most. If it waited for one
// to end instead, silent connections would keep the peers in the kernel's backlog beyond their timeouts.
func (l *HandshakeLimiter) AddConnection(tcp net.Conn) *PendingConnection {
	added := &PendingConnection{Conn: tcp, limiter: l}
	added.lifetime, added.cancel = context.WithCancel(context.Background())
	if evicted := l.insertConnection(added); evicted != nil {
		evicted.Close()
	}
	return added
}

// insertConnection returns the connection to close for maxCount, or nil.
func (l *HandshakeLimiter) insertConnection(added *PendingConnection) *PendingConnection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	address := getRemoteHost(added)
	if l.hosts[address] == nil {
		l.hosts[address] = &remoteHost{address: address, waiter: make(chan struct{}, 1)}
	}
	added.host = l.hosts[address]
	added.host.connectionCount++
	if l.connections = append(l.connections, added); len(l.connections) <= l.maxCount {
		return nil
	}
	return slices.MaxFunc(l.connections, func(a, b *PendingConnection) int {
		return cmp.Compare(a.host.connectionCount, b.host.connectionCount)
	})
}

// Release ends the limits, once the peer is authenticated. It may be called repeatedly.
func (c *PendingConnection) Release() {
	if c.isReleased.Load() {
		return
	}
	l := c.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.Index(l.connections, c); index >= 0 {
		l.connections = slices.Delete(l.connections, index, index+1)
		if c.host.connectionCount--; c.host.connectionCount == 0 {
			delete(l.hosts, c.host.address)
		}
	}
	c.isReleased.Store(true)
	c.cancel()
}

// Close implements net.Conn.
func (c *PendingConnection) Close() error {
	defer c.Release()
	return c.Conn.Close()
}

// Read implements net.Conn. The first bytes wait for the limiter's rate, so a silent connection uses none of it.
func (c *PendingConnection) Read(buffer []byte) (int, error) {
	if c.isReleased.Load() {
		return c.Conn.Read(buffer)
	}
	if c.readSize == maxHandshakeSize {
		return 0, errHandshakeSize
	}
	count, err := c.Conn.Read(buffer[:min(len(buffer), maxHandshakeSize-c.readSize)])
	if c.readSize == 0 && count > 0 && c.waitForRate() != nil {
		return 0, net.ErrClosed
	}
	c.readSize += count
	return count, err
}

func (c *PendingConnection) waitForRate() error {
	select {
	case c.host.waiter <- struct{}{}:
		defer func() { <-c.host.waiter }()
		return c.limiter.startRate.Wait(c.lifetime)
	case <-c.lifetime.Done():
		return c.lifetime.Err()
	}
}

func getRemoteHost(tcp net.Conn) netip.Addr {
	address := tcp.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	if address.Is6() {
		return netip.PrefixFrom(address, ipv6HostBits).Masked().Addr()
	}
	return address
}
