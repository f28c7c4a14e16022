//go:build long

package operator_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// countServingReplicas returns the number of the replicas of ledgerName that `ps` shows as leader or follower.
func (d *deployment) countServingReplicas(ledgerName string) int {
	return len(slices.DeleteFunc(testnet.RunJSON[deploy.Process](d.Network, "ps"), func(process deploy.Process) bool {
		return process.Replica == nil || process.Ledger != ledgerName || process.State != "leader" && process.State != "follower"
	}))
}

func (d *deployment) waitForServingReplicas(ledgerName string) {
	d.t.Helper()
	testnet.WaitUntil(d.t, "4 replicas of "+ledgerName+" serve", func() bool { return d.countServingReplicas(ledgerName) == 4 })
}

func TestRunningRetiredLedgerKeepsItsDataWhileEveryHostIsReplaced(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	id := d.sendMessage()
	d.MustRun("ledger", "retire", "b")
	for _, old := range []string{"host0", "host1", "host2", "host3"} {
		d.hosts[old].MustRun("down", "--host", old)
		d.replaceHost(old, "new-"+old)
	}
	requireOutput(t, d.Run("inbox", "--ledger", "b"), id, "")
}

func TestReplacementRefusesToEndangerAStoppedRetiredLedger(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	id := d.sendMessage()
	d.MustRun("ledger", "retire", "b")
	d.runOnHosts("down", "b")
	d.hosts["host0"].MustRun("down", "--host", "host0")
	delete(d.hosts, "host0")
	d.hosts["spare0"] = testnet.New(t, "")
	d.MustRun("host", "replace", "host0", "spare0", "--address", "127.0.0.1", "--output", string(d.hosts["spare0"].Directory))
	d.hosts["spare0"].MustRun("up", "--host", "spare0")
	d.waitForServingReplicas("a")
	if output := d.MustRun("ps"); strings.Contains(output, "b-r") {
		t.Fatalf("ps printed %q, expected no replica of the stopped b", output)
	}
	d.hosts["host1"].MustRun("down", "--host", "host1")
	delete(d.hosts, "host1")
	requireFailure(t, d.Run("host", "replace", "host1", "spare1", "--address", "127.0.0.1"), "run `hopgate up b` on its hosts")
	d.startHostsConcurrently("b")
	d.replaceHost("host1", "spare1")
	requireOutput(t, d.Run("inbox", "--ledger", "b"), id, "")
}

func TestReplacementChecksTheDisksOfAStoppedRetiredLedger(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	id := d.sendMessage()
	d.MustRun("ledger", "retire", "b")
	d.runOnHosts("down", "b")
	old, rebuilt := d.LoadRegistry().GetProcess("b-r4").Host, d.getHost("b-r1")
	d.hosts[old].MustRun("down", "--host", old)
	delete(d.hosts, old)
	replace := []string{"host", "replace", old, "spare", "--address", "127.0.0.1", "--dry-run"}
	d.MustRun(replace...)

	rebuilt.WipeReplica("b-r1")
	requireFailure(t, d.Run(replace...), "the retired ledger b could lose its data")
	rebuilt.Run("up", "b", "--timeout", "1s") // It creates an empty disk, and has no peer to fill it.
	rebuilt.MustRun("down", "b")
	requireFailure(t, d.Run(replace...), "the retired ledger b could lose its data")

	d.startHostsConcurrently("b")
	d.replaceHost(old, "spare")
	requireOutput(t, d.Run("inbox", "--ledger", "b"), id, "")
}

func TestReplacementCountsAMovedRetiredDiskOnlyIfItsNextStartKeepsIt(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.hosts["host0"].MustRun("down", "--host", "host0")
	d.replaceHost("host0", "spare0")
	d.MustRun("ledger", "retire", "b")
	d.runOnHosts("down", "b")
	d.hosts["host1"].MustRun("down", "--host", "host1")
	replace := []string{"host", "replace", "host1", "spare1", "--address", "127.0.0.1", "--dry-run"}
	d.MustRun(replace...)

	// A replica erases a disk whose generation precedes its replacement.
	for _, name := range []string{"b-r1", "b-r2", "b-r3", "b-r4"} {
		d.RequireNoError(d.hosts["spare0"].Directory.SaveDiskGeneration(name, 0))
	}
	requireFailure(t, d.Run(replace...), "the retired ledger b could lose its data")
}

func TestDrainKeepsTheQuorumOfARetiredLedgerUnlessItRunsInPart(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.MustRun("ledger", "retire", "b")
	current := d.LoadRegistry()
	first, second := current.GetProcess("b-r1").Host, current.GetProcess("b-r2").Host
	d.MustRun("host", "drain", first)
	requireFailure(t, d.Run("host", "drain", second), "b-validators")
	d.MustRun("host", "resume", first)
	d.hosts[first].MustRun("down", "b")
	d.hosts[second].MustRun("down", "--host", second)
	d.hosts[second].MustRun("up", "--host", second)
}
