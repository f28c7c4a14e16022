//go:build long

package operator_test

import (
	"os"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
)

func TestKnownIssueDiskOfAnotherHistoryReplacesTheBackup(t *testing.T) {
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
	result := d.Run("ledger", "restore", "b", "--from", newBackup)
	isLost := result.ExitCode == 0 && !strings.Contains(d.MustRun("inbox", "--ledger", "b", "--json"), `"`+id+`"`)
	if isLost && !strings.Contains(result.Stdout, "Blocks of the backup may be lost too") {
		t.Errorf("the restore has lost %s of the backup and printed %s, expected a warning", id, result.Stdout)
	}
	// The disk wins only if its replica takes part in the election.
	knownissue.ExpectRace(t, isLost, "the restored ledger lacks a message of the backup")
}
