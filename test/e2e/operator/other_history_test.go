//go:build long

package operator_test

import (
	"os"
	"strings"
	"testing"
)

func TestRestoreIsNotFinishedOnADiskOfAnotherHistory(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	oldBackup := takeBackup(t, d.Network, "b")
	id := d.sendMessage()
	newBackup := takeBackup(t, d.Network, "b")
	beginRestore := func(path string, lostReplicas []string) {
		d.runOnHosts("down", "b")
		for _, name := range lostReplicas {
			d.RequireNoError(os.RemoveAll(d.getHost(name).Directory.GetDataDirectory(name)))
		}
		d.MustRun("ledger", "restore", "b", "--from", path)
		for _, name := range lostReplicas {
			d.getHost(name).MustRun("ledger", "restore", "b", "--from", path)
		}
	}
	beginRestore(oldBackup, listReplicas("b"))
	d.MustRun("ledger", "restore", "b", "--from", oldBackup)
	d.MustRun("ledger", "losses", "b") // It waits until a has installed the restore.
	for range 5 {
		d.sendMessage()
	}
	beginRestore(newBackup, listReplicas("b")[:3])
	d.getHost("b-r4").Run("up", "b-r4", "--timeout", "15s") // It is not ready before the restore ends.
	if result := d.Run("ledger", "restore", "b", "--from", newBackup); result.ExitCode != 1 ||
		!strings.Contains(result.Stderr, "later blocks that do not continue "+newBackup) {
		t.Fatalf("the restore exited with %d and printed %s%s, expected a refusal", result.ExitCode, result.Stdout, result.Stderr)
	}
	d.runOnHosts("down", "b")
	for _, name := range listReplicas("b") {
		d.getHost(name).MustRun("ledger", "restore", "b", "--from", newBackup, "--discard-disks")
	}
	d.MustRun("ledger", "restore", "b", "--from", newBackup)
	if inbox := d.MustRun("inbox", "--ledger", "b", "--json"); !strings.Contains(inbox, `"`+id+`"`) {
		t.Errorf("the inbox is %s, expected %s of the backup", inbox, id)
	}
}
