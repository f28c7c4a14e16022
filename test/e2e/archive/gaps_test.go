//go:build long

package archive_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/archive"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

// largePayloadSize makes the history quota hold exactly one record.
const largePayloadSize = 10000

func startFixture(t *testing.T) *fixture {
	f := &fixture{Network: testnet.Start(t, testnet.Options{Topology: topology}), t: t, output: t.TempDir()}
	var err error
	f.client, err = client.Open(string(f.Directory), client.Options{})
	f.RequireNoError(err)
	t.Cleanup(func() { f.client.Close() })
	return f
}

// runArchiver archives B, and requires that the run reports expectedGaps.
func (f *fixture) runArchiver(expectedGaps ...archive.Gap) {
	f.t.Helper()
	result := testnet.RunJSON[archive.Result](f.Network, "archive", "--output", f.output, "--ledger", "B")[0]
	if !slices.Equal(result.Gaps, expectedGaps) {
		f.t.Errorf("the archiver reports the gaps %v, expected %v", result.Gaps, expectedGaps)
	}
}

func (f *fixture) expectNoDefect() {
	f.t.Helper()
	f.expectResult(f.Run("proof", "A/B/inbox/99", "--archive", f.output), 1, "if the message has one")
}

// removeSegments deletes the segments of B's incarnation 0.
func (f *fixture) removeSegments() {
	paths, err := filepath.Glob(filepath.Join(f.output, "ledgers", "*-B", "*.history"))
	f.RequireNoError(err)
	for _, path := range paths {
		f.RequireNoError(os.Remove(path))
	}
}

// restoreLedger restores B from its current disks, and returns once it decides messages again.
func (f *fixture) restoreLedger(incarnation uint32) {
	f.MustRun("down", "B")
	f.MustRun("ledger", "restore", "B")
	f.MustRun("up", "B")
	testnet.WaitUntil(f.t, "B has the stream ends of A", func() bool {
		overview, _ := f.client.GetOverview(f.t.Context(), "B")
		return overview.GetRestore().GetIncarnation() == incarnation && len(overview.Restore.PendingSources) == 0
	})
}

func TestLookupDistinguishesLostSegmentsFromAnEmptyHistory(t *testing.T) {
	f := startFixture(t)
	f.runArchiver()
	f.expectNoDefect()
	id := f.sendMessage(1)
	f.runArchiver()
	f.removeSegments()
	f.expectResult(f.Run("proof", id, "--archive", f.output), 1, "-B has no segment")
	f.runArchiver()
	f.expectProof("journey", id, "--archive", f.output)
}

func TestTwoRestoresWithoutAnArchiverRunCauseOnlyTrueGaps(t *testing.T) {
	const offset = 2 * ir.IncarnationSpan
	f := startFixture(t)
	ids := []string{f.sendMessage(largePayloadSize)}
	f.runArchiver()
	outdatedDirectory := t.TempDir()
	f.RequireNoError(os.CopyFS(outdatedDirectory, os.DirFS(f.output)))
	ids = append(ids, f.sendMessage(largePayloadSize), f.sendMessage(largePayloadSize))
	f.runArchiver()
	f.waitForPruning(3)
	f.restoreLedger(1)
	f.restoreLedger(2)

	f.runArchiver()
	f.expectNoDefect()
	for _, id := range ids {
		f.expectProof("journey", id, "--archive", f.output)
	}

	f.removeSegments()
	f.expectResult(f.Run("proof", ids[0], "--archive", f.output), 1,
		fmt.Sprintf("records %d to %d are missing", offset+1, offset+2))

	f.MustRun("archive", "detach", "B")
	f.output = outdatedDirectory
	f.runArchiver(archive.Gap{First: offset + 1, Last: offset + 1, IsUnverified: true}, archive.Gap{First: offset + 2, Last: offset + 2})
	f.expectResult(f.Run("proof", ids[1], "--archive", f.output), 1,
		fmt.Sprintf("records %d to %d are missing", offset+2, offset+2))
}

func TestUnarchivedIncarnationCausesNoGapAfterAllArchivedRecordsArePruned(t *testing.T) {
	f := startFixture(t)
	ids := []string{f.sendMessage(largePayloadSize)}
	f.runArchiver()
	f.restoreLedger(1)
	ids = append(ids, f.sendMessage(largePayloadSize))
	f.restoreLedger(2)
	f.waitForPruning(2*ir.IncarnationSpan + 2)
	f.runArchiver()
	f.expectNoDefect()
	for _, id := range ids {
		f.expectProof("journey", id, "--archive", f.output)
	}
}
