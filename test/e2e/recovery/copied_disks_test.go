//go:build long

package recovery_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func (f *fixture) copyTree(source, destination string) {
	f.t.Helper()
	f.RequireNoError(exec.CommandContext(f.t.Context(), "cp", "-a", source+"/.", destination).Run())
}

func (f *fixture) requireFailure(expected, line string) {
	f.t.Helper()
	if result := f.Run(strings.Fields(line)...); result.ExitCode == 0 || !strings.Contains(result.Stderr, expected) {
		f.t.Fatalf("%s gives %+v, expected a failure with %q", line, result, expected)
	}
}

func (f *fixture) requireNextID(expected string) {
	f.t.Helper()
	if id := f.runCommand("send --from a --to b --payload next"); id != expected {
		f.t.Fatalf("the next message is %s, expected %s", id, expected)
	}
}

// applyCopyRemedy runs the commands that health lists for the copied disks of the ledger a.
func (f *fixture) applyCopyRemedy() {
	f.t.Helper()
	var commands [][]string
	testnet.WaitUntil(f.t, "health reports disk_copied", func() bool {
		for line := range strings.Lines(f.Run("health", "--json").Stdout) {
			var finding health.Finding
			f.RequireNoError(json.Unmarshal([]byte(line), &finding))
			if finding.Name == "a" && finding.Cause == health.CauseDiskCopied {
				commands = finding.Commands
			}
		}
		return commands != nil
	})
	for _, command := range commands {
		f.MustRun(command...)
	}
}

func TestCopyOfAWholeNetworkServesOnlyAfterARestore(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	data := f.Directory.GetDataDirectory("")
	f.requireExecution()
	f.runCommand("down")
	f.copyTree(data, f.backupDirectory)
	f.runCommand("up")
	f.requireExecution()
	f.runCommand("down")
	f.RequireNoError(os.RemoveAll(data))
	f.copyTree(f.backupDirectory, data)

	f.requireFailure("`hopgate ledger restore a b`", "up")
	if output := f.runCommand("ps"); strings.Count(output, "awaits restore") != 2*len(replicas) {
		t.Fatalf("ps prints %s, expected every replica to await a restore", output)
	}
	f.Run("ledger", "skip-witness", "a", "b", "--ledger", "a,b")
	f.requireFailure("", "send --from a --to b --payload refused --request-timeout 2s")
	f.applyCopyRemedy()
	f.requireNextID("a/b/inbox/10000000000001")
}

// loseRestoredMessage restores a from a new backup, saves the message expected, of which b gets nothing, and returns to
// that backup. It copies run/ to outputDirectory before the first start.
func (f *fixture) loseRestoredMessage(expected, outputDirectory string) {
	f.t.Helper()
	f.backupDirectory = f.t.TempDir()
	f.stopRelayers()
	f.backUpDisks()
	f.rollBackDisks()
	f.runCommand("ledger restore a")
	f.copyTree(f.getRunDirectory(), outputDirectory)
	f.runCommand("up a")
	f.requireNextID(expected)
	f.rollBackDisks()
}

// stopRelayers keeps the later blocks of a from b. The loss of one that b has seen, such as a late settlement, would stop a.
func (f *fixture) stopRelayers() {
	f.runCommand("down", f.LoadRegistry().GetLedgerByName("a").Relayers...)
}

func (f *fixture) getRunDirectory() string { return filepath.Dir(f.Directory.GetLockPath(replicas[0])) }

func TestBackupThatWasRestoredBeforeNeedsAnotherRestore(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.requireExecution()
	f.loseRestoredMessage("a/b/inbox/10000000000001", t.TempDir())
	f.requireFailure("`hopgate ledger restore a`", "up")
	f.applyCopyRemedy()
	f.requireNextID("a/b/inbox/20000000000001")

	// A tool that deletes no file keeps the newest revision, and brings back the permit of that restore.
	runBackup := t.TempDir()
	f.requireExecution()
	f.loseRestoredMessage("a/b/inbox/30000000000001", runBackup)
	f.copyTree(runBackup, f.getRunDirectory())
	f.requireFailure("`hopgate ledger restore a`", "up")
}

func TestMovedLedgerServesAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.requireExecution()
	f.runCommand("down a")
	for _, name := range replicas {
		directory, moved := f.Directory.GetDataDirectory(name), filepath.Join(f.backupDirectory, name)
		f.copyTree(directory, moved)
		f.RequireNoError(os.RemoveAll(directory))
		f.copyTree(moved, directory)
	}
	if result := f.Run("up", "a"); result.ExitCode != 0 || !strings.Contains(result.Stderr, "4 replicas are waiting for a restore") {
		t.Fatalf("up a gives %+v, expected 4 replicas that wait for a restore", result)
	}
	f.runCommand("down a")
	f.runCommand("up --force-recovery a")
	f.requireNextID("a/b/inbox/2")
	f.runCommand("down")
	f.runCommand("up")
	f.requireNextID("a/b/inbox/3")
}

func TestForcedRestoreWaitsOnlyForAReplicaWithData(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.requireExecution()
	f.backUpDisks()
	f.rollBackDisks()
	f.runCommand("ledger restore a")
	forced := replicas[1:]
	f.Run(append([]string{"up", "--force-recovery", "--timeout", "1s"}, forced...)...) // a does not become ready.
	f.requireFailure("", "send --from a --to b --payload refused --request-timeout 4s")
	f.runCommand("down a")
	f.RequireNoError(os.RemoveAll(f.Directory.GetDataDirectory(replicas[0])))
	f.runCommand("up --force-recovery", forced...)
	f.requireNextID("a/b/inbox/10000000000001")
}

// The replicas start as on several hosts, and the one with the surviving disk is the last.
func TestForcedVolumeSnapshotsContinueFromASurvivorThatStartsLast(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.requireExecution()
	f.stopRelayers()
	f.backUpDisks()
	f.requireNextID("a/b/inbox/2")
	survivor, snapshots := replicas[0], replicas[1:]
	// A replica that sends a backup has stored every block.
	f.runCommand("backup --ledger a --replica", survivor, "--output", filepath.Join(t.TempDir(), "a.backup"))
	f.runCommand("down a")
	for _, name := range snapshots {
		f.RequireNoError(os.RemoveAll(f.Directory.GetDataDirectory(name)))
		f.copyTree(filepath.Join(f.backupDirectory, name), f.Directory.GetDataDirectory(name))
	}
	f.SimulateVolumeSnapshots(snapshots...)
	if result := f.Run(append([]string{"up", "--force-recovery"}, snapshots...)...); !strings.Contains(result.Stderr, "--lost-replicas") {
		t.Errorf("up gives %+v, expected a wait that names --lost-replicas", result)
	}
	f.runCommand("up --force-recovery", survivor)
	f.requireNextID("a/b/inbox/3")
}

func TestAwaitRestoreMarksVolumeSnapshots(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.requireExecution()
	// If a relayer gave b the checkpoint of a lost block, health would report rolled_back instead of disk_copied.
	f.runCommand("down", f.LoadRegistry().GetLedgerByName("a").Relayers...)
	f.backUpDisks()
	f.requireNextID("a/b/inbox/2")
	f.requireFailure("a-r1 is running", "up --await-restore a")
	f.rollBackDisks()
	f.SimulateVolumeSnapshots(replicas...)
	f.runCommand("up --await-restore a")
	f.applyCopyRemedy()
	f.requireNextID("a/b/inbox/10000000000001")
}

// startCopyFromBeforeTheFirstStart replaces the network directory with a copy from before its first `up`. With hasRun,
// the original has saved a message.
func startCopyFromBeforeTheFirstStart(t *testing.T, hasRun bool) *fixture {
	f := &fixture{t: t, backupDirectory: t.TempDir(), Network: testnet.Init(t, testnet.Options{Topology: fixtureTopology})}
	f.copyTree(string(f.Directory), f.backupDirectory)
	if hasRun {
		f.runCommand("up")
		f.requireNextID("a/b/inbox/1")
		f.runCommand("down")
	}
	f.RequireNoError(os.RemoveAll(string(f.Directory)))
	f.copyTree(f.backupDirectory, string(f.Directory))
	f.requireFailure("`hopgate ledger restore a b`", "up")
	return f
}

func TestCopyFromBeforeTheFirstStartServesOnlyAfterARestore(t *testing.T) {
	t.Parallel()
	f := startCopyFromBeforeTheFirstStart(t, true)
	f.requireFailure("", "send --from a --to b --payload refused --request-timeout 1s")
	f.applyCopyRemedy()
	f.requireNextID("a/b/inbox/10000000000001")
}

func TestMovedDirectoryStartsAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	f := startCopyFromBeforeTheFirstStart(t, false)
	f.runCommand("down")
	f.runCommand("up --force-recovery")
	f.requireNextID("a/b/inbox/1")
}
