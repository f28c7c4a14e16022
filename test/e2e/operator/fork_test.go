//go:build long

package operator_test

import (
	"os"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// startWithUnsharedRevision returns two copies of the operator's directory, from which the ledgers a and b run
// without relayers. Only a and its directory have revision 1, and a is down.
func startWithUnsharedRevision(t *testing.T, setupCommands ...[]string) (first, second *testnet.Network) {
	t.Helper()
	first = testnet.Init(t, testnet.Options{Topology: pairTopology})
	second = copyUnstartedNetwork(t, first)
	startWithoutWitness(t, first, "a", "b")
	for _, arguments := range setupCommands {
		first.MustRun(arguments...)
	}
	first.MustRun("client", "add", "first", "--timeout", "5s")
	first.MustRun("down")
	startWithoutWitness(t, second, "b", "a")
	return first, second
}

func startWithoutWitness(t *testing.T, network *testnet.Network, ledger, witness string) {
	t.Helper()
	network.Run("up", ledger, "--timeout", "1s") // The ledger waits for its witness.
	testnet.WaitUntil(t, "the witness is skipped", func() bool {
		return network.Run("ledger", "skip-witness", witness).ExitCode == 0
	})
	network.MustRun("up", ledger)
}

func TestKeysAreRevokedWhileTheFirstLedgerIsDown(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("down", "a")
	revoke := []string{"profile", "revoke", "--ledger", "b", "--timeout", "2s"}
	requireFailure(t, network.Run(revoke...), "registry move-sequencer")
	if result := network.Run(append(revoke, "--sequencer", "b")...); !strings.Contains(result.Stderr, "move-sequencer") {
		t.Fatalf("the result is %+v, expected the remedy for --sequencer", result)
	}
	network.MustRun("registry", "move-sequencer", "b", "--timeout", "2s")
	network.MustRun(revoke...)
	network.MustRun("up")
	network.MustRun("registry", "resume")
	sendMessage(network)
	network.MustRun("registry", "move-sequencer", "a")
	network.MustRun("client", "add", "shop")
	if current := network.LoadRegistry(); !current.GetKeySet("b-validators").Epochs[0].Revoked || current.GetSequencer().Name != "a" {
		t.Errorf("the registry has the sequencer %s, expected a and a revoked epoch", current.GetSequencer().Name)
	}
}

func TestMoveKeepsTheRevisionOfOneReplicaOfTheSequencer(t *testing.T) {
	t.Parallel()
	first, second := startWithUnsharedRevision(t)
	first.MustRun("up", "a-r1")
	second.MustRun("registry", "move-sequencer", "b", "--timeout", "3s")
	if current := second.LoadRegistry(); current.Revision() != 2 || current.GetClient("first") == nil {
		t.Fatalf("the move is revision %d, expected it to follow the first change", current.Revision())
	}
}

func TestSequencerWithAnOmittedRevisionStopsUntilItsRestore(t *testing.T) {
	t.Parallel()
	var snapshots [][]string
	for _, name := range listReplicas("a") {
		snapshots = append(snapshots, []string{"chaos", "snapshot", name})
	}
	first, second := startWithUnsharedRevision(t, snapshots...)
	second.MustRun("registry", "move-sequencer", "b", "--timeout", "2s")
	first.Run("up", "a", "--timeout", "1s") // It may not become ready.
	testnet.WaitUntil(t, "a stops", func() bool {
		return strings.Contains(second.Run("health").Stdout, "a move of the sequencer omitted")
	})
	requireFailure(t, first.Run("send", "--from", "a", "--to", "b", "--payload", "x"), "the sequencer moved")
	second.MustRun("client", "add", "second")

	first.MustRun("down", "a")
	for _, name := range listReplicas("a") {
		first.MustRun("chaos", "rollback", name)
	}
	if output := first.Run("ledger", "restore", "a", "--timeout", "3s").Stderr; !strings.Contains(output, "omitted the change") {
		t.Errorf("the restore printed %q, expected the omitted change", output)
	}
	first.MustRun("up", "a", "relayer-1", "relayer-2")
	first.MustRun("registry", "resume")
	sendMessage(first)
	if current := first.LoadRegistry(); current.GetClient("first") != nil || current.GetClient("second") == nil {
		t.Errorf("the clients are %v, expected second without first", current.Records().Clients)
	}
}

func TestAgentDropsARevisionThatAMoveOmits(t *testing.T) {
	t.Parallel()
	first, second := startWithUnsharedRevision(t)
	second.MustRun("registry", "move-sequencer", "b", "--timeout", "2s")
	second.MustRun("client", "add", "second", "--timeout", "2s")
	first.MustRun("up", "relayer-1", "relayer-2")
	credentials, err := second.Directory.LoadProcessCredentials(netdir.OperatorTool)
	second.RequireNoError(err)
	expected := second.LoadRegistry()
	for _, name := range []string{"relayer-1", "relayer-2"} {
		testnet.WaitUntil(t, name+" has the revisions of b", func() bool {
			request := probe.StatusRequest{RequestedNumber: 2}
			status, _ := probe.FetchStatus(t.Context(), credentials, expected.GetProcess(name), request)
			return string(status.RequestedRevision) == string(expected.Revisions()[1])
		})
	}
	if first.LoadRegistry().GetClient("first") != nil {
		t.Error("the agents' directory has kept the omitted revision")
	}
}

// The ledger b is paused, so only the relayers can tell a of the move.
func TestRelayersStopASequencerThatWasCutOff(t *testing.T) {
	t.Parallel()
	first, second := startWithUnsharedRevision(t)
	second.MustRun("registry", "move-sequencer", "b", "--timeout", "2s")
	second.PauseProcesses(listReplicas("b")...)
	startWithoutWitness(t, first, "a", "b")
	first.MustRun("send", "--from", "a", "--to", "b", "--payload", "x")
	second.MustRun("up", "relayer-1", "relayer-2")
	testnet.WaitUntil(t, "a stops", func() bool {
		return strings.Contains(first.Run("send", "--from", "a", "--to", "b", "--payload", "x").Stderr, "the sequencer moved")
	})
}

func TestReplacementThatFailsItsCheckBlocksNoRevocationOrRestore(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	proposeReplacement(t, network, "a-r2")
	network.MustRun("down", "a-r3")
	requireFailure(t, network.Run("registry", "resume"), "a replacement needs 3")
	if _, err := os.Stat(network.Directory.GetProposalPath()); err == nil {
		t.Error("the proposal is pending, expected it to be discarded")
	}
	network.MustRun("up")
	network.MustRun("down", "a")
	network.MustRun("ledger", "restore", "a", "--timeout", "3s")
	network.MustRun("up")
	network.MustRun("certificate", "revoke", "relayer-1")
	if generation := network.LoadRegistry().GetGeneration("a-r2"); generation != 0 {
		t.Errorf("a-r2 has generation %d, expected 0", generation)
	}
}
