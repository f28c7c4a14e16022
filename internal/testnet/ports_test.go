package testnet

import (
	"fmt"
	"net"
	"testing"
)

func TestReservedRangesDoNotOverlap(t *testing.T) {
	first, second := ReservePorts(t, 300), ReservePorts(t, 10)
	if second+10 > first && second < first+300 {
		t.Errorf("the ranges from %d and %d overlap", first, second)
	}
	for port := first; port < first+300; port++ {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			t.Fatalf("reserved port %d cannot be opened: %v", port, err)
		}
		listener.Close()
	}
}
