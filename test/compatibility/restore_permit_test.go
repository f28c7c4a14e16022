package compatibility

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// unobservedRestore is a network whose ledger b has served a restore on replicas of 635ed7f, and was then upgraded. No
// relayer has run since the backup, so no witness has a later block.
type unobservedRestore struct {
	*testnet.Network
	// operator is the directory of the restore, from which no replica runs.
	operator        *testnet.Network
	backupDirectory string
	// firstID is the ID of the first message of the restore's incarnation.
	firstID string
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
	r.firstID = r.MustRun("send", "--from", "b", "--to", "a", "--payload", "first")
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

func TestKnownIssuePermitOfAnUnobservedRestoreReusesIDs(t *testing.T) {
	r := startUnobservedRestore(t)
	isReused := r.finishRestoreOfBackup().ExitCode == 0 && r.MustRun("send", "--from", "b", "--to", "a", "--payload", "second") == r.firstID
	knownissue.Expect(t, isReused, "two messages have the ID "+strings.TrimSpace(r.firstID))
}
