package archive

import (
	"fmt"
	"os"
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

// Incarnation 0 has 20 records, of which the backup has 5. Incarnation 1 adds 4, and incarnation 2 starts after them.
func TestLostRecordsOfAnEarlierIncarnationAreAGap(t *testing.T) {
	const span = ir.IncarnationSpan
	gaps := []Gap{{First: span + 1, Last: span + 5}, {First: 2*span + 6, Last: 2*span + 9}}
	for lostIncarnation, expected := range gaps {
		root, ledger := t.TempDir(), &registry.Ledger{ID: 1, Name: "a", Incarnation: 2}
		for incarnation, step := range []struct{ backupNext, first, last uint64 }{
			{0, 1, 20}, {6, span + 6, span + 9}, {span + 10, 2*span + 10, 2*span + 11},
		} {
			c := &copier{
				Options: Options{Logf: t.Logf}, archive: &Archive{directory: netdir.Directory(root)},
				ledger: ledger, incarnation: ir.Incarnation(incarnation),
			}
			requireNoError(t, c.resumeWriter(client.LogBounds{First: step.first, Next: step.last + 1}, step.backupNext))
			for index := step.first; index <= step.last; index++ {
				added := newRecord(index % span)
				added.index = index
				requireNoError(t, c.writer.appendRecord(added))
			}
			requireNoError(t, c.writer.sealSegment())
		}
		reader := Reader{directory: root}
		if _, defects, err := reader.findFirstRecord(ledger, newID(1, 9999)); err != nil || len(defects) > 0 {
			t.Fatalf("the complete archive reports %q and %v, expected no defect", defects, err)
		}
		segments, err := listSegments(getLedgerDirectory(root, ledger, ir.Incarnation(lostIncarnation)))
		requireNoError(t, err)
		for _, lost := range segments {
			requireNoError(t, os.Remove(lost.getPath(segmentSuffix)))
		}
		_, defects, err := reader.findFirstRecord(ledger, newID(1, 9999))
		text := fmt.Sprintf("records %d to %d are missing", expected.First, expected.Last)
		if err != nil || !strings.Contains(fmt.Sprint(defects), text) {
			t.Errorf("without incarnation %d, got %q and %v, expected %q", lostIncarnation, defects, err, text)
		}
	}
}

// newRestoredCopier returns a copier of incarnation 1, whose archive has the records 1 to lastIndex of incarnation 0.
func newRestoredCopier(t *testing.T, lastIndex uint64) *copier {
	root, ledger := t.TempDir(), &registry.Ledger{ID: 1, Name: "a", Incarnation: 1}
	earlier := getLedgerDirectory(root, ledger, 0)
	requireNoError(t, os.MkdirAll(earlier, 0o700))
	appendUpTo(t, earlier, defaultSegmentSize, 1, lastIndex)
	c := &copier{
		Options: Options{Logf: t.Logf}, archive: &Archive{directory: netdir.Directory(root)},
		ledger: ledger, incarnation: 1,
	}
	t.Cleanup(func() { requireNoError(t, c.writer.Close()) })
	return c
}

// resumeAtPosition calls resumeWriter for a ledger of incarnation 1 whose only record has position.
func (c *copier) resumeAtPosition(position, backupNext uint64) error {
	first := ir.IncarnationSpan + position
	return c.resumeWriter(client.LogBounds{First: first, Next: first + 1}, backupNext)
}

// listDefects returns the defects that the lookup of an absent message reports.
func (c *copier) listDefects(t *testing.T) []string {
	t.Helper()
	reader := Reader{directory: string(c.archive.directory)}
	_, defects, err := reader.findFirstRecord(c.ledger, newID(3, 1))
	requireNoError(t, err)
	return defects
}

// The ledger prunes up to the backup's cursor until the archiver's first cursor write is applied.
func TestBackupRecordsThatArePrunedAfterTheFirstSegmentAreNoGap(t *testing.T) {
	const span, backupNext = ir.IncarnationSpan, 16
	c := newRestoredCopier(t, 20)
	for _, position := range []uint64{1, 4, 9} {
		requireNoError(t, c.resumeAtPosition(position, backupNext))
		if defects := c.listDefects(t); len(defects) > 0 || len(c.result.Gaps) > 0 {
			t.Fatalf("position %d gives the defects %q and the gaps %v, expected none", position, defects, c.result.Gaps)
		}
	}
	requireNoError(t, c.resumeAtPosition(19, backupNext))
	gap := Gap{First: span + backupNext, Last: span + 18}
	text := fmt.Sprintf("records %d to %d are missing in the directory of incarnation 1", gap.First, gap.Last)
	if defects := c.listDefects(t); !slices.Equal(defects, []string{text}) || !slices.Equal(c.result.Gaps, []Gap{gap}) {
		t.Errorf("got the defects %q and the gaps %v, expected only %v", defects, c.result.Gaps, gap)
	}
}

func TestLookupConcurrentWithANewStartFileReportsNoGap(t *testing.T) {
	const recordCount, startFileCount = 900, 20
	c := newRestoredCopier(t, recordCount)
	requireNoError(t, c.resumeAtPosition(1, recordCount))
	var isDone atomic.Bool
	var archiver sync.WaitGroup
	defer archiver.Wait()
	archiver.Go(func() {
		defer isDone.Store(true)
		for index := range uint64(startFileCount) {
			if err := c.resumeAtPosition(index+2, recordCount); err != nil {
				t.Error(err)
			}
		}
	})
	for !isDone.Load() {
		if defects := c.listDefects(t); len(defects) > 0 {
			t.Fatalf("got the defects %q, expected none", defects)
		}
	}
}

func TestNewestDirectoryWithoutSegmentsIsADefect(t *testing.T) {
	c := newRestoredCopier(t, 5)
	requireNoError(t, c.resumeAtPosition(6, 6))
	for _, path := range []string{c.writer.segment.getPath(segmentSuffix), c.writer.segment.directory} {
		requireNoError(t, os.RemoveAll(path))
		if defects := c.listDefects(t); !strings.Contains(fmt.Sprint(defects), "incarnation-1 has no segment") {
			t.Errorf("without %s, got the defects %q, expected a directory without segments", path, defects)
		}
	}
}
