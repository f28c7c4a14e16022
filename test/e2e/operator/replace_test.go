//go:build long

package operator_test

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

// requireEmptyStart fails unless the replica called name has emptied its disk once.
func requireEmptyStart(t *testing.T, network *testnet.Network, name string) {
	t.Helper()
	log, err := os.ReadFile(network.Directory.GetLogPath(name))
	network.RequireNoError(err)
	if count := strings.Count(string(log), "on an empty disk"); count != 1 {
		t.Fatalf("%s has emptied its disk %d times, expected once", name, count)
	}
}

// readOnlyLedgers takes no revision, like a sequencer that stops after the survey.
type readOnlyLedgers struct{ rollout.Ledgers }

func (readOnlyLedgers) SubmitRevision(context.Context, *registry.Registry, string, []byte) error {
	return ir.Errorf(ir.CodeUnavailable, "the sequencer has stopped")
}

// proposeReplacement leaves the replacement of the replica called name signed and not committed.
func proposeReplacement(t *testing.T, network *testnet.Network, name string) {
	t.Helper()
	credentials, err := network.Directory.LoadProcessCredentials(netdir.OperatorTool)
	network.RequireNoError(err)
	operator, err := rollout.Open(t.Context(), rollout.Config{
		Directory: network.Directory, Protocols: standard.NewSet(), Logf: t.Logf,
		Ledgers: readOnlyLedgers{rollout.NewAPILedgers(credentials, time.Minute)},
	})
	network.RequireNoError(err)
	defer operator.Close()
	err = operator.ReplaceReplica(t.Context(), name, rollout.Target{}, rollout.Activation{})
	if err == nil || !strings.Contains(err.Error(), "is signed") {
		t.Fatalf("the replacement gives %v, expected an uncommitted proposal", err)
	}
}

func TestInterruptedReplacementResumes(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*testing.T, *testnet.Network){
		"running replica": func(_ *testing.T, network *testnet.Network) { network.MustRun("up") },
		"stopped replica": func(_ *testing.T, network *testnet.Network) { network.MustRun("down", "b-r1") },
		"stopped after its own restart": func(t *testing.T, network *testnet.Network) {
			network.MustRun("client", "add", "shop") // Every change commits the proposal first.
			waitUntilAllServe(t, network)
			network.MustRun("down", "b-r1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := testnet.Start(t, testnet.Options{Topology: pairTopology})
			proposeReplacement(t, network, "b-r1")
			if entries, err := os.ReadDir(network.Directory.GetDataDirectory("b-r1")); len(entries) == 0 {
				t.Fatalf("the data of b-r1 is gone before the commit (error %v)", err)
			}
			requireFailure(t, network.Run("registry", "status"), "is signed and not in effect")
			interrupt(t, network)
			network.MustRun("registry", "resume")
			waitUntilAllServe(t, network)
			requireEmptyStart(t, network, "b-r1")
		})
	}
}

func TestSupervisedReplicaIsReplaced(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("down", "b-r1")
	supervisorDone := make(chan struct{})
	t.Cleanup(func() { <-supervisorDone })
	go func() {
		defer close(supervisorDone)
		for t.Context().Err() == nil {
			_ = network.NewCommand(t.Context(), "run", "b-r1", "--supervised").Run() // Every exit causes a restart.
		}
	}()
	waitUntilAllServe(t, network)
	network.MustRun("replica", "replace", "b-r1")
	waitUntilAllServe(t, network)
	requireEmptyStart(t, network, "b-r1")
	if state, err := network.Directory.GetProcessState("b-r1"); !state.Supervised {
		t.Errorf("b-r1 has the state %+v (error %v), expected a supervised process", state, err)
	}
}

func TestReplacedReplicasStartWithoutRevisionFiles(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	for _, name := range []string{"a-r1", "a-r2", "a-r3", "a-r4"} {
		waitUntilAllServe(t, network)
		network.MustRun("replica", "replace", name)
	}
	sendMessage(network)
	network.MustRun("down")
	network.RequireNoError(os.RemoveAll(network.Directory.GetRevisionsDirectory()))
	// Earlier releases record no generation of a disk.
	network.RequireNoError(os.Remove(strings.Replace(network.Directory.GetLockPath("a-r1"), ".lock", ".generation", 1)))
	network.MustRun("up", "--timeout", "1m")
	if id := sendMessage(network); id != "a/b/inbox/2" {
		t.Errorf("the second message is %s, expected a/b/inbox/2", id)
	}
	requireEmptyStart(t, network, "a-r1")
}

func TestReplacementDoesNotCountReplicasThatAreCutOff(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: "ledgers: [{name: a, replicas: 5, finality_delay_ms: 50}]"})
	network.MustRun("chaos", "partition", "a-r4", "a-r5")
	testnet.WaitUntil(t, "the majority has a leader", func() bool { return network.WaitForLeader("a") < "a-r4" })
	requireFailure(t, network.Run("replica", "replace", "a-r1"), "a replacement needs 3")
	if generation, _ := keys.ReadGeneration(network.Directory.GetProcessDirectory("a-r1")); generation != 0 {
		t.Errorf("the refused replacement has issued a certificate of generation %d", generation)
	}
}

func TestUpWaitsForReplicasThatAlreadyRun(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.PauseProcesses("b-r4")
	requireFailure(t, network.Run("up", "--timeout", "3s"), "is not ready")
	requireFailure(t, network.Run("up", "b-r4", "--timeout", "20s"), "b-r4 is not ready")
	network.ResumeProcesses("b-r4")
	network.MustRun("up")
}

func TestRollingRestartDoesNotCountAPausedAgent(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.PauseProcesses("relayer-2")
	defer network.ResumeProcesses("relayer-2")
	requireFailure(t, network.Run("restart", "--rolling", "relayer-1", "--timeout", "3s"), "not ready: relayer-2")
}

func TestInterruptedReplacementIsDiscardedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	proposeReplacement(t, network, "b-r1")
	network.MustRun("down", "b-r2")
	requireFailure(t, network.Run("client", "add", "shop"), "a replacement needs 3")
	network.MustRun("client", "add", "shop")
	if generation := network.LoadRegistry().GetGeneration("b-r1"); generation != 0 {
		t.Errorf("b-r1 has generation %d, expected 0", generation)
	}
	sendMessage(network)
}

func TestUpNamesTheWitnessThatALedgerWaitsFor(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	sendMessage(network)
	network.MustRun("down")
	network.MustRun("up", "b")
	testnet.WaitUntil(t, "b waits for its witness", func() bool {
		return strings.Contains(network.Run("health").Stdout, "waits for the rollback check")
	})
	output := network.Run("up", "b").Stderr
	if !strings.Contains(output, "rollback check of a") || strings.Contains(output, "other replicas") {
		t.Errorf("up printed %q, expected only the wait for the witness a", output)
	}
}

func TestReplacementWithoutAQuorumKeepsTheLastLog(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	id := sendMessage(network)
	proposeReplacement(t, network, "a-r4")
	network.MustRun("down", "a-r1", "a-r2", "a-r3")
	for _, name := range []string{"a-r1", "a-r2", "a-r3"} {
		network.RequireNoError(os.RemoveAll(network.Directory.GetDataDirectory(name)))
	}
	network.MustRun("registry", "move-sequencer", "b", "--timeout", "3s")
	network.MustRun("down", "a")
	network.MustRun("up", "--force-recovery", "a", "--timeout", "1m")
	network.MustRun("registry", "resume")
	network.MustRun("status", id, "--wait")
	if id := sendMessage(network); id != "a/b/inbox/2" {
		t.Errorf("the second message is %s, expected a/b/inbox/2", id)
	}
	waitUntilAllServe(t, network)
	network.MustRun("replica", "replace", "a-r4")
	requireEmptyStart(t, network, "a-r4")
}

func TestDiscardedReplacementThatIsCommittedLaterKeepsItsDisk(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	proposeReplacement(t, network, "b-r1")
	signed, err := os.ReadFile(network.Directory.GetProposalPath())
	network.RequireNoError(err)
	network.MustRun("down", "b-r2")
	credentials, err := network.Directory.LoadProcessCredentials(netdir.OperatorTool)
	network.RequireNoError(err)
	ledgers := rollout.NewAPILedgers(credentials, time.Minute)
	_, err = rollout.Open(t.Context(), rollout.Config{
		Directory: network.Directory, Protocols: standard.NewSet(), Logf: t.Logf, Ledgers: readOnlyLedgers{ledgers},
	})
	if err == nil || !strings.Contains(err.Error(), "is discarded") {
		t.Fatalf("Open returned %v, expected a discarded proposal", err)
	}
	network.RequireNoError(ledgers.SubmitRevision(t.Context(), network.LoadRegistry(), "a", signed))
	network.MustRun("client", "add", "shop")
	network.MustRun("down", "b-r1")
	network.MustRun("up")
	waitUntilAllServe(t, network)
	log, err := os.ReadFile(network.Directory.GetLogPath("b-r1"))
	network.RequireNoError(err)
	if strings.Contains(string(log), "on an empty disk") {
		t.Error("b-r1 has emptied its disk after a failed quorum check")
	}
}
