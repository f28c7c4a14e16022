package archive

import (
	"os"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// The archive has the records 1 to 20 of incarnation 0.
func TestRecordsThatARestoredLedgerPrunedAreAGapUnlessTheyAreTheBackups(t *testing.T) {
	const offset = ir.IncarnationSpan
	for name, test := range map[string]struct {
		backupNext, first uint64
		expected          []Gap
	}{
		"nothing pruned":             {6, offset + 1, nil},
		"only the backup's":          {6, offset + 6, nil},
		"positions of lost blocks":   {6, offset + 10, []Gap{{First: offset + 6, Last: offset + 9}}},
		"backup ahead of the files":  {31, offset + 26, []Gap{{First: offset + 21, Last: offset + 25}}},
		"restore of rules version 2": {0, 10, []Gap{{First: 1, Last: 9}}},
	} {
		t.Run(name, func(t *testing.T) {
			directory, ledger := t.TempDir(), &registry.Ledger{ID: 1, Name: "a"}
			earlier := getLedgerDirectory(directory, ledger, 0)
			requireNoError(t, os.MkdirAll(earlier, 0o700))
			appendUpTo(t, earlier, defaultSegmentSize, 1, 20)
			c := &copier{
				Options: Options{Logf: t.Logf}, archive: &Archive{directory: netdir.Directory(directory)},
				ledger: ledger, incarnation: 1,
			}
			requireNoError(t, c.resumeWriter(client.LogBounds{First: test.first, Next: test.first + 3}, test.backupNext))
			defer c.writer.Close()
			if !slices.Equal(c.result.Gaps, test.expected) || c.writer.nextIndex != test.first {
				t.Fatalf("the gaps are %v and the next record is %d, expected %v and %d",
					c.result.Gaps, c.writer.nextIndex, test.expected, test.first)
			}
			reader, restored := Reader{directory: directory}, &registry.Ledger{ID: 1, Name: "a", Incarnation: 1}
			_, defects, err := reader.findFirstRecord(restored, newID(1, 99))
			if err != nil || len(defects) != len(test.expected) {
				t.Errorf("a lookup reports %q and %v, expected the gaps %v", defects, err, test.expected)
			}
		})
	}
}

func TestCopierReportsNoGapForTheRecordsOfASavedTail(t *testing.T) {
	root, ledger := t.TempDir(), &registry.Ledger{ID: 1, Name: "a"}
	directory := getLedgerDirectory(root, ledger, 0)
	requireNoError(t, os.MkdirAll(directory, 0o700))
	appendUpTo(t, directory, defaultSegmentSize, 1, 5)
	replaceInFile(t, segment{directory, 1}.getPath(segmentSuffix), "history 2", "history 0")
	c := &copier{Options: Options{Logf: t.Logf}, archive: &Archive{directory: netdir.Directory(root)}, ledger: ledger}
	requireNoError(t, c.resumeWriter(client.LogBounds{First: 1, Next: 10}, 0))
	defer c.writer.Close()
	requireNoError(t, c.resumeWriter(client.LogBounds{First: 8, Next: 10}, 0))
	if expected := []Gap{{First: 2, Last: 2}, {First: 6, Last: 7}}; !slices.Equal(c.result.Gaps, expected) {
		t.Errorf("the gaps are %v, expected %v", c.result.Gaps, expected)
	}
}

func TestIndexOfAnEarlierIncarnationIsRebuilt(t *testing.T) {
	root, ledger := t.TempDir(), &registry.Ledger{ID: 1, Name: "a"}
	earlier := getLedgerDirectory(root, ledger, 0)
	requireNoError(t, os.MkdirAll(earlier, 0o700))
	appendUpTo(t, earlier, 1, 1, 3)
	path := segment{earlier, 2}.getPath(indexSuffix)
	expected := readFile(t, path)
	requireNoError(t, os.Remove(path))
	c := &copier{
		Options: Options{Logf: t.Logf}, archive: &Archive{directory: netdir.Directory(root)}, ledger: ledger, incarnation: 1,
	}
	requireNoError(t, c.resumeWriter(client.LogBounds{First: ir.IncarnationSpan + 1, Next: ir.IncarnationSpan + 4}, 4))
	defer c.writer.Close()
	if !slices.Equal(readFile(t, path), expected) {
		t.Errorf("%s differs from the deleted index", path)
	}
}
