package operator_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// countBundledMarks writes every host's bundle with flags, and returns the number of initial marks in them.
func countBundledMarks(t *testing.T, network *testnet.Network, flags ...string) int {
	t.Helper()
	output := t.TempDir()
	network.MustRun(append([]string{"bundle", "--all-hosts", "--output", output}, flags...)...)
	marks, err := filepath.Glob(netdir.Directory(output + "/*").GetInitialMarkPath("*"))
	network.RequireNoError(err)
	return len(marks)
}

func requireBundledMarks(t *testing.T, network *testnet.Network, expectedCount int, flags ...string) {
	t.Helper()
	if count := countBundledMarks(t, network, flags...); count != expectedCount {
		t.Fatalf("the bundles have %d initial marks, expected %d", count, expectedCount)
	}
}

func TestCopyFromBeforeTheFirstBundleWritesNoInitialMarks(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: pairTopology})
	backup, unusedBackup := copyNetwork(t, network), copyNetwork(t, network)
	requireBundledMarks(t, network, 8)
	requireBundledMarks(t, backup, 0)
	requireBundledMarks(t, backup, 8, "--initial")

	// The file system may reuse the inode numbers of the deleted files.
	network.RequireNoError(os.RemoveAll(string(network.Directory)))
	copyDirectory(t, unusedBackup.Directory, network.Directory)
	requireBundledMarks(t, network, 0)
}

func TestRenamedDirectoryWritesInitialMarks(t *testing.T) {
	t.Parallel()
	network, renamed := testnet.Init(t, testnet.Options{Topology: pairTopology}), testnet.New(t, "")
	network.RequireNoError(os.RemoveAll(string(renamed.Directory)))
	network.RequireNoError(os.Rename(string(network.Directory), string(renamed.Directory)))
	requireBundledMarks(t, renamed, 8)
}

func TestCopyFromBeforeTheFirstBundleAsksTheLedgers(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: pairTopology})
	backup := copyNetwork(t, network)
	network.MustRun("up")
	requireBundledMarks(t, backup, 0, "--initial")
}

func TestFailedBundleCommandKeepsTheInitialMarks(t *testing.T) {
	t.Parallel()
	network := initFourHosts(t)
	output := t.TempDir()
	for _, name := range listReplicas("a") { // One of them is on the last host.
		danglingLink := filepath.Join(network.Directory.GetProcessDirectory(name), "link")
		network.RequireNoError(os.Symlink("missing", danglingLink))
		requireFailure(t, network.Run("bundle", "--all-hosts", "--output", output), danglingLink)
		network.RequireNoError(os.Remove(danglingLink))
	}
	if entries, err := os.ReadDir(output); err != nil || len(entries) > 0 {
		t.Errorf("the output has %v (error %v), expected nothing", entries, err)
	}
	requireBundledMarks(t, network, 8)
}

// A ledger cannot distinguish its first start from a repeated one, so a silent neighbour is no evidence.
func TestNewLedgerWaitsForItsNeighbour(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: pairTopology})
	backup := copyNetwork(t, network)
	network.MustRun("up")
	sendMessage(network)
	network.MustRun("down")
	if result := backup.Run("up", "a"); !strings.Contains(result.Stderr, "replicas are waiting") {
		t.Fatalf("the result is %+v, expected a to wait for b", result)
	}
	network.MustRun("up", "b")
	waitForFinding(t, network, "ledger a has stopped, because it lacks a block")
}
