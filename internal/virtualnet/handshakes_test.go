package virtualnet_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

func TestNewLeaderConnectsOnlyToItsNeighboursLeaders(t *testing.T) {
	n := startLine(t, "protocol: light_client")
	n.World.RunFor(time.Minute) // The poll of the witnesses that follows a start ends.
	neighbours := slices.Concat(n.listReplicas(alpha), n.listReplicas(gamma))
	expected, previousLeader := []string{n.GetLeader(alpha), n.GetLeader(gamma)}, n.GetLeader(beta)
	handshakeCounts := map[string]int{}
	n.World.Filter = func(from, to string, _ []byte) bool {
		if slices.Contains(n.listReplicas(beta), from) && slices.Contains(neighbours, to) && !n.World.IsConnected(from, to) {
			handshakeCounts[to]++
		}
		return true
	}
	n.World.Crash(previousLeader)
	n.requireStableFaults("", 10*time.Second)
	if !maps.Equal(handshakeCounts, map[string]int{expected[0]: 1, expected[1]: 1}) {
		t.Errorf("the new leader made the handshakes %v, expected one with each of %q", handshakeCounts, expected)
	}
}

func TestNewLeaderReachesANeighbourWithoutItsFirstReplica(t *testing.T) {
	n := startLine(t, "protocol: light_client")
	n.powerOff(n.listReplicas(gamma)[:1])
	n.requireStableFaults("", 5*time.Second)
	for _, id := range []ir.LedgerID{beta, delta} {
		n.powerOff([]string{n.GetLeader(id)})
	}
	n.requireStableFaults("", 10*time.Second)
}
