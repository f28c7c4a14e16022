//go:build long

package operator_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/metrics"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestProcessMetricsOfAVolumeOmitOtherContainers(t *testing.T) {
	t.Parallel()
	network, volume := testnet.Init(t, testnet.Options{Topology: pairTopology}), netdir.Directory(t.TempDir())
	network.RequireNoError(volume.LinkBundle(writeLocalBundle(t, network), "b-r1"))
	processes := testnet.RunJSON[metrics.Process](network, "metrics", "processes", "--dir", string(volume))
	if len(processes) != 1 || processes[0].Name != "b-r1" {
		t.Errorf("the processes are %+v, expected only b-r1", processes)
	}
}

func TestStoppedRetiredLedgerIsReportedAsRetired(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("ledger", "retire", "b")
	network.MustRun("down", "b")
	requireFailure(t, network.Run("inbox", "--ledger", "b"), "it is retired, and `hopgate up b` starts it")
}

func TestShortDrainTimeoutStillWaitsForTheCancellations(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 1000}, {name: b, replicas: 4, finality_delay_ms: 1000}]
links: [{between: [a, b], protocol: light_client}]
`})
	network.MustRun("chaos", "halt", "a", "b")
	network.MustRun("send", "--from", "a", "--to", "b", "--payload", "x")
	network.MustRun("ledger", "retire", "b", "--drain-timeout", "0s", "--cancel-pending")
}

func TestDryRunAcceptsALedgerThatWaitsForTheRestoredOne(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	sendMessage(network)
	restore := []string{"ledger", "restore", "b", "--from", takeBackup(t, network, "b")}
	network.MustRun("down")
	wipeReplicas(network, listReplicas("b")...)
	dryRun := append(restore, "--dry-run", "--timeout", "2s")
	requireFailure(t, network.Run(dryRun...), "no ledger answers")
	network.Run("up", "a", "--timeout", "1s") // It does not become ready.
	waitForHealthText(t, network, "waits for the rollback check")
	if result := network.Run(dryRun...); result.ExitCode != 0 || !strings.Contains(result.Stderr, "Ledger a waits for b") {
		t.Errorf("the dry run gave %+v, expected a success that names the wait", result)
	}
	network.MustRun(restore...)
}
