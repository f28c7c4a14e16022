package archive

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestEmptyHistoryOfAnEarlierReleaseIsNoDefect(t *testing.T) {
	reader, ledger := Reader{directory: t.TempDir()}, &registry.Ledger{ID: 1, Name: "a"}
	requireNoError(t, os.MkdirAll(getLedgerDirectory(reader.directory, ledger, 0), 0o700))
	if _, defects, err := reader.findFirstRecord(ledger, newID(1, 1)); err != nil || len(defects) > 0 {
		t.Errorf("got the defects %q and the error %v, expected none", defects, err)
	}
}

func TestDirectoryThatHasLostItsSegmentsIsADefect(t *testing.T) {
	for incarnation := range ir.Incarnation(2) {
		a, history := newTestArchive(t), newHistory(0, nil, 5)
		a.runArchiver(0, history, 1)
		a.runArchiver(1, history[:2], 1)
		a.expectDefects()
		directory := a.getDirectory(incarnation)
		remove := func(path string) {
			requireNoError(t, os.RemoveAll(path))
			if defects := a.listDefects(); !strings.Contains(fmt.Sprint(defects), directory+" has no segment") {
				t.Errorf("without %s, got the defects %q, expected that %s has no segment", path, defects, directory)
			}
		}
		remove(segment{directory, incarnation.GetOffset() + 1}.getPath(segmentSuffix))
		remove(directory)
	}
}
