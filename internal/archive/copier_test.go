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

func fetchNoCheckpoints() (checkpointSet, error) { return nil, nil }

func TestCopierReportsNoGapForTheRecordsOfASavedTail(t *testing.T) {
	root, ledger := t.TempDir(), &registry.Ledger{ID: 1, Name: "a"}
	directory := getLedgerDirectory(root, ledger, 0)
	requireNoError(t, os.MkdirAll(directory, 0o700))
	appendUpTo(t, directory, defaultSegmentSize, 1, 5)
	replaceInFile(t, segment{directory, 1}.getPath(segmentSuffix), "history 2", "history 0")
	c := &copier{Options: Options{Logf: t.Logf}, archive: &Archive{directory: netdir.Directory(root)}, ledger: ledger}
	requireNoError(t, c.resumeWriter(client.LogBounds{First: 1, Next: 10}, fetchNoCheckpoints))
	defer c.writer.Close()
	requireNoError(t, c.resumeWriter(client.LogBounds{First: 8, Next: 10}, fetchNoCheckpoints))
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
	requireNoError(t, c.resumeWriter(client.LogBounds{First: ir.IncarnationSpan + 1, Next: ir.IncarnationSpan + 4}, fetchNoCheckpoints))
	defer c.writer.Close()
	if !slices.Equal(readFile(t, path), expected) {
		t.Errorf("%s differs from the deleted index", path)
	}
}
