//go:build long

package operator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/registry"
)

// requireUpAndRollingRestart runs both commands without names, and checks that they ignore the state of the retired b.
func requireUpAndRollingRestart(t *testing.T, network *testnet.Network) {
	t.Helper()
	if result := testnet.RunJSON[deploy.UpResult](network, "up")[0]; result.Waiting > 0 {
		t.Fatalf("the result of up is %+v, expected no waiting replica", result)
	}
	previousPIDs := map[string]int{}
	for _, name := range append(listReplicas("a"), listReplicas("b")...) {
		previousPIDs[name] = network.GetPID(name)
	}
	network.MustRun("restart", "--rolling")
	for name, previousPID := range previousPIDs {
		if pid := network.GetPID(name); pid == previousPID {
			t.Errorf("%s still has PID %d, expected a restart", name, pid)
		}
	}
}

func TestRetiredLedgerWithLostDisksFailsNoUpOrRollingRestart(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("ledger", "retire", "b")
	network.MustRun("down", "b")
	wipeReplicas(network, "b-r1", "b-r2", "b-r3")
	network.MustRun("up", "b")
	requireUpAndRollingRestart(t, network)

	// Without its keys, b-r1 exits before it listens.
	paths, err := filepath.Glob(filepath.Join(network.Directory.GetProcessDirectory("b-r1"), "*"))
	network.RequireNoError(err)
	network.MustRun("down", "b-r1")
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
			network.RequireNoError(os.Truncate(path, 0))
		}
	}
	requireFailure(t, network.Run("up", "b-r1"), "b-r1 stopped")
	const expected = "warning: b-r1, a replica of a retired ledger, is not ready: b-r1 stopped"
	if result := network.Run("up"); result.ExitCode != 0 || !strings.Contains(result.Stderr, expected) {
		t.Errorf("the result is %+v, expected exit code 0 and %q", result, expected)
	}
}

func TestPausedReplicaOfARetiredLedgerFailsNoUpOrRollingRestart(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("ledger", "retire", "b")
	network.PauseProcesses("b-r4")
	requireUpAndRollingRestart(t, network)
}

func TestReplacementOfTheLastDiskOfARetiredLedgerNeedsForce(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.MustRun("ledger", "retire", "b")
	d.runOnHosts("down", "b")
	current := d.LoadRegistry()
	for _, name := range []string{"b-r1", "b-r2", "b-r3"} {
		d.RequireNoError(os.RemoveAll(d.hosts[current.GetProcess(name).Host].Directory.GetDataDirectory(name)))
	}
	d.startHostsConcurrently("b")
	old := current.GetProcess("b-r4").Host
	d.hosts[old].MustRun("down", "--host", old)
	delete(d.hosts, old)
	requireFailure(t, d.Run("host", "replace", old, "spare", "--address", "127.0.0.1"), "the retired ledger b could lose its data")
	d.MustRun("host", "replace", old, "spare", "--address", "127.0.0.1", "--force")
}

func TestPausedReplicaOfARetiredLedgerFailsNoRollingRestartOnAnotherHost(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.MustRun("ledger", "retire", "b")
	current := d.LoadRegistry()
	pausedHost, host := d.hosts[current.GetProcess("b-r4").Host], d.hosts[current.GetProcess("b-r1").Host]
	pausedHost.PauseProcesses("b-r4")
	defer pausedHost.ResumeProcesses("b-r4")
	previousPID := host.GetPID("b-r1")
	host.MustRun("restart", "--rolling")
	if pid := host.GetPID("b-r1"); pid != previousPID {
		t.Fatalf("the PID of b-r1 is %d, expected %d, because its ledger has no quorum without it", pid, previousPID)
	}
}

func TestRetiredLedgerThatRunsInPartFailsNoDrain(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.MustRun("ledger", "retire", "b")
	current := d.LoadRegistry()
	pausedHost := d.hosts[current.GetProcess("b-r4").Host]
	pausedHost.PauseProcesses("b-r4")
	defer pausedHost.ResumeProcesses("b-r4")
	for _, name := range listReplicas("b") {
		d.MustRun("host", "drain", current.GetProcess(name).Host)
		d.MustRun("host", "resume", current.GetProcess(name).Host)
	}
}

func TestHostWithOnlyAReplicaOfAPartlyStoppedRetiredLedgerResumes(t *testing.T) {
	t.Parallel()
	hostsFile := "hosts:\n"
	for index := range 10 {
		hostsFile += fmt.Sprintf("- {name: host%d, address: 127.0.0.1}\n", index)
	}
	network := testnet.Start(t, testnet.Options{Topology: pairTopology, InitFlags: []string{"--hosts", testnet.WriteFile(t, "hosts.yaml", hostsFile)}})
	processes := network.LoadRegistry().Records().Processes
	index := slices.IndexFunc(processes, func(process registry.Process) bool {
		sharesHost := func(other registry.Process) bool { return other.Host == process.Host && other.Name != process.Name }
		return strings.HasPrefix(process.Name, "b-") && !slices.ContainsFunc(processes, sharesHost)
	})
	if index < 0 {
		t.Fatalf("the processes are %+v, expected a replica of b with a host of its own", processes)
	}
	replica := processes[index]
	network.MustRun("ledger", "retire", "b")
	network.MustRun("host", "drain", replica.Host)
	network.MustRun("down", slices.DeleteFunc(listReplicas("b"), func(name string) bool { return name == replica.Name })[0])
	network.MustRun("host", "drain", replica.Host)
	network.MustRun("host", "resume", replica.Host)
	if output := network.MustRun("ps"); strings.Contains(output, "drained") {
		t.Errorf("ps prints %s, expected no drained replica", output)
	}
}
