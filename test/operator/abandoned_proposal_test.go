package operator_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestAbandonedProposalBlocksNoRevocationOrRestore(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	proposeReplacement(t, network, "a-r2", "b")
	network.MustRun("down", "a-r3")
	requireFailure(t, network.Run("registry", "resume", "--sequencer", "a"), "a replacement needs 3")
	network.MustRun("up")
	network.MustRun("down", "b")
	network.MustRun("certificate", "revoke", "relayer-1")
	network.MustRun("ledger", "restore", "b")
	network.MustRun("up")
	network.MustRun("registry", "resume")
	if generation := network.LoadRegistry().GetGeneration("a-r2"); generation != 0 {
		t.Errorf("a-r2 has generation %d, expected 0", generation)
	}
}
