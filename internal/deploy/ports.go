package deploy

import (
	"fmt"
	"net"
)

const portBlockSize = 128

// PortReservation is a range of free loopback ports that starts at BasePort.
type PortReservation struct {
	BasePort int
	guards   []net.Listener
}

// ReservePorts reserves portCount consecutive ports from firstPort to lastPort against every call
// with the same firstPort, in any process. It reserves each block of ports by listening on a guard
// port. The guards are in the first block, so that the other blocks are contiguous.
func ReservePorts(firstPort, lastPort, portCount int) (*PortReservation, error) {
	reservation := &PortReservation{}
	for block := 1; block < portBlockSize && firstPort+(block+1)*portBlockSize-1 <= lastPort; block++ {
		guard, err := listenOnLoopback(firstPort + block)
		if err == nil {
			reservation.guards = append(reservation.guards, guard)
		}
		if err != nil || !isBlockFree(firstPort+block*portBlockSize) {
			reservation.Release()
		} else if blockCount := len(reservation.guards); blockCount*portBlockSize >= portCount {
			reservation.BasePort = firstPort + (block+1-blockCount)*portBlockSize
			return reservation, nil
		}
	}
	return nil, fmt.Errorf("no %d consecutive ports from %d to %d are free", portCount, firstPort, lastPort)
}

// Release ends the reservation.
func (r *PortReservation) Release() {
	for _, guard := range r.guards {
		guard.Close()
	}
	r.guards = nil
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
