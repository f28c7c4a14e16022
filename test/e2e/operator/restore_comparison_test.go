//go:build long

package operator_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/internal/backup"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// copyDisks copies the disks of b, and returns a function that replaces the disks of the named replicas with their copies.
func copyDisks(t *testing.T, network *testnet.Network) (putBack func(names ...string)) {
	t.Helper()
	copies := t.TempDir()
	waitUntilAllServe(t, network)
	network.MustRun("down", "b")
	network.RequireNoError(os.CopyFS(copies, os.DirFS(network.Directory.GetDataDirectory(""))))
	network.MustRun("up", "b")
	return func(names ...string) {
		for _, name := range names {
			path := network.Directory.GetDataDirectory(name)
			network.RequireNoError(os.RemoveAll(path))
			network.RequireNoError(os.CopyFS(path, os.DirFS(filepath.Join(copies, name))))
		}
	}
}

func TestRestoreReplacesOlderDisksThatHaveHadAnElection(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	sendMessage(network)
	putBack := copyDisks(t, network)
	sendMessage(network)
	path := takeBackup(t, network, "b")
	network.MustRun("down", "b")
	putBack(listReplicas("b")...)
	network.Run("up", "b", "--timeout", "1s") // It does not become ready.
	testnet.WaitUntil(t, "the copies have elected a leader", func() bool { return strings.Contains(network.Run("ps").Stdout, "awaits restore") })
	network.MustRun("down", "b")

	target := testnet.RunJSON[backup.Result](network, "ledger", "restore", "b", "--from", path)[0].Ledgers[0]
	if len(target.Installed) != 4 || target.Height != target.Backup.Height {
		t.Errorf("the result is %+v, expected 4 installed disks and the height %d", target, target.Backup.Height)
	}
	requireInboxSize(t, network, 2)
}

func TestRestoreRefusesANewerDiskOfAnotherHistory(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	oldPath := takeBackup(t, network, "b")
	sendMessage(network)
	newPath := takeBackup(t, network, "b")
	network.MustRun("down", "b")
	network.MustRun("ledger", "restore", "b", "--from", oldPath, "--discard-disks")
	network.MustRun("send", "--from", "b", "--to", "a", "--payload", "x", "--wait")
	waitUntilAllServe(t, network)
	network.MustRun("down", "b")
	wipeReplicas(network, "b-r1", "b-r2", "b-r3")
	requireFailure(t, network.Run("ledger", "restore", "b", "--from", newPath), "does not continue "+newPath)

	target := testnet.RunJSON[backup.Result](network, "ledger", "restore", "b", "--from", oldPath)[0].Ledgers[0]
	if strings.Join(target.Kept, ",") != "b-r4" || target.Height <= target.Backup.Height {
		t.Errorf("the result is %+v, expected the disk of b-r4 and a height above %d", target, target.Backup.Height)
	}
}

// loseLedger stops the replicas of b and deletes their disks.
func (d *deployment) loseLedger() {
	for _, name := range listReplicas("b") {
		d.getHost(name).MustRun("down", name)
		d.getHost(name).WipeReplica(name)
	}
}

// restoreHosts runs step 3 of a restore of b from the file at path.
func (d *deployment) restoreHosts(path string) {
	d.t.Helper()
	var commands errgroup.Group
	for _, name := range listReplicas("b") {
		command := d.getHost(name).NewCommand(d.t.Context(), "ledger", "restore", "b", "--from", path)
		command.Stderr = d.t.Output()
		commands.Go(command.Run)
	}
	d.RequireNoError(commands.Wait())
}

func TestRestoreIsNotFinishedWhileHostsHaveAnotherFile(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	oldPath := takeBackup(t, d.Network, "b")
	d.sendMessage()
	newPath := takeBackup(t, d.Network, "b")
	d.loseLedger()
	restore := []string{"ledger", "restore", "b", "--from", newPath}
	d.MustRun(restore...)
	d.restoreHosts(oldPath)
	requireFailure(t, d.Run(restore...), "have installed another backup")
	for _, name := range listReplicas("b") {
		d.getHost(name).MustRun("down", "b")
	}
	d.restoreHosts(newPath)
	d.MustRun(restore...)
	requireInboxSize(t, d.Network, 2)
}

func TestRestoreIsNotFinishedOnOlderDisksThatHaveWaited(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	oldPath := takeBackup(t, d.Network, "b")
	d.sendMessage()
	newPath := takeBackup(t, d.Network, "b")
	d.loseLedger()
	restore := []string{"ledger", "restore", "b", "--from", newPath}
	d.MustRun(restore...)
	oldFile, err := backup.Verify(t.Context(), oldPath, func(int64) {})
	d.RequireNoError(err)
	for _, name := range listReplicas("b") {
		host := d.getHost(name)
		_, err := oldFile.Install(t.Context(), host.Directory.GetDataDirectory(name), name, false, func(int64) {})
		d.RequireNoError(err)
		host.Run("up", name, "--timeout", "1s") // It does not become ready.
	}
	requireFailure(t, d.Run(restore...), "no replica of b reports block")
	for _, name := range listReplicas("b") {
		d.getHost(name).MustRun("down", "b")
	}
	d.restoreHosts(newPath)
	d.MustRun(restore...)
	requireInboxSize(t, d.Network, 2)
}

func TestNeedlessRestoreIsRefusedOnSeveralHosts(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	restore := []string{"ledger", "restore", "b", "--from", takeBackup(t, d.Network, "b"), "--dry-run"}
	d.sendMessage()
	for _, name := range listReplicas("b") {
		// A replica that sends a backup has stored every block.
		d.MustRun("backup", "--ledger", "b", "--replica", name, "--output", filepath.Join(t.TempDir(), "b.backup"))
	}
	for _, name := range listReplicas("b") {
		d.getHost(name).MustRun("down", name)
	}
	for _, name := range []string{"b-r1", "b-r2", "b-r3"} {
		requireFailure(t, d.Run(restore...), "should lose nothing")
		d.MustRun(append(restore, "--discard-disks")...)
		d.getHost(name).WipeReplica(name)
	}
	d.MustRun(restore...)
}

func TestKnownIssueNeedlessRestoreIsSignedIfNoReplicaRunsOnItsHosts(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	restore := []string{"ledger", "restore", "a", "b", "--from", takeBackup(t, d.Network, "a"), "--from", takeBackup(t, d.Network, "b")}
	d.runOnHosts("down")
	knownissue.Expect(t, d.Run(restore...).ExitCode == 0, "the operator's directory cannot see that every disk is intact")
}

func TestRestoreFromOneFileIsRepeatedAfterFinishRestore(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	path := takeBackup(t, d.Network, "b")
	restore := []string{"ledger", "restore", "b", "--from", path}
	for _, finish := range [][]string{{"ledger", "finish-restore", "b"}, restore} {
		d.loseLedger()
		d.MustRun(restore...)
		d.restoreHosts(path)
		d.MustRun(finish...)
	}
	requireID(t, strings.TrimSpace(d.MustRun("send", "--from", "b", "--to", "a", "--payload", "x")), "b/a/inbox/20000000000001")
}

func TestLedgerThatIsBeingRetiredIsRestored(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	relayers := network.LoadRegistry().GetLedgerByName("b").Relayers
	network.MustRun(append([]string{"down"}, relayers...)...)
	network.MustRun("send", "--from", "b", "--to", "a", "--payload", "x")
	path := takeBackup(t, network, "b")
	requireFailure(t, network.Run("ledger", "retire", "b", "--drain-timeout", "1s"), "")
	network.MustRun("down", "b")
	wipeReplicas(network, listReplicas("b")...)
	network.MustRun("ledger", "restore", "b", "--from", path)
	network.MustRun("up")
	network.MustRun("status", "b/a/inbox/1", "--wait")
}

func TestVolumeBelongsToOneProcess(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	path, volume := takeBackup(t, network, "b"), netdir.Directory(t.TempDir())
	network.MustRun("down", "b")
	network.MustRun("ledger", "restore", "b", "--from", path, "--discard-disks")
	network.MustRun("down")
	bundle := writeLocalBundle(t, network)
	network.RequireNoError(volume.LinkBundle(bundle, "b-r1"))

	target := testnet.RunJSON[backup.Result](network, "ledger", "restore", "b", "--from", path, "--dry-run", "--dir", string(volume))[0].Ledgers[0]
	if strings.Join(target.Installed, ",") != "b-r1" {
		t.Fatalf("the restore in the volume of b-r1 installs %q, expected only b-r1", target.Installed)
	}
	requireFailure(t, network.Run("up", "b-r2", "--dir", string(volume)), "is not the volume of b-r2")
	requireFailure(t, network.Run("run", "b-r2", "--dir", string(bundle), "--data-dir", string(volume)), "is the volume of b-r1")
}
