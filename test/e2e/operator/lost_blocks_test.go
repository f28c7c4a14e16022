//go:build long

package operator_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// backUpLedger returns a directory with a copy of each disk of a.
func (d *deployment) backUpLedger() string {
	backups := d.t.TempDir()
	d.runOnLedgerHosts("down")
	for _, name := range listReplicas("a") {
		d.RequireNoError(os.CopyFS(filepath.Join(backups, name), os.DirFS(d.getHost(name).Directory.GetDataDirectory(name))))
	}
	d.runOnLedgerHosts("up")
	return backups
}

// runOnLedgerHosts runs command for each replica of a. `up` returns before the ledger is ready.
func (d *deployment) runOnLedgerHosts(command string) {
	for _, name := range listReplicas("a") {
		if command == "up" {
			d.getHost(name).Run("up", name, "--timeout", "300ms")
		} else {
			d.getHost(name).MustRun(command, name)
		}
	}
}

func (d *deployment) replaceDisk(name, source string) {
	data := d.getHost(name).Directory.GetDataDirectory(name)
	d.RequireNoError(os.RemoveAll(data))
	d.RequireNoError(os.CopyFS(data, os.DirFS(source)))
}

// restoreLedger follows the procedure for several hosts, and then saves a payment. It returns the payment's command.
func (d *deployment) restoreLedger(backups string) (payment []string) {
	for _, name := range listReplicas("a") {
		d.replaceDisk(name, filepath.Join(backups, name))
	}
	d.MustRun("ledger", "restore", "a", "--timeout", "3s")
	for _, host := range d.hosts {
		copyDirectory(d.t, netdir.Directory(d.Directory.GetRevisionsDirectory()), netdir.Directory(host.Directory.GetRevisionsDirectory()))
	}
	d.runOnLedgerHosts("up")
	d.MustRun("ledger", "finish-restore", "a")
	d.MustRun("ledger", "reconcile", "a", "--keys", "--all")
	payment = []string{"send", "--from", "a", "--to", "b", "--payload", "payment", "--idempotency-key", "payment-1"}
	d.requireID("a/b/inbox/10000000000001", payment...)
	return payment
}

func (d *deployment) requireID(expected string, arguments ...string) {
	d.t.Helper()
	if id := strings.TrimSpace(d.MustRun(arguments...)); id != expected {
		d.t.Fatalf("%v gives %s, expected %s", arguments, id, expected)
	}
}

// requirePaymentAfterFailover stops a replica other than a-r4, so that the ledger depends on a-r4.
func (d *deployment) requirePaymentAfterFailover(payment []string) {
	d.t.Helper()
	waitUntilAllServe(d.t, d.Network)
	stopped := "a-r1"
	for _, process := range testnet.RunJSON[deploy.Process](d.Network, "ps") {
		if process.Replica != nil && process.State == "leader" && strings.HasPrefix(process.Name, "a-") && process.Name != "a-r4" {
			stopped = process.Name
		}
	}
	d.getHost(stopped).MustRun("down", stopped)
	d.requireID("a/b/inbox/10000000000002", "send", "--from", "a", "--to", "b", "--payload", "other")
	d.requireID("a/b/inbox/10000000000001", payment...)
}

// loseBlocks adds two elections and some messages to a.
func (d *deployment) loseBlocks() {
	for range 2 {
		d.runOnLedgerHosts("down")
		d.runOnLedgerHosts("up")
		d.sendMessage()
	}
}

func TestDiskWithLostBlocksThatReturnsAfterARestoreChangesNothing(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	backups, lateBackup := d.backUpLedger(), t.TempDir()
	d.loseBlocks()
	d.runOnLedgerHosts("down")
	host := d.getHost("a-r4")
	d.RequireNoError(os.CopyFS(lateBackup, os.DirFS(host.Directory.GetDataDirectory("a-r4"))))
	payment := d.restoreLedger(backups)
	host.MustRun("down", "a-r4")
	d.replaceDisk("a-r4", lateBackup)
	host.MustRun("up", "a-r4")
	d.requirePaymentAfterFailover(payment)
}

func TestReplicaThatMovesBackAfterARestoreDoesNotUseItsLostBlocks(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	backups, firstHost := d.backUpLedger(), d.LoadRegistry().GetProcess("a-r4").Host
	d.loseBlocks()
	d.moveReplica("a-r4", "spare")
	d.runOnLedgerHosts("down")
	payment := d.restoreLedger(backups)
	d.moveReplica("a-r4", firstHost)
	requireEmptyStart(t, d.hosts[firstHost], "a-r4")
	d.requirePaymentAfterFailover(payment)
}
