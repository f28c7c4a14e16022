//go:build long

package archive_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/archive"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

// saveBackup returns a function that starts all ledgers from snapshots of their present disks, without a restore.
func (f *fixture) saveBackup() (rollBackLedgers func()) {
	data, backup := f.Directory.GetDataDirectory(""), filepath.Join(f.t.TempDir(), "data")
	f.MustRun("down")
	f.RequireNoError(exec.CommandContext(f.t.Context(), "cp", "-a", data, backup).Run())
	f.MustRun("up")
	return func() {
		f.client.Close()
		f.MustRun("down")
		f.RequireNoError(os.RemoveAll(data))
		f.RequireNoError(exec.CommandContext(f.t.Context(), "cp", "-a", backup, data).Run())
		for _, ledger := range f.LoadRegistry().Records().Ledgers {
			f.SimulateVolumeSnapshots(f.LoadRegistry().GetValidators(ledger.ID).Members...)
		}
		f.MustRun("up")
		var err error
		f.client, err = client.Open(string(f.Directory), client.Options{})
		f.RequireNoError(err)
	}
}

func (f *fixture) expectForkError() {
	f.t.Helper()
	f.expectResult(f.Run("archive", "--output", f.output, "--ledger", "B"), 1, "differs from the ledger's")
}

func TestArchiverExitsAfterARollbackThatReusesIndices(t *testing.T) {
	f := startFixture(t)
	f.sendMessage(payloadSize)
	f.sendMessage(1)
	f.waitForPruning(2)
	f.runArchiver(archive.Gap{First: 1, Last: 1})
	rollBackLedgers := f.saveBackup()

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var stderr bytes.Buffer
	follower := f.NewCommand(ctx, "archive", "--follow", "--output", f.output, "--ledger", "B")
	follower.Stderr = &stderr
	f.RequireNoError(follower.Start())
	lost := f.sendMessage(1)
	testnet.WaitUntil(t, lost+" is archived", func() bool { return f.Run("proof", lost, "--archive", f.output).ExitCode == 0 })
	f.RequireNoError(follower.Process.Signal(syscall.SIGSTOP))
	rollBackLedgers()
	f.sendMessage(2)
	last := f.sendMessage(2)
	f.RequireNoError(follower.Process.Signal(syscall.SIGCONT))
	defer time.AfterFunc(time.Minute, cancel).Stop()
	_ = follower.Wait() // The exit status is checked.
	f.expectResult(testnet.Result{ExitCode: follower.ProcessState.ExitCode(), Stderr: stderr.String()}, 1, "differs from the ledger's")
	f.expectForkError()

	// Record 2 precedes the fork, so incarnation 1 does not report record 1 again.
	f.restoreLedger(1)
	f.runArchiver()
	f.expectProof("journey", last, "--archive", f.output)
}

// startForkedFixture archives archivedCount records, and rolls B back to an empty history without a cursor.
func startForkedFixture(t *testing.T, archivedCount int) *fixture {
	f := startFixture(t)
	rollBackLedgers := f.saveBackup()
	f.runArchiver()
	for range archivedCount {
		f.sendMessage(1)
	}
	f.runArchiver()
	rollBackLedgers()
	return f
}

func TestRestoreAfterARollbackReportsThePrunedRecords(t *testing.T) {
	const first = ir.IncarnationSpan + 1
	f := startForkedFixture(t, 2)
	f.sendMessage(largePayloadSize)
	f.sendMessage(largePayloadSize)
	f.waitForPruning(2)
	f.restoreLedger(1)
	f.runArchiver(archive.Gap{First: first, Last: first})
	f.expectResult(f.Run("proof", "A/B/inbox/99", "--archive", f.output), 1, fmt.Sprintf("records %d to %d are missing", first, first))
}

func TestArchiverExitsAfterARollbackWhoseReusedIndicesArePruned(t *testing.T) {
	f := startForkedFixture(t, 1)
	f.sendMessage(payloadSize)
	f.waitForPruning(2)
	f.expectForkError()
}

// The restored ledger retains no archived record.
func TestUndoneRollbackCausesNoGapAfterALaterRestore(t *testing.T) {
	f := startFixture(t)
	f.runArchiver()
	startFromOldDisks := f.saveBackup()
	ids := []string{f.sendMessage(payloadSize)}
	f.runArchiver()
	startFromCorrectDisks := f.saveBackup()
	startFromOldDisks()
	f.sendMessage(1)
	f.expectForkError()
	startFromCorrectDisks()
	f.runArchiver()
	ids = append(ids, f.sendMessage(payloadSize))
	f.waitForPruning(2)
	f.restoreLedger(1)
	f.runArchiver()
	f.expectNoDefect()
	for _, id := range ids {
		f.expectProof("journey", id, "--archive", f.output)
	}
}

// Only the directory of incarnation 2 has the records that incarnation 1 wrote.
func TestEqualRecordInAnEarlierDirectoryPreventsAFalseGap(t *testing.T) {
	f := startFixture(t)
	f.runArchiver()
	f.restoreLedger(1)
	ids := []string{f.sendMessage(largePayloadSize), f.sendMessage(largePayloadSize), f.sendMessage(largePayloadSize)}
	rollBackLedgers := f.saveBackup()
	f.restoreLedger(2)
	f.runArchiver()
	// B starts incarnation 2 again only with a valid permit, which an earlier copy of the directory would have.
	f.MustRun("down")
	permitPaths, err := filepath.Glob(filepath.Join(string(f.Directory), "run", "B.restore-permit.2*"))
	f.RequireNoError(err)
	for _, path := range permitPaths {
		f.RequireNoError(os.Remove(path))
	}
	f.RequireNoError(f.Directory.SaveRestorePermit("B", 2, false))
	rollBackLedgers()
	f.restoreLedger(3)
	f.MustRun("archive", "detach", "B")
	f.waitForPruning(3*ir.IncarnationSpan + 3)
	f.runArchiver()
	f.expectNoDefect()
	for _, id := range ids {
		f.expectProof("journey", id, "--archive", f.output)
	}
}
