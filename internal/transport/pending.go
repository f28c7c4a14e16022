package transport

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"sync"
)

// maxPendingHandshakes bounds the unauthenticated connections.
const maxPendingHandshakes = 256

// pendingHandshakes holds the accepted connections that are not authenticated yet, oldest first.
type pendingHandshakes struct {
	mutex       sync.Mutex
	connections []net.Conn
}

// addConnection closes, at the limit, the oldest connection of the host that has the most. If it waited for one
// to end instead, silent connections would keep the peers in the kernel's backlog beyond their handshakeTimeout.
func (p *pendingHandshakes) addConnection(added net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections = append(p.connections, added); len(p.connections) <= maxPendingHandshakes {
		return
	}
	counts := map[netip.Addr]int{}
	for _, pending := range p.connections {
		counts[getRemoteHost(pending)]++
	}
	index := slices.Index(p.connections, slices.MaxFunc(p.connections, func(a, b net.Conn) int {
		return cmp.Compare(counts[getRemoteHost(a)], counts[getRemoteHost(b)])
	}))
	p.connections[index].Close()
	p.connections = slices.Delete(p.connections, index, index+1)
}

func (p *pendingHandshakes) removeConnection(removed net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections = slices.DeleteFunc(p.connections, func(pending net.Conn) bool { return pending == removed })
}

func getRemoteHost(tcp net.Conn) netip.Addr { return tcp.RemoteAddr().(*net.TCPAddr).AddrPort().Addr() }
