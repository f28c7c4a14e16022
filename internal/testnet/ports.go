package testnet

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/deploy"
)

// The ports are below those that the kernel assigns to outgoing connections, and within those that
// a hosts file may use.
const (
	firstPort = 8192
	lastPort  = 16383
)

// ReservePorts returns the first of portCount consecutive free loopback ports, which no other test
// in any process gets until t ends.
func ReservePorts(t testing.TB, portCount int) int {
	t.Helper()
	reservation, err := deploy.ReservePorts(firstPort, lastPort, portCount)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(reservation.Release)
	return reservation.BasePort
}
