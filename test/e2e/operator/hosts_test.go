//go:build long

package operator_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestCopiedBundleKeepsTheData(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	// Nothing has told the operator's directory that the ledgers have started.
	d.runOnHosts("down")
	d.RequireNoError(os.RemoveAll(filepath.Join(d.Directory.GetOperatorDirectory(), "started-ledgers")))
	manifestPath := filepath.Join(d.getHost("a-r1").Directory.GetDataDirectory("a-r1"), "MANIFEST")
	before, err := os.ReadFile(manifestPath)
	d.RequireNoError(err)
	for host := range d.hosts {
		d.installBundle(host)
	}
	if after, _ := os.ReadFile(manifestPath); !slices.Equal(before, after) {
		t.Error("the bundle has overwritten the MANIFEST of a-r1")
	}
	d.runOnHosts("up")
	if id := d.sendMessage(); id != "a/b/inbox/2" {
		t.Errorf("the second message is %s, expected a/b/inbox/2", id)
	}
}

func TestOperatorDirectoryRunsNoBundledProcess(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	waitUntilAllServe(t, d.Network)
	requireFailure(t, d.Run("certificate", "rotate-authority"), "is running at")
	d.runOnHosts("down")
	for _, arguments := range [][]string{
		{"up"}, {"up", "a-r1"}, {"up", "--host", "host0"}, {"down", "a"}, {"run", "a-r1"},
	} {
		requireFailure(t, d.Run(arguments...), "runs from the bundle of host")
	}
	if entries, _ := os.ReadDir(d.Directory.GetDataDirectory("")); len(entries) > 0 {
		t.Errorf("the operator's directory has the data directories %v, expected none", entries)
	}
}

func TestRevokedLeaderLosesItsLedger(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	for _, ledger := range []string{"b", "a"} {
		leader := d.WaitForLeader(ledger)
		d.MustRun("certificate", "revoke", leader)
		d.MustRun("registry", "status")
		testnet.WaitUntil(t, "a majority has another leader", func() bool {
			return slices.ContainsFunc(d.ListProcesses(), func(process *deploy.Process) bool {
				return process.Replica != nil && process.Ledger == ledger && process.Leader && process.Name != leader
			})
		})
	}
}

func (d *deployment) moveReplica(name, host string) {
	waitUntilAllServe(d.t, d.Network)
	d.getHost(name).MustRun("down", name)
	d.MustRun("replica", "replace", name, "--host", host, "--address", "127.0.0.1")
	d.installBundle(host)
	d.hosts[host].MustRun("up", name)
}

func TestReplicaMovesAwayAndBack(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	client := testnet.New(t, "")
	d.MustRun("bundle", "--client", netdir.DefaultClient, "--output", string(client.Directory))
	firstName, first := d.LoadRegistry().GetProcess("a-r1").Host, d.getHost("a-r1")
	d.moveReplica("a-r1", "spare")
	// The first host has the revoked certificate of a-r1, and the client's bundle has no revision.
	waitUntilAllServe(t, first)
	waitUntilAllServe(t, client)
	address := d.LoadRegistry().GetProcess("a-r1").APIAddress
	if config := client.MustRun("metrics", "config"); !strings.Contains(config, address) {
		t.Errorf("the configuration lacks the address %s of a-r1:\n%s", address, config)
	}
	requireFailure(t, first.Run("up", "a-r1"), "was replaced")
	d.moveReplica("a-r1", firstName)
	requireEmptyStart(t, first, "a-r1")
	d.sendMessage()
}
