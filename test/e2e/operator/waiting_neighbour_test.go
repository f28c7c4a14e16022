//go:build long

package operator_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

// The waiting ledger orders the revision, as the sequencer or as its substitute.
func TestWaitingNeighbourInstallsARestoreWithoutServing(t *testing.T) {
	t.Parallel()
	for restored, waiting := range map[string]string{"a": "b", "b": "a"} {
		t.Run(restored, func(t *testing.T) {
			t.Parallel()
			network := testnet.Start(t, testnet.Options{Topology: pairTopology})
			rollBack := backUpLedger(t, network, restored)
			sendMessage(network)
			network.MustRun("down")
			rollBack(listReplicas(restored)...)
			network.Run("up", waiting, "--timeout", "1s") // It does not become ready.
			waitForFinding(t, network, "waits for the rollback check")
			network.MustRun("ledger", "restore", restored)
			requireFailure(t, network.Run("send", "--from", waiting, "--to", restored, "--payload", "early",
				"--request-timeout", "1s"), "unavailable")
			network.MustRun("up")
			waitForRestore(t, network, restored)
			sendMessage(network)
		})
	}
}
