//go:build long

package operator_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/testnet"
)

const lostNeighbourTopology = `
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 50}
  - {name: b, replicas: 4, finality_delay_ms: 50}
  - {name: c, replicas: 4, finality_delay_ms: 50}
links:
  - {between: [a, b], protocol: light_client}
  - {between: [a, c], protocol: light_client}
  - {between: [b, c], protocol: light_client}`

// loseWithNeighbour wipes the ledger called name and c, and returns the only backup, which is of the former.
func loseWithNeighbour(t *testing.T, name string) (network *testnet.Network, backupPath string) {
	t.Parallel()
	network = testnet.Start(t, testnet.Options{Topology: lostNeighbourTopology})
	sendMessage(network)
	backupPath = takeBackup(t, network, name)
	network.MustRun("down", name, "c")
	wipeReplicas(network, append(listReplicas(name), listReplicas("c")...)...)
	return network, backupPath
}

func TestSequencerIsRestoredAlthoughAnotherLedgerHasNoBackup(t *testing.T) {
	network, path := loseWithNeighbour(t, "a")
	requireFailure(t, network.Run("ledger", "restore", "a", "c", "--from", path), "this command without --from")
	network.MustRun("ledger", "restore", "a", "c")
	network.MustRun("ledger", "retire", "c", "--force", "--drain-timeout", "0s")
	network.MustRun("ledger", "restore", "a", "--from", path)
	sendMessage(network)
}

func TestRestoreEndsWhenTheAwaitedWitnessIsRetired(t *testing.T) {
	network, path := loseWithNeighbour(t, "b")
	restore := network.NewCommand(t.Context(), "ledger", "restore", "b", "--from", path)
	network.RequireNoError(restore.Start())
	waitForHealthText(t, network, "waits for the rollback check of c")
	network.MustRun("ledger", "retire", "c", "--force", "--drain-timeout", "0s")
	network.RequireNoError(restore.Wait())
	sendMessage(network)
}

// No other witness offers b the revision of the retirement.
func TestRetiredWitnessCanBeSkipped(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: strings.Replace(lostNeighbourTopology, "- {between: [a, b], protocol: light_client}", "", 1)})
	network.MustRun("down", "b", "c")
	network.Run("up", "b", "--timeout", "1s") // It does not become ready.
	waitForHealthText(t, network, "waits for the rollback check of c")
	network.MustRun("ledger", "retire", "c", "--force", "--allow-partition", "--drain-timeout", "0s")
	network.MustRun("ledger", "skip-witness", "c")
	network.MustRun("up", "b")
}

func TestKnownIssueLossOfEveryLedgerNeedsEveryBackup(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: lostNeighbourTopology})
	backups := []string{"--from", takeBackup(t, network, "a"), "--from", takeBackup(t, network, "b")}
	network.MustRun("down")
	for _, name := range []string{"a", "b", "c"} {
		wipeReplicas(network, listReplicas(name)...)
	}
	requireFailure(t, network.Run(append([]string{"ledger", "restore", "a", "b", "--timeout", "2s"}, backups...)...), "no ledger answers")
	result := network.Run(append([]string{"ledger", "restore", "a", "b", "c"}, backups...)...)
	knownissue.Expect(t, result.ExitCode != 0 && strings.Contains(result.Stderr, "no --from has a backup of ledger c"),
		"one missing backup blocks the restore of the other ledgers")
}
