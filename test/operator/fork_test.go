package operator_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

// startWithUnsharedRevision returns two copies of the operator's directory, from which the ledgers a and b run
// without relayers. Only a and its directory have revision 1, and a is down.
func startWithUnsharedRevision(t *testing.T) (first, second *testnet.Network) {
	t.Helper()
	first = testnet.Init(t, testnet.Options{Topology: pairTopology})
	second = copyNetwork(t, first)
	startWithoutWitness(t, first, "a", "b")
	first.MustRun("client", "add", "first", "--timeout", "5s")
	first.MustRun("down")
	startWithoutWitness(t, second, "b", "a")
	return first, second
}

func startWithoutWitness(t *testing.T, network *testnet.Network, ledger, witness string) {
	t.Helper()
	network.MustRun("up", ledger)
	testnet.WaitUntil(t, "the witness is skipped", func() bool {
		return network.Run("ledger", "skip-witness", witness).ExitCode == 0
	})
	network.MustRun("up", ledger)
}

func TestOneReplicaOfTheSequencerPreventsAFork(t *testing.T) {
	t.Parallel()
	first, second := startWithUnsharedRevision(t)
	first.MustRun("up", "a-r1")
	second.MustRun("client", "add", "second", "--sequencer", "b", "--timeout", "5s")
	if current := second.LoadRegistry(); current.Revision() != 2 || current.GetClient("first") == nil {
		t.Fatalf("the second change is revision %d, expected it to follow the first", current.Revision())
	}
}

func TestHealthReportsAFork(t *testing.T) {
	t.Parallel()
	first, second := startWithUnsharedRevision(t)
	second.MustRun("client", "add", "second", "--sequencer", "b", "--timeout", "5s")
	requireFailure(t, first.Run("registry", "status", "--timeout", "5s"), "revision 1 differs")
	requireFailure(t, first.Run("health"), "the registry has forked")
}
