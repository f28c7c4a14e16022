//go:build long

package operator_test

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/datadir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// Earlier releases wrote initial disks, and recorded no bundles.
func TestOperatorDirectoryOfAnEarlierReleaseStartsNoInitialDisk(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: pairTopology})
	current := network.LoadRegistry()
	for name, ledger := range netdir.MapReplicasToLedgers(current) {
		identity := storage.Identity{Network: current.Network(), Ledger: ledger.ID, Replica: name}
		network.RequireNoError(network.Directory.RemoveInitialMark(name))
		network.RequireNoError(datadir.Format(network.Directory.GetDataDirectory(name), identity))
	}
	requireFailure(t, network.Run("up"), "runs from the bundle of host local")
	requireFailure(t, network.Run("up"), "`hopgate ledger first-start --force`")
}

func TestAddedProcessesDoNotMakeABundledMachineResident(t *testing.T) {
	t.Parallel()
	network, host := testnet.Init(t, testnet.Options{Topology: pairTopology}), testnet.New(t, "")
	network.MustRun("bundle", "--host", "local", "--output", string(host.Directory))
	host.MustRun("up")
	network.MustRun("ledger", "first-start")
	host.MustRun("up")
	network.MustRun("link", "add", "a", "b", "--protocol", "committee")
	host.MustRun("down", "a-r1")
	requireFailure(t, network.Run("up", "a-r1"), "runs from the bundle of host local")
}

func TestBundleKeepsAReplacedReplicaInTheOperatorDirectory(t *testing.T) {
	t.Parallel()
	hostsFile := "hosts:\n"
	for index := range 10 {
		hostsFile += fmt.Sprintf("- {name: host%d, address: 127.0.0.1}\n", index)
	}
	flags := []string{"--hosts", testnet.WriteFile(t, "hosts.yaml", hostsFile)}
	network := testnet.Start(t, testnet.Options{Topology: pairTopology, InitFlags: flags})
	network.MustRun("replica", "replace", "b-r1")
	network.MustRun("up", "b-r1")
	network.MustRun("bundle", "--all-hosts", "--replacement")
	network.MustRun("restart", "--rolling", "b-r1")
}

func TestRollingRestartStopsNoProcessThatCannotStartAgain(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	path := network.Directory.GetProcessDirectory("b-r1") + "/" + keys.CredentialsFile
	revoked, err := os.ReadFile(path)
	network.RequireNoError(err)
	network.MustRun("replica", "replace", "b-r1")
	network.RequireNoError(os.WriteFile(path, revoked, 0o600))
	expectedPID := network.GetPID("b-r1")
	requireFailure(t, network.Run("restart", "--rolling", "b-r1"), "lacks its new keys")
	if pid := network.GetPID("b-r1"); pid != expectedPID {
		t.Errorf("b-r1 has PID %d, expected %d", pid, expectedPID)
	}
}

// The certificate of a-r1 is the first in its host's directory, so up selects it before it knows of the revocation.
func TestUpOnAReturningHostProbesWithAValidCertificate(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	waitUntilAllServe(t, d.Network)
	returning := d.getHost("a-r1")
	returning.MustRun("down")
	d.sendMessage()
	d.MustRun("replica", "replace", "a-r1", "--host", "spare", "--address", "127.0.0.1")
	d.installBundle("spare")
	d.hosts["spare"].MustRun("up")
	requireFailure(t, returning.Run("up", "--timeout", "30s"), "a-r1 was replaced on host spare")
}

func TestConcurrentRollingRestartsRunInSequence(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	requireSequentialRestarts(t, func(string) *testnet.Network { return network })
}

func TestRollingRestartsOnDifferentHostsRunInSequence(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	waitUntilAllServe(t, d.Network)
	requireSequentialRestarts(t, d.getHost)
}

// requireSequentialRestarts restarts the replicas of b with concurrent commands, each in the directory of getHost.
func requireSequentialRestarts(t *testing.T, getHost func(name string) *testnet.Network) {
	t.Helper()
	names := listReplicas("b")
	var restarts sync.WaitGroup
	for _, name := range names {
		restarts.Go(func() {
			result := getHost(name).Run("restart", "--rolling", name)
			if !strings.Contains(result.Stdout, "Restarted 1") {
				t.Errorf("the restart of %s gives %+v", name, result)
			}
		})
	}
	restarts.Wait()
	// The log lines start with their time, so they sort chronologically.
	var events []string
	for _, name := range names {
		log, err := os.ReadFile(getHost(name).Directory.GetLogPath(name))
		getHost(name).RequireNoError(err)
		events = append(events, regexp.MustCompile(`.*"process (started|stopped)"`).FindAllString(string(log), -1)...)
	}
	slices.Sort(events)
	if len(events) != 3*len(names) {
		t.Fatalf("the events are %q, expected two starts and one stop per replica", events)
	}
	for index, event := range events[len(names):] {
		if isStop := strings.Contains(event, netdir.LogProcessStopped); isStop != (index%2 == 0) {
			t.Fatalf("two replicas were stopped at once:\n%s", strings.Join(events, "\n"))
		}
	}
}

func TestSingleMachineBundleOmitsProcessesOfTheOperatorDirectory(t *testing.T) {
	t.Parallel()
	d := &deployment{
		Network: testnet.Init(t, testnet.Options{Topology: pairTopology}), hosts: map[string]*testnet.Network{}, t: t,
	}
	d.installBundle("local")
	d.startNewLedgers()
	waitUntilAllServe(t, d.Network)
	d.runOnHosts("down", "b-r1")
	d.sendMessage()
	d.MustRun("replica", "replace", "b-r1")
	d.MustRun("ledger", "add", "c", "--replicas", "4", "--finality-delay", "50ms", "--link", "a:light_client")
	d.installBundle("local")
	d.MustRun("down")
	requireFailure(t, d.hosts["local"].Run("up", "b-r1"), "it runs from the operator's directory")
	requireFailure(t, d.hosts["local"].Run("up", "c-r1"), "it runs from the operator's directory")
	d.MustRun("up")
	d.runOnHosts("up")
	d.MustRun("send", "--from", "c", "--to", "b", "--payload", "x", "--wait")
}

func TestBundlesOfARestoredOperatorDirectoryIncludeAReplacedReplica(t *testing.T) {
	t.Parallel()
	network, restored := testnet.Start(t, testnet.Options{Topology: pairTopology}), testnet.New(t, "")
	network.MustRun("replica", "replace", "b-r1")
	network.MustRun("down")
	copyDirectory(t, network.Directory, restored.Directory)
	for _, name := range []string{"data", "run", "hosts"} { // The operator's backup lacks these.
		restored.RequireNoError(os.RemoveAll(string(restored.Directory) + "/" + name))
	}
	for index := range 2 {
		bundle := t.TempDir() + "/bundle"
		restored.MustRun("bundle", "--host", "local", "--replacement", "--output", bundle)
		if !netdir.Directory(bundle).HasProcessKeys("b-r1") {
			t.Errorf("bundle %d lacks the keys of b-r1", index)
		}
	}
}
