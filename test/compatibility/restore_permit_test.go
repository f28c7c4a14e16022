package compatibility

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

// unobservedRestore is a network whose ledger b has served a restore on replicas of 635ed7f, and was then upgraded. No
// relayer has run since the backup, so no witness has a later block.
type unobservedRestore struct {
	*testnet.Network
	// operator is the directory of the restore, from which no replica runs.
	operator        *testnet.Network
	backupDirectory string
}

func startUnobservedRestore(t *testing.T) *unobservedRestore {
	previous := getReleaseBinary(t, "635ed7f")
	t.Parallel()
	network, current := startEarlierPair(t, previous)
	r := &unobservedRestore{Network: network, operator: testnet.New(t, ""), backupDirectory: t.TempDir()}
	r.MustRun("send", "--from", "b", "--to", "a", "--payload", "before", "--wait")
	r.MustRun(append([]string{"down", "b"}, r.LoadRegistry().GetLedgerByName("b").Relayers...)...)
	for _, name := range r.listReplicas() {
		r.RequireNoError(os.CopyFS(filepath.Join(r.backupDirectory, name), os.DirFS(r.Directory.GetDataDirectory(name))))
	}
	r.RequireNoError(os.MkdirAll(string(r.operator.Directory), 0o700))
	copyFiles(t, r.Network, r.operator, "manifest.json", "operator", "processes", "clients", "revisions")
	r.operator.MustRun("ledger", "restore", "b")
	copyFiles(t, r.operator, r.Network, "revisions")
	r.MustRun("up", "b")
	testnet.WaitUntil(t, "b has applied the restore", func() bool { return r.Run("registry", "status").ExitCode == 0 })
	r.Executable = current
	requireNextID(t, network, "b/a/inbox/10000000000001")
	r.MustRun("restart", "--rolling", "a", "b")
	return r
}

func copyFiles(t *testing.T, source, destination *testnet.Network, names ...string) {
	command := exec.CommandContext(t.Context(), "cp", append([]string{"-a", "-t", string(destination.Directory)}, names...)...)
	command.Dir = string(source.Directory)
	source.RequireNoError(command.Run())
}

func (r *unobservedRestore) listReplicas() []string {
	current := r.LoadRegistry()
	return current.GetValidators(current.GetLedgerByName("b").ID).Members
}

// finishRestoreOfBackup returns b to its backup, and runs finish-restore instead of the restore that this needs.
func (r *unobservedRestore) finishRestoreOfBackup() testnet.Result {
	r.MustRun("down", "b")
	for _, name := range r.listReplicas() {
		directory := r.Directory.GetDataDirectory(name)
		r.RequireNoError(os.RemoveAll(directory))
		r.RequireNoError(os.CopyFS(directory, os.DirFS(filepath.Join(r.backupDirectory, name))))
	}
	r.Run("up", "b", "--await-restore", "--timeout", "1s") // b does not become ready.
	return r.operator.Run("ledger", "finish-restore", "b")
}

func TestActivationOfRulesEndsThePermitOfAnUnobservedRestore(t *testing.T) {
	r := startUnobservedRestore(t)
	r.operator.MustRun("registry", "activate-rules")
	if result := r.finishRestoreOfBackup(); result.ExitCode == 0 || !strings.Contains(result.Stderr, "no unused permit") {
		t.Fatalf("finish-restore gives %+v, expected a refusal", result)
	}
}

func TestPermitOfAnUnobservedRestoreReusesNoID(t *testing.T) {
	r := startUnobservedRestore(t)
	if result := r.finishRestoreOfBackup(); result.ExitCode != 0 {
		t.Fatalf("finish-restore gives %+v, expected success", result)
	}
	requireNextID(t, r.Network, "b/a/inbox/20000000000001")
}

func requireNextID(t *testing.T, network *testnet.Network, expected string) {
	t.Helper()
	if id := strings.TrimSpace(network.MustRun("send", "--from", "b", "--to", "a", "--payload", "next")); id != expected {
		t.Fatalf("the next message is %s, expected %s", id, expected)
	}
}

// The replicas run from the directory of the permit, and a still runs 635ed7f.
func TestUpgradedReplicasUseNoPermitOfTheEarlierRules(t *testing.T) {
	previous := getReleaseBinary(t, "635ed7f")
	t.Parallel()
	network, current := startEarlierPair(t, previous)
	network.MustRun(append([]string{"down"}, network.LoadRegistry().GetLedgerByName("b").Relayers...)...)
	network.MustRun("down", "b")
	backup, data := t.TempDir(), network.Directory.GetDataDirectory("")
	members := network.LoadRegistry().GetValidators(network.LoadRegistry().GetLedgerByName("b").ID).Members
	for _, name := range members {
		network.RequireNoError(os.CopyFS(filepath.Join(backup, name), os.DirFS(filepath.Join(data, name))))
	}
	network.Executable = current
	network.MustRun("ledger", "restore", "b")
	network.Executable = previous
	network.MustRun("up", "b")
	testnet.WaitUntil(t, "b has applied the restore", func() bool { return network.Run("registry", "status").ExitCode == 0 })
	requireNextID(t, network, "b/a/inbox/10000000000001")
	network.MustRun("down", "b")
	for _, name := range members {
		network.RequireNoError(os.RemoveAll(filepath.Join(data, name)))
	}
	network.RequireNoError(os.CopyFS(data, os.DirFS(backup)))
	network.Executable = current
	network.Run("up", "b", "--await-restore", "--timeout", "1s") // b does not become ready.
	network.MustRun("ledger", "finish-restore", "b")
	requireNextID(t, network, "b/a/inbox/20000000000001")
}

func TestRestoreFromAFileWorksBesideALedgerOfTheEarlierRelease(t *testing.T) {
	previous := getReleaseBinary(t, "635ed7f")
	t.Parallel()
	network, current := startEarlierPair(t, previous)
	network.Executable = current
	network.MustRun("restart", "--rolling", "b")
	path := filepath.Join(t.TempDir(), "b.backup")
	network.MustRun("backup", "--ledger", "b", "--output", path)
	network.MustRun("down", "b")
	network.MustRun("ledger", "restore", "b", "--from", path, "--discard-disks")
	requireNextID(t, network, "b/a/inbox/20000000000001")
}

func TestRestoreThatWasInterruptedAfterASkippedIncarnationIsRepeated(t *testing.T) {
	previous := getReleaseBinary(t, "635ed7f")
	t.Parallel()
	network, current := startEarlierPair(t, previous)
	network.Executable = current
	network.MustRun("restart", "--rolling", "b")
	path := filepath.Join(t.TempDir(), "b.backup")
	network.MustRun("backup", "--ledger", "b", "--output", path)
	network.MustRun("down", "b")
	restore := []string{"ledger", "restore", "b", "--from", path, "--discard-disks"}
	network.MustRun(restore...)
	// The command's last action replaces this record.
	interrupted := strings.NewReplacer("incarnation 2", "incarnation 1", "finished", "signed").Replace(network.Directory.LoadRestoreProgress("b"))
	network.RequireNoError(network.Directory.SaveRestoreProgress("b", interrupted))
	network.MustRun(restore...)
	requireNextID(t, network, "b/a/inbox/20000000000001")
}

// No ledger could sign a replacement for the permit, so the restore must exclude 635ed7f.
func TestEarlierReleaseCannotStartARestoreOfEveryLedger(t *testing.T) {
	previous := getReleaseBinary(t, "635ed7f")
	t.Parallel()
	network, current := startEarlierPair(t, previous)
	network.MustRun("down")
	network.Executable = current
	network.MustRun("ledger", "restore", "a", "b")
	network.Executable = previous
	if result := network.Run("up", "--timeout", "10s"); result.ExitCode == 0 {
		t.Fatalf("up of 635ed7f gives %+v, expected a failure", result)
	}
	network.Executable = current
	network.MustRun("down")
	network.MustRun("up")
	requireNextID(t, network, "b/a/inbox/10000000000001")
}

// A replica of 54749450 reports no process token, like one of 635ed7f, and needs the permit.
func TestFinishRestoreReleasesReplicasOfTheLastRelease(t *testing.T) {
	previous := getReleaseBinary(t, "54749450")
	t.Parallel()
	network, _ := startEarlierPair(t, previous)
	network.MustRun("down", "b")
	operator := testnet.New(t, "")
	network.RequireNoError(os.MkdirAll(string(operator.Directory), 0o700))
	copyFiles(t, network, operator, "manifest.json", "operator", "processes", "clients", "revisions")
	operator.MustRun("ledger", "restore", "b")
	copyFiles(t, operator, network, "revisions")
	network.Run("up", "b", "--await-restore", "--timeout", "1s") // b does not become ready.
	operator.MustRun("ledger", "finish-restore", "b")
	requireNextID(t, network, "b/a/inbox/10000000000001")
}
