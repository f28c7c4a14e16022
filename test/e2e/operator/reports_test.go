//go:build long

package operator_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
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

func TestKnownIssueDryRunCallsAWaitingLedgerUnreachable(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	sendMessage(network)
	restore := []string{"ledger", "restore", "b", "--from", takeBackup(t, network, "b")}
	network.MustRun("down")
	wipeReplicas(network, listReplicas("b")...)
	network.Run("up", "a", "--timeout", "1s") // Ledger a waits for its witness b.
	result := network.Run(append(restore, "--dry-run", "--timeout", "2s")...)
	network.MustRun(restore...)
	knownissue.Expect(t, result.ExitCode != 0 && strings.Contains(result.Stderr, "ledger a does not answer"),
		"the dry run of a restore that succeeds fails with: "+result.Stderr)
}
