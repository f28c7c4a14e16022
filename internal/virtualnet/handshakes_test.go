package virtualnet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

func TestNewLeaderConnectsOnlyToItsNeighboursLeadersAndFirstReplicas(t *testing.T) {
	for name, delay := range map[string]time.Duration{"while the witnesses are polled": 5 * time.Second, "afterwards": time.Minute} {
		t.Run(name, func(t *testing.T) {
			n := startLine(t, "protocol: light_client")
			for _, replica := range n.listReplicas(gamma)[:2] { // The third then leads.
				n.World.Crash(replica)
				n.World.RunFor(time.Second)
				n.Start(replica)
				n.World.RunFor(2 * time.Second)
			}
			n.World.RunFor(delay)
			neighbours, members := slices.Concat(n.listReplicas(alpha), n.listReplicas(gamma)), n.listReplicas(beta)
			previousLeader := n.GetLeader(beta)
			var handshakes []string
			n.World.Filter = func(from, to string, _ []byte) bool {
				if slices.Contains(neighbours, from) {
					from, to = to, from
				}
				if slices.Contains(members, from) && from != previousLeader && slices.Contains(neighbours, to) && !n.World.IsConnected(from, to) {
					handshakes = append(handshakes, from+" "+to)
				}
				return true
			}
			n.World.Crash(previousLeader)
			n.requireStableFaults("", 10*time.Second)
			slices.Sort(handshakes)
			if leader := n.GetLeader(beta); !slices.Equal(handshakes, []string{leader + " alpha-r1", leader + " gamma-r1", leader + " gamma-r3"}) {
				t.Errorf("the handshakes are %q, expected one of %s with each of alpha-r1, gamma-r1 and gamma-r3", handshakes, leader)
			}
		})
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
