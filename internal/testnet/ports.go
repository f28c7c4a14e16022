package testnet

import (
	"fmt"
	"net"
	"testing"
)

// The ports are below those that the kernel assigns to outgoing connections, and within those that
// a hosts file may use.
const (
	firstPort     = 8192
	lastPort      = 16383
	portBlockSize = 128
)

// ReservePorts returns the first of portCount consecutive free loopback ports, which no other test
// in any process gets until t ends. It reserves blocks of ports, each by listening on one port of it:
// the guards are a separate range, so that the blocks are contiguous.
func ReservePorts(t testing.TB, portCount int) int {
	t.Helper()
	var guards []net.Listener
	release := func() {
		for _, guard := range guards {
			guard.Close()
		}
		guards = nil
	}
	t.Cleanup(release)
	// The first block holds the guards.
	for block := 1; firstPort+(block+1)*portBlockSize-1 <= lastPort; block++ {
		guard, err := listenOnLoopback(firstPort + block)
		if err == nil {
			guards = append(guards, guard)
		}
		if err != nil || !isBlockFree(firstPort+block*portBlockSize) {
			release()
		} else if len(guards)*portBlockSize >= portCount {
			return firstPort + (block+1-len(guards))*portBlockSize
		}
	}
	t.Fatalf("no %d consecutive ports from %d to %d are free", portCount, firstPort, lastPort)
	return 0
}

func listenOnLoopback(port int) (net.Listener, error) {
	return net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
}

func isBlockFree(start int) bool {
	for port := start; port < start+portBlockSize; port++ {
		listener, err := listenOnLoopback(port)
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}
