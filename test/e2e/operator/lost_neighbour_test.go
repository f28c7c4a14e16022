//go:build long

package operator_test

import (
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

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

// restoreAllButOne wipes the ledgers called names, and restores the stopped network with only their backups.
func restoreAllButOne(t *testing.T, withoutBackup string, names ...string) *testnet.Network {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: lostNeighbourTopology})
	network.MustRun("send", "--from", withoutBackup, "--to", "b", "--payload", "x", "--wait")
	arguments := []string{"ledger", "restore", "a", "b", "c"}
	for _, name := range names {
		arguments = append(arguments, "--from", takeBackup(t, network, name))
	}
	network.MustRun("down")
	for _, name := range names {
		wipeReplicas(network, listReplicas(name)...)
	}
	testnet.RequireSubstrings(t, network.MustRun(arguments...), "b serves again", withoutBackup+" has no backup and is NOT restored")
	return network
}

func TestEveryLedgerIsLostAndTheSequencerHasNoBackup(t *testing.T) {
	network := restoreAllButOne(t, "a", "b", "c")
	wipeReplicas(network, listReplicas("a")...)
	network.MustRun("registry", "move-sequencer", "b")
	network.MustRun("ledger", "retire", "a", "--force", "--abandon-loans", "--drain-timeout", "0s")
	network.MustRun("up")
	network.MustRun("send", "--from", "b", "--to", "c", "--payload", "y", "--wait")
}

func TestLedgerThatReturnsAfterARestoreWithoutItsBackupReusesNoID(t *testing.T) {
	network := restoreAllButOne(t, "a", "b", "c")
	network.MustRun("up")
	network.MustRun("registry", "move-sequencer", "b") // It fails if the revisions of two ledgers differ.
	for _, source := range []string{"a", "c"} {
		output := network.MustRun("send", "--from", source, "--to", "b", "--payload", "y", "--wait")
		testnet.RequireSubstrings(t, output, source+"/b/inbox/10000000000001")
	}
}

func TestEveryLedgerIsLostOnSeveralHostsAndOneHasNoBackup(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	restore := []string{"ledger", "restore", "a", "b", "--from", takeBackup(t, d.Network, "a")}
	d.runOnHosts("down", "a", "b")
	for _, name := range append(listReplicas("a"), listReplicas("b")...) {
		d.getHost(name).WipeReplica(name)
	}
	testnet.RequireSubstrings(t, d.MustRun(restore...), "The restore is signed and NOT finished")
	var commands errgroup.Group
	for name, host := range d.hosts {
		d.installBundle(name)
		commands.Go(host.NewCommand(t.Context(), restore...).Run)
	}
	d.RequireNoError(commands.Wait())
	testnet.RequireSubstrings(t, d.MustRun(restore...), "a serves again")
	d.MustRun("ledger", "retire", "b", "--force", "--abandon-loans", "--drain-timeout", "0s")
	d.runOnHosts("up")
}
