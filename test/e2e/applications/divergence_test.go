//go:build long

package applications_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/test/e2e/applications/countertest"
)

func TestUpAndPsNameADivergence(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, counterOptions)
	original := network.Executable
	network.Executable = testnet.BuildBinary(t, counterPackage+"1edited")
	network.MustRun("restart", "--rolling", "beta-r1", "beta-r2")
	network.Executable = original
	network.Run("call", "--ledger", "beta", "--app", countertest.Name, "--input", "{}", "--request-timeout", "2s")
	testnet.WaitUntil(t, "ps shows the divergence", func() bool {
		return strings.Count(network.Run("ps").Stdout, "diverged") == 4
	})
	const expected = "the replicas of beta have stopped serving because their states differ"
	if result := network.Run("up", "beta"); !strings.Contains(result.Stderr, expected) {
		t.Errorf("up beta gave %+v, expected %q", result, expected)
	}
	if result := network.Run("up", "--timeout", "1h"); result.ExitCode == 0 || !strings.Contains(result.Stderr, expected) {
		t.Errorf("up gave %+v, expected a failure with %q", result, expected)
	}

	network.MustRun("down", "beta-r1", "beta-r2")
	for _, name := range []string{"beta-r1", "beta-r2"} {
		requireNoError(t, os.RemoveAll(network.Directory.GetDataDirectory(name)))
	}
	network.MustRun("up")
	summary := testnet.QueryApplication[countertest.Summary](network, "beta", countertest.Name, "")
	if expected := (countertest.Summary{Version: 1, KeyCount: 1, Sum: 1}); summary != expected {
		t.Errorf("beta has the state %+v, expected %+v", summary, expected)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// replayWithEditedBuild kills beta after a call, starts it with an edited handler and then with the original one, and
// returns its state.
func replayWithEditedBuild(t *testing.T, isPowerLoss bool) countertest.Summary {
	t.Parallel()
	network := testnet.Start(t, counterOptions)
	original, edited := network.Executable, testnet.BuildBinary(t, counterPackage+"1edited")
	network.MustRun("call", "--ledger", "beta", "--app", countertest.Name, "--input", "{}")
	replicas := []string{"beta-r1", "beta-r2", "beta-r3", "beta-r4"}
	testnet.WaitUntil(t, "every replica has applied the call", func() bool {
		heights := map[uint64]bool{}
		for _, process := range network.ListProcesses() {
			if slices.Contains(replicas, process.Name) {
				heights[process.Height] = true
			}
		}
		return len(heights) == 1
	})
	network.MustRun("chaos", "kill", "--ledger", "beta")
	for _, name := range replicas {
		if isPowerLoss {
			requireNoError(t, os.Remove(network.Directory.GetLastResultPath(name)))
		}
	}
	network.Executable = edited
	network.Run("up", "beta") // It fails unless every replica had stored its state before the kill.
	network.Executable = original
	network.MustRun("down", "beta")
	network.MustRun("up", "beta")
	return testnet.QueryApplication[countertest.Summary](network, "beta", countertest.Name, "")
}

func TestReplayByAnEditedBuildChangesNoConfirmedResult(t *testing.T) {
	if summary, expected := replayWithEditedBuild(t, false), (countertest.Summary{Version: 1, KeyCount: 1, Sum: 1}); summary != expected {
		t.Errorf("beta has the state %+v, expected %+v", summary, expected)
	}
}

func TestEditedBuildChangesNoResultAfterAPowerLoss(t *testing.T) {
	if summary, expected := replayWithEditedBuild(t, true), (countertest.Summary{Version: 1, KeyCount: 1, Sum: 1}); summary != expected {
		t.Errorf("beta has the state %+v, expected %+v", summary, expected)
	}
}

func TestUpgradeWorksAfterACrash(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, counterOptions)
	builds := []string{network.Executable, testnet.BuildBinary(t, counterPackage+"2")}
	replicas := []string{"beta-r1", "beta-r2", "beta-r3", "beta-r4"}
	directory := network.Directory
	for index, step := range []struct {
		name           string
		failedReplicas []string
		deletedPaths   []func(name string) string
	}{
		{"a crash of all replicas", replicas, nil},
		{"a power loss of all, and the deletion that the error names", replicas,
			[]func(string) string{directory.GetLastResultPath, directory.GetBuildPath}},
		{"a power loss of one replica", replicas[:1], []func(string) string{directory.GetLastResultPath}},
	} {
		network.MustRun("call", "--ledger", "beta", "--app", countertest.Name, "--input", "{}")
		network.MustRun(append([]string{"chaos", "kill"}, step.failedReplicas...)...)
		for _, name := range step.failedReplicas {
			for _, getPath := range step.deletedPaths {
				requireNoError(t, os.Remove(getPath(name)))
			}
		}
		network.Executable = builds[(index+1)%2]
		network.MustRun("up", "beta")
		if sum := testnet.QueryApplication[countertest.Summary](network, "beta", countertest.Name, "").Sum; sum != index+1 {
			t.Fatalf("the sum after %s is %d, expected %d", step.name, sum, index+1)
		}
	}
}

func TestEachReplicaStartsWithItsOwnBuildAfterAPowerLossInAnUpgrade(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, counterOptions)
	earlier, later := network.Executable, testnet.BuildBinary(t, counterPackage+"2")
	network.Executable = later
	network.MustRun("restart", "--rolling", "beta-r1", "beta-r2")
	network.MustRun("call", "--ledger", "beta", "--app", countertest.Name, "--input", "{}")
	network.MustRun("chaos", "kill", "--ledger", "beta")
	for _, name := range []string{"beta-r1", "beta-r2", "beta-r3", "beta-r4"} {
		requireNoError(t, os.Remove(network.Directory.GetLastResultPath(name)))
	}
	// It succeeds if a replica of the earlier build had stored its state before the kill.
	if result := network.Run("up", "beta"); result.ExitCode != 0 {
		if !strings.Contains(result.Stderr, "start only this one with that build") {
			t.Fatalf("up printed %q, expected the remedy for one replica", result.Stderr)
		}
		network.Executable = earlier
		// The other of the two may exit only during the first of these commands.
		if network.Run("up", "beta-r3", "beta-r4").ExitCode != 0 {
			network.MustRun("up", "beta-r3", "beta-r4")
		}
	}
	if sum := testnet.QueryApplication[countertest.Summary](network, "beta", countertest.Name, "").Sum; sum != 1 {
		t.Errorf("the sum is %d, expected 1", sum)
	}
}
