package archive

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const span = ir.IncarnationSpan

// testHistory has the checkpoints of a ledger's records, from position 1 on.
type testHistory []ir.Checkpoint

// newHistory returns prefix with addedCount records, which differ from those of any other branch.
func newHistory(branch int, prefix testHistory, addedCount int) testHistory {
	history := slices.Clone(prefix)
	for range addedCount {
		history = append(history, ir.Checkpoint{Height: uint64(len(history) + 1), Time: ir.Time(branch)})
	}
	return history
}

func (h testHistory) getRecord(index uint64) *record {
	added := newRecord(getPosition(index))
	added.index, added.history = index, h[getPosition(index)-1].Append([]byte{ir.Version})
	return added
}

// testArchive is the archive of one ledger.
type testArchive struct {
	t      *testing.T
	root   string
	ledger registry.Ledger
	// rulesVersion is the ledger's. Version 3 adds the offsets of restores, and version 4 the pruned checkpoint.
	rulesVersion int
}

func newTestArchive(t *testing.T) *testArchive {
	return &testArchive{t: t, root: t.TempDir(), ledger: registry.Ledger{ID: 1, Name: "a"}, rulesVersion: 4}
}

func (a *testArchive) getDirectory(incarnation ir.Incarnation) string {
	return getLedgerDirectory(a.root, &a.ledger, incarnation)
}

// runArchiver copies history, of which the ledger retains the records from firstPosition on, and returns the new gaps.
func (a *testArchive) runArchiver(incarnation ir.Incarnation, history testHistory, firstPosition uint64) []Gap {
	a.t.Helper()
	a.ledger.Incarnation = incarnation
	gaps, err := a.copyHistory(history, firstPosition)
	requireNoError(a.t, err)
	return gaps
}

func (a *testArchive) copyHistory(history testHistory, firstPosition uint64) ([]Gap, error) {
	c := &copier{
		Options: Options{Logf: func(string, ...any) {}}, archive: &Archive{directory: netdir.Directory(a.root)},
		ledger: &a.ledger, incarnation: a.ledger.Incarnation,
	}
	var offset uint64
	if a.rulesVersion >= 3 {
		offset = c.incarnation.GetOffset()
	}
	bounds := client.LogBounds{First: offset + firstPosition, Next: offset + uint64(len(history)) + 1}
	err := c.resumeWriter(bounds, func() (checkpointSet, error) {
		checkpoints := checkpointSet{}
		if a.rulesVersion >= 4 {
			checkpoints[bounds.First-1] = history[firstPosition-2]
		}
		if bounds.First < bounds.Next {
			checkpoints[bounds.First] = history[firstPosition-1]
		}
		return checkpoints, nil
	})
	for err == nil && c.writer.nextIndex < bounds.Next {
		err = c.writer.appendRecord(history.getRecord(c.writer.nextIndex))
	}
	if err != nil {
		return nil, err
	}
	return c.result.Gaps, errors.Join(c.writer.sync(), c.writer.Close())
}

// listDefects returns the defects that the lookup of an absent message reports.
func (a *testArchive) listDefects() []string {
	a.t.Helper()
	reader := Reader{directory: a.root}
	_, defects, err := reader.findFirstRecord(&a.ledger, newID(3, 1))
	requireNoError(a.t, err)
	return defects
}

func (a *testArchive) expectDefects(expected ...string) {
	a.t.Helper()
	if defects := a.listDefects(); !slices.Equal(defects, expected) {
		a.t.Errorf("got the defects %q, expected %q", defects, expected)
	}
}

// Incarnation 0 has 30 records, of which the first 20 are archived.
func TestPrunedRecordsOfARestoredLedgerAreCoveredOnlyByAComparison(t *testing.T) {
	original := newHistory(0, nil, 30)
	for name, test := range map[string]struct {
		rulesVersion, backupCount int
		firstPosition             uint64
		expected                  []Gap
	}{
		"nothing pruned":                      {4, 5, 1, nil},
		"part of the backup":                  {4, 5, 3, nil},
		"the whole backup":                    {4, 5, 6, nil},
		"exactly the archived records":        {4, 30, 21, nil},
		"positions of lost blocks":            {4, 5, 10, []Gap{{span + 1, span + 8, true}, {span + 9, span + 9, false}}},
		"a backup ahead of the archive":       {4, 30, 26, []Gap{{span + 1, span + 20, true}, {span + 21, span + 25, false}}},
		"rules 3 with a retained record":      {3, 5, 5, nil},
		"rules 3 without a record to compare": {3, 5, 6, []Gap{{span + 1, span + 5, true}}},
		"rules 2 with a retained record":      {2, 5, 5, nil},
		"rules 2 without a record to compare": {2, 5, 6, []Gap{{1, 5, true}}},
	} {
		t.Run(name, func(t *testing.T) {
			a := newTestArchive(t)
			a.rulesVersion = test.rulesVersion
			a.runArchiver(0, original[:20], 1)
			gaps := a.runArchiver(1, newHistory(1, original[:test.backupCount], 10), test.firstPosition)
			if !slices.Equal(gaps, test.expected) {
				t.Errorf("the archiver reports %v, expected %v", gaps, test.expected)
			}
			var expected []string
			for _, gap := range test.expected {
				expected = append(expected, fmt.Sprint(gap, " in the directory of incarnation 1"))
			}
			a.expectDefects(expected...)
		})
	}
}

func TestRestoreOfRulesVersion2IsComparedAfterAnUpgrade(t *testing.T) {
	a, history := newTestArchive(t), newHistory(0, nil, 7)
	a.rulesVersion = 2
	a.runArchiver(0, history, 1)
	a.rulesVersion = 4
	a.runArchiver(2, newHistory(1, history, 1), 8)
	a.expectDefects()
}

func TestRecordsArchivedAfterTheirBackupCauseNoGap(t *testing.T) {
	a, history := newTestArchive(t), newHistory(0, nil, 2)
	a.runArchiver(0, history, 1)
	history = newHistory(1, history, 7)
	a.runArchiver(1, history, 3)
	a.runArchiver(2, newHistory(2, history, 1), 10)
	a.expectDefects()
}

// Incarnation 0 has had two histories, which share the records 1 and 2.
func TestRollbackBeforeARestoreCausesOnlyTrueGaps(t *testing.T) {
	archived := newHistory(0, nil, 7)
	for firstPosition, expected := range map[uint64][]Gap{3: nil, 4: {{span + 1, span + 2, true}, {span + 3, span + 3, false}}} {
		a := newTestArchive(t)
		a.runArchiver(0, archived, 1)
		if gaps := a.runArchiver(1, newHistory(1, archived[:2], 8), firstPosition); !slices.Equal(gaps, expected) {
			t.Errorf("from position %d on, the gaps are %v, expected %v", firstPosition, gaps, expected)
		}
	}
}

func TestOlderBackupFillsAGapOfAnEarlierDirectory(t *testing.T) {
	a, history := newTestArchive(t), newHistory(0, nil, 12)
	a.runArchiver(0, history[:3], 1)
	a.runArchiver(0, history, 8)
	a.runArchiver(1, history[:9], 6)
	a.expectDefects("records 4 to 5 are missing")
	a.runArchiver(2, history[:9], 3)
	a.expectDefects()
}

// The archiver of incarnation 0 was killed between the checkpoints of a skipped range and the next segment.
func TestInterruptedSkipBeforeARestoreStaysAGap(t *testing.T) {
	a, history := newTestArchive(t), newHistory(0, nil, 10)
	a.runArchiver(0, history[:5], 1)
	requireNoError(t, checkpointSet{9: history[8], 10: history[9]}.save(a.getDirectory(0)))
	a.runArchiver(1, history, 10)
	a.expectDefects("records 6 to 9 are missing")
}

// Incarnation 0 has 20 records, of which the backup has 5. Incarnation 1 adds 4, and incarnation 2 starts after them.
func TestLostRecordsOfAnEarlierIncarnationAreAGap(t *testing.T) {
	original := newHistory(0, nil, 20)
	restored := newHistory(1, original[:5], 4)
	for lostIncarnation, expected := range []string{"records 1 to 20 are missing", fmt.Sprintf("to %d are missing", 2*span+9)} {
		a := newTestArchive(t)
		a.runArchiver(0, original, 1)
		a.runArchiver(1, restored, 6)
		a.runArchiver(2, newHistory(2, restored, 2), 10)
		a.expectDefects()
		segments, err := listSegments(a.getDirectory(ir.Incarnation(lostIncarnation)))
		requireNoError(t, err)
		for _, lost := range segments {
			requireNoError(t, os.Remove(lost.getPath(segmentSuffix)))
		}
		if defects := a.listDefects(); !strings.Contains(fmt.Sprint(defects), expected) {
			t.Errorf("without incarnation %d, got the defects %q, expected %q", lostIncarnation, defects, expected)
		}
	}
}

// Earlier releases saved no checkpoints, and empty files that claim a common prefix.
func TestArchiveOfAnEarlierReleaseIsJoinedByItsRecords(t *testing.T) {
	original := newHistory(0, nil, 7)
	for backupCount, expected := range map[int][]string{
		5: nil, 4: {fmt.Sprint(Gap{span + 1, span + 4, true}, " in the directory of incarnation 1")},
	} {
		a := newTestArchive(t)
		a.rulesVersion = 3
		a.runArchiver(0, original, 1)
		a.runArchiver(1, newHistory(1, original[:backupCount], 3), 5)
		requireNoError(t, os.Remove(segment{a.getDirectory(1), span + 5}.getPath(checkpointSuffix)))
		for incarnation := range ir.Incarnation(2) {
			requireNoError(t, os.Remove(filepath.Join(a.getDirectory(incarnation), syncedFileName)))
		}
		requireNoError(t, os.WriteFile(segment{a.getDirectory(1), 8}.getPath(".start"), nil, fileMode))
		a.expectDefects(expected...)
	}
}

// Each incarnation starts from a random prefix of any earlier history, and may have no archiver run.
func TestLookupReportsADefectExactlyIfARecordIsNotArchived(t *testing.T) {
	completeCount := 0
	const seedCount = 100
	for seed := range uint64(seedCount) {
		a, random := newTestArchive(t), rand.New(rand.NewPCG(seed, 0))
		histories, isArchived := []testHistory{nil}, map[ir.Checkpoint]bool{}
		var required testHistory
		for incarnation := range 3 {
			backup := histories[random.IntN(len(histories))]
			history := newHistory(incarnation, backup[:len(backup)-random.IntN(len(backup)/2+1)], 1+random.IntN(6))
			histories = append(histories, history)
			if random.IntN(4) == 0 {
				continue
			}
			prunedCount := random.IntN(len(history)+1) * min(random.IntN(incarnation+2), 1)
			a.runArchiver(ir.Incarnation(incarnation), history, uint64(prunedCount+1))
			for _, checkpoint := range history[prunedCount:] {
				isArchived[checkpoint] = true
			}
			required = append(required, history...)
		}
		isComplete := !slices.ContainsFunc(required, func(checkpoint ir.Checkpoint) bool { return !isArchived[checkpoint] })
		if defects := a.listDefects(); isComplete != (len(defects) == 0) {
			t.Errorf("seed %d: isComplete is %t, and the defects are %q", seed, isComplete, defects)
		}
		if isComplete {
			completeCount++
		}
	}
	if completeCount < seedCount/5 || completeCount > seedCount*4/5 {
		t.Errorf("%d of %d archives are complete, expected 20%% to 80%%", completeCount, seedCount)
	}
}

// The ledger prunes up to the backup's cursor until the archiver's first cursor write is applied.
func TestLookupConcurrentWithSkippedRecordsReportsNoGap(t *testing.T) {
	const recordCount, skipCount = 900, 20
	a, history := newTestArchive(t), newHistory(0, nil, recordCount)
	a.runArchiver(0, history, 1)
	a.ledger.Incarnation = 1
	var isDone atomic.Bool
	var archiver sync.WaitGroup
	defer archiver.Wait()
	archiver.Go(func() {
		defer isDone.Store(true)
		for prunedCount := range uint64(skipCount) {
			if gaps, err := a.copyHistory(history[:prunedCount], prunedCount+1); err != nil || len(gaps) > 0 {
				t.Errorf("got the gaps %v and the error %v, expected none", gaps, err)
			}
		}
	})
	for !isDone.Load() && !t.Failed() {
		a.expectDefects()
	}
}
