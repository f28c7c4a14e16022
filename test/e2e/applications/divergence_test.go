//go:build long

package applications_test

import (
	"os"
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
