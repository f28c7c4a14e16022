//go:build long

package operator_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func listReplicas(ledger string) (names []string) {
	for index := range 4 {
		names = append(names, fmt.Sprint(ledger, "-r", index+1))
	}
	return names
}

// backUpLedger returns a function that gives stopped replicas of ledger their current data back.
func backUpLedger(t *testing.T, network *testnet.Network, ledger string) (rollBack func(replicas ...string)) {
	t.Helper()
	backups := t.TempDir()
	network.MustRun("down", ledger)
	for _, name := range listReplicas(ledger) {
		data := os.DirFS(network.Directory.GetDataDirectory(name))
		network.RequireNoError(os.CopyFS(filepath.Join(backups, name), data))
	}
	network.MustRun("up", ledger)
	return func(replicas ...string) {
		for _, name := range replicas {
			network.WipeReplica(name)
			backup := os.DirFS(filepath.Join(backups, name))
			network.RequireNoError(os.CopyFS(network.Directory.GetDataDirectory(name), backup))
		}
	}
}

func waitForFinding(t *testing.T, network *testnet.Network, text string) {
	t.Helper()
	testnet.WaitUntil(t, "health reports "+text, func() bool {
		return strings.Contains(network.Run("health").Stdout, text)
	})
}

func waitForRestore(t *testing.T, network *testnet.Network, ledger string) {
	t.Helper()
	testnet.WaitUntil(t, "the restored ledger has the stream ends", func() bool {
		result := network.Run("ledger", "losses", ledger)
		return strings.Contains(result.Stdout, "saved") && result.Stderr == ""
	})
}

// Evidence of revoked keys neither stops nor confirms the rolled-back ledger, and its restarted witness waits for it.
func TestRestoreEndsTheWaitOfTwoLedgersForEachOther(t *testing.T) {
	t.Parallel()
	for _, ledger := range []string{"a", "b"} {
		t.Run(ledger, func(t *testing.T) {
			t.Parallel()
			network := testnet.Start(t, testnet.Options{Topology: pairTopology})
			rollBack := backUpLedger(t, network, ledger)
			sendMessage(network)
			network.MustRun("send", "--from", "b", "--to", "a", "--payload", "lost", "--wait")
			network.KillProcesses(network.LoadRegistry().GetLedgerByName(ledger).Relayers...)
			network.MustRun("profile", "revoke", "--ledger", ledger)
			network.MustRun("down")
			rollBack(listReplicas(ledger)...)
			network.SimulateVolumeSnapshots(listReplicas(ledger)...)
			network.Run("up", "a", "b", "--timeout", "1s") // Neither becomes ready.
			waitForFinding(t, network, "contradicts it")
			network.MustRun("ledger", "restore", ledger, "--timeout", "5s")
			network.MustRun("up")
			waitForRestore(t, network, ledger)
			sendMessage(network)
		})
	}
}

func TestRestoreKeepsTheClockCheckOfARebootedLedger(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	sendMessage(network)
	network.MustRun("down", "b")
	for _, name := range listReplicas("b") {
		network.RequireNoError(os.RemoveAll(filepath.Join(network.Directory.GetDataDirectory(name), "TIME")))
	}
	network.MustRun("chaos", "clock", "--ledger", "b", "--offset", "2h")
	network.Run("up", "b", "--timeout", "1s") // It does not become ready.
	waitForFinding(t, network, "has restarted after a reboot")
	requireFailure(t, network.Run("ledger", "restore", "a", "--timeout", "3s"), "b is unreachable")
	network.MustRun("chaos", "heal")
	network.MustRun("ledger", "restore", "a")
}

func TestLossesIncludeAStreamThatOnlyLostBlocksOpened(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	rollBack := backUpLedger(t, network, "a")
	sendMessage(network)
	network.MustRun("down", "a")
	rollBack(listReplicas("a")...)
	network.MustRun("ledger", "restore", "a")
	network.MustRun("up", "a")
	type lossRow struct {
		Stream, Unknown string
		First, Last     uint64
	}
	expected := lossRow{Stream: "a/b/inbox", Unknown: "saved", First: 1, Last: 1e13}
	if rows := testnet.RunJSON[lossRow](network, "ledger", "losses", "a"); !slices.Contains(rows, expected) {
		t.Errorf("the losses are %+v, expected %+v among them", rows, expected)
	}
}

// The directory lacks the revision, like that of a host other than the operator's.
func TestSurvivorWithoutTheRevisionFileAppliesNoUncommittedBlock(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	rollBack := backUpLedger(t, network, "b")
	sendMessage(network)
	survivor := network.WaitForLeader("b")
	network.MustRun("chaos", "partition", "--ledger", "b", "--peers", strings.Join(listReplicas("b"), ","))
	network.MustRun("send", "--from", "a", "--to", "b", "--payload", "uncommitted")
	testnet.WaitUntil(t, "the survivor steps down", func() bool {
		return !slices.ContainsFunc(network.ListProcesses(), func(process *deploy.Process) bool {
			return process.Name == survivor && process.State == "leader"
		})
	})
	network.MustRun("down", "b")
	network.MustRun("chaos", "heal")
	rollBack(slices.DeleteFunc(listReplicas("b"), func(name string) bool { return name == survivor })...)
	network.KillProcesses(network.LoadRegistry().GetLedgerByName("b").Relayers...)
	network.MustRun("ledger", "restore", "b")
	network.RequireNoError(os.Remove(filepath.Join(network.Directory.GetRevisionsDirectory(), "000001.revision")))
	network.MustRun("up", "b")
	if entries := testnet.RunJSON[any](network, "inbox", "--ledger", "b"); len(entries) != 1 {
		t.Errorf("the inbox is %v, expected only the committed message", entries)
	}
}

func TestReplicaDoesNotIgnoreTheRevisionsAfterAMissingFile(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("client", "add", "first")
	network.MustRun("client", "add", "second")
	path := filepath.Join(network.Directory.GetRevisionsDirectory(), "000001.revision")
	network.MustRun("down", "b")
	network.RequireNoError(os.Remove(path))
	network.MustRun("up", "b") // Ledger a has the revision.
	network.MustRun("down")
	network.RequireNoError(os.Remove(path))
	requireFailure(t, network.Run("up", "a", "b"), "000001.revision is missing")
	network.RequireNoError(os.RemoveAll(network.Directory.GetRevisionsDirectory()))
	network.MustRun("down")
	network.MustRun("up")
	sendMessage(network)
}

func TestReplicaWithoutTheEndOfItsLogLosesNoConfirmedSend(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.KillProcesses(network.LoadRegistry().GetLedgerByName("a").Relayers...)
	leader := network.WaitForLeader("a")
	const payload = "the last confirmed send"
	id := strings.TrimSpace(network.MustRun("send", "--from", "a", "--to", "b", "--payload", payload))
	network.KillProcesses(listReplicas("a")...)
	paths, err := filepath.Glob(filepath.Join(network.Directory.GetDataDirectory(leader), "*.generation/log/*.log"))
	network.RequireNoError(err)
	damagedCount := 0
	for _, path := range paths {
		segment, err := os.ReadFile(path)
		network.RequireNoError(err)
		if offset := bytes.Index(segment, []byte(payload)); offset >= 0 {
			clear(segment[offset:])
			network.RequireNoError(os.WriteFile(path, segment, 0o600))
			damagedCount++
		}
	}
	if damagedCount == 0 {
		t.Fatalf("none of the segments %q has the payload", paths)
	}
	network.MustRun("up")
	network.MustRun("status", id, "--wait")
}
