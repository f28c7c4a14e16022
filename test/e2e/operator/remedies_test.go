//go:build long

package operator_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// findProblem returns the first problem with cause that health reports, or the zero value.
func findProblem(network *testnet.Network, cause health.Cause) health.Problem {
	for line := range strings.Lines(network.Run("health", "--json").Stdout) {
		var finding health.Finding
		network.RequireNoError(json.Unmarshal([]byte(line), &finding))
		if finding.Cause == cause {
			return finding.Problem
		}
	}
	return health.Problem{}
}

func TestRemedyForAPendingLinkActivatesIt(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.MustRun("ledger", "add", "c", "--replicas", "4", "--finality-delay", "50ms", "--link", "a:light_client")
	for name, host := range d.hosts {
		d.installBundle(name)
		host.MustRun("up")
	}
	d.MustRun("ledger", "first-start", "c")
	problem := findProblem(d.Network, health.CauseActivationPending)
	if !strings.Contains(problem.Reason, "no_path") || len(problem.Commands) != 1 {
		t.Fatalf("the problem is %+v, expected the pending link with one command", problem)
	}
	d.MustRun(problem.Commands[0]...)
	d.MustRun("send", "--from", "c", "--to", "b", "--payload", "x", "--wait")
	if problem := findProblem(d.Network, health.CauseActivationPending); problem.Cause != "" {
		t.Errorf("the problem is %+v, expected none after the activation", problem)
	}
}

func TestRemedyForAStoppedContainerRestartsIt(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: singleLedgerTopology})
	bundle, basePort := writeLocalBundle(t, network), testnet.ReservePorts(t, 4)
	var last *container
	for index, name := range listReplicas("a") {
		last = &container{name: name, bundle: bundle, volume: netdir.Directory(t.TempDir()), probeAddress: fmt.Sprint("127.0.0.1:", basePort+index)}
		last.start(t, network)
		last.waitForProbe(t, "/livez", http.StatusOK, "ok")
	}
	network.MustRun("ledger", "first-start")
	last.waitForProbe(t, "/readyz", http.StatusOK, "ok")
	last.stop(network)
	if remedy := findProblem(network, health.CauseStopped).Remedy; !strings.Contains(remedy, "(host local); if a process runs in a container, restart that") {
		t.Errorf("the remedy is %q, expected the host and a restart of the container", remedy)
	}
	restarted := &container{name: last.name, bundle: bundle, volume: last.volume, probeAddress: last.probeAddress}
	restarted.start(t, network)
	restarted.waitForProbe(t, "/readyz", http.StatusOK, "ok")
}

func TestRemedyForALocalProcessNamesNoContainer(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: singleLedgerTopology})
	network.MustRun("down", "a-r4")
	if remedy, expected := findProblem(network, health.CauseStopped).Remedy, "run `hopgate up a-r4`"; remedy != expected {
		t.Errorf("the remedy is %q, expected %q", remedy, expected)
	}
}

func TestFailedStartOfARetiredReplicaIsReported(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("ledger", "retire", "b")
	network.MustRun("down", "b-r2", "b-r3")
	// Without its keys, b-r1 exits before it listens.
	network.RequireNoError(os.Truncate(filepath.Join(network.Directory.GetProcessDirectory("b-r1"), keys.CredentialsFile), 0))
	const expected = "warning: b-r1, a replica of a retired ledger, is not restarted: b-r1 stopped"
	if result := network.Run("restart", "--rolling"); result.ExitCode != 0 || !strings.Contains(result.Stderr, expected) {
		t.Errorf("the result is %+v, expected exit code 0 and %q", result, expected)
	}
}
