//go:build long

package restart_test

import (
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// startWithReplicas starts the ledger a with replicaCount replicas, and its neighbour z.
func startWithReplicas(t *testing.T, replicaCount int) *testnet.Network {
	return testnet.Start(t, testnet.Options{Topology: fmt.Sprintf(`
ledgers: [{name: z, replicas: 4, finality_delay_ms: 100}, {name: a, replicas: %d, finality_delay_ms: 100}]
links: [{between: [a, z], protocol: light_client}]`, replicaCount)})
}

func isSendRefused(network *testnet.Network) bool {
	return network.Run("send", "--from", "a", "--to", "z", "--payload", "after", "--request-timeout", "30s").ExitCode != 0
}

func TestKnownIssueThreeOfFourStayRecovering(t *testing.T) {
	t.Parallel()
	network := startWithReplicas(t, 4)
	network.MustRun("send", "--from", "a", "--to", "z", "--payload", "before", "--wait")
	network.MustRun("down", "a")
	network.MustRun("up", "a-r1", "a-r2", "a-r3")
	knownissue.Expect(t, isSendRefused(network), "three intact replicas of four save no send for 30 s")
}

// The issue does not occur if a-r3 returns while the leader still leads.
func TestKnownIssueRestartWithAMinorityDownWaits(t *testing.T) {
	t.Parallel()
	network := startWithReplicas(t, 5)
	network.MustRun("chaos", "kill", "a-r1", "a-r2")
	network.MustRun("send", "--from", "a", "--to", "z", "--payload", "before", "--wait")
	network.MustRun("chaos", "kill", "a-r3")
	for _, replica := range []string{"a-r3", "a-r2"} {
		network.Run("up", replica, "--timeout", "5s") // It may not become ready.
	}
	knownissue.ExpectRace(t, isSendRefused(network), "four intact replicas of five save no send for 30 s")
}
