//go:build long

package recovery_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/registry"
)

// The restore's revision is only in a copy of the directory, so the stopped ledger cannot install it too early.
func TestStoppedLedgerThatLacksItsRestoreGetsNoAdviceOfAnother(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.backUpDisks()
	f.requireExecution()
	f.rollBackDisks()
	f.SimulateVolumeSnapshots(replicas...)
	f.startWaitingLedger("a")
	testnet.WaitUntil(t, "a has stopped", func() bool {
		return strings.Contains(f.Run("ledger", "losses", "a").Stderr, "`hopgate ledger restore a`")
	})

	operator := f.copyOperatorDirectory()
	current := operator.LoadRegistry()
	restored := *current.GetLedgerByName("a")
	restored.Incarnation++
	signed, err := current.SignRevision("restore", registry.Records{Ledgers: []registry.Ledger{restored}}, f.Directory.GetOperatorKeyring())
	f.RequireNoError(err)
	f.RequireNoError(operator.Directory.SaveRevision(signed))
	f.RequireNoError(f.Directory.SaveRestorePermit("a", restored.Incarnation, false))

	operator.requireFailure("a has not started incarnation 1 yet", "ledger losses a --timeout 300ms")
	operator.waitForFinding(`"restore_pending"`)
	operator.runCommand("registry resume")
	if output := operator.runCommand("ledger losses a"); !strings.Contains(output, "a/b/inbox") {
		t.Errorf("ledger losses prints %q, expected the stream a/b/inbox", output)
	}
}
