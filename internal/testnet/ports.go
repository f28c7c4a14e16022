package testnet

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/deploy"
)

// The ports are below those that the kernel assigns to outgoing connections, and within those that
// a hosts file may use.
const (
	firstPort = 8192
	lastPort  = 16383
)

// ReservePorts returns the first of portCount consecutive free loopback ports, which no other test
// in any process gets until t ends. It waits while other tests hold the whole range.
func ReservePorts(t testing.TB, portCount int) int {
	t.Helper()
	reservation, err := deploy.ReservePorts(firstPort, lastPort, portCount)
	for start := time.Now(); err != nil && time.Since(start) < commandTimeout; {
		time.Sleep(time.Second)
		reservation, err = deploy.ReservePorts(firstPort, lastPort, portCount)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(reservation.Release)
	return reservation.BasePort
}
