//go:build long

package operator_test

import (
	"os"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// copyUnstartedNetwork is copyNetwork for a copy that starts some of the ledgers, as their host would.
func copyUnstartedNetwork(t *testing.T, source *testnet.Network) *testnet.Network {
	t.Helper()
	host := copyNetwork(t, source)
	for name := range netdir.MapReplicasToLedgers(source.LoadRegistry()) {
		host.RequireNoError(host.Directory.SaveInitialMark(name))
	}
	return host
}

func copyNetwork(t *testing.T, source *testnet.Network) *testnet.Network {
	t.Helper()
	backup := testnet.New(t, "")
	copyDirectory(t, source.Directory, backup.Directory)
	return backup
}

func TestBackupWithAReplacedAuthorityIssuesNothing(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	backup := copyNetwork(t, d.Network)
	d.runOnHosts("down")
	d.MustRun("certificate", "rotate-authority")
	for _, host := range []string{"host0", "host1"} {
		d.installBundle(host)
		d.hosts[host].MustRun("up")
	}
	requireFailure(t, backup.Run("certificate", "renew"), "has another TLS authority")
	requireFailure(t, backup.Run("bundle", "--all-hosts"), "has another TLS authority")
	requireFailure(t, backup.Run("ps"), "is not valid in this network")
}

func TestBackupWithoutSigningKeysWritesNoBundle(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	rotateKeys := func() {
		d.MustRun("profile", "rotate", "b-validators")
		for host := range d.hosts {
			d.installBundle(host)
		}
		d.MustRun("registry", "resume", "--keys-installed")
	}
	backup := copyNetwork(t, d.Network)
	rotateKeys()
	d.Network = backup
	requireFailure(t, d.Run("bundle", "--all-hosts"), "`hopgate profile rotate b-validators`")
	d.MustRun("bundle", "--all-hosts", "--allow-missing-keys")
	rotateKeys()
	d.sendMessage()
}

func TestRestoreKeepsMachineSnapshotsFromBeforeAReplacement(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	sendMessage(network)
	rollBack := backUpLedger(t, network, "b")
	replaced := listReplicas("b")[:3]
	for _, name := range replaced {
		waitUntilAllServe(t, network)
		network.MustRun("replica", "replace", name)
	}
	network.MustRun("down", "b")
	rollBack(listReplicas("b")...)
	for _, name := range replaced {
		network.RequireNoError(network.Directory.SaveDiskGeneration(name, 0))
	}
	network.MustRun("ledger", "restore", "b")
	network.MustRun("up", "b")
	for _, name := range replaced {
		requireEmptyStart(t, network, name)
	}
	waitUntilAllServe(t, network)
	if entries := testnet.RunJSON[any](network, "inbox", "--ledger", "b"); len(entries) != 1 {
		t.Errorf("the inbox is %v, expected the message of the backup", entries)
	}
	network.MustRun("replica", "replace", "b-r4")
	requireEmptyStart(t, network, "b-r4")
}

func TestListReportsARefusedCertificate(t *testing.T) {
	t.Parallel()
	network, client := testnet.Start(t, testnet.Options{Topology: pairTopology}), testnet.New(t, "")
	network.MustRun("bundle", "--client", "admin", "--output", string(client.Directory))
	network.MustRun("client", "rotate", "admin")
	var result testnet.Result
	testnet.WaitUntil(t, "no replica reports its state", func() bool {
		result = client.Run("ps")
		return !strings.Contains(result.Stdout, "follower") && !strings.Contains(result.Stdout, "leader")
	})
	requireFailure(t, result, "403 Forbidden")
	if strings.Contains(result.Stdout, "stopped") {
		t.Errorf("ps lists a running process as stopped:\n%s", result.Stdout)
	}
}

func TestFirstBundleHasARevisionsDirectory(t *testing.T) {
	t.Parallel()
	network, host := testnet.Init(t, testnet.Options{Topology: pairTopology}), testnet.New(t, "")
	network.MustRun("bundle", "--host", "local", "--output", string(host.Directory))
	_, err := os.Stat(host.Directory.GetRevisionsDirectory())
	network.RequireNoError(err)
}
