package archive

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/registry"
)

func TestEmptyHistoryOfAnEarlierReleaseIsNoDefect(t *testing.T) {
	reader, ledger := Reader{directory: t.TempDir()}, &registry.Ledger{ID: 1, Name: "a"}
	requireNoError(t, os.MkdirAll(getLedgerDirectory(reader.directory, ledger, 0), 0o700))
	if _, defects, err := reader.findFirstRecord(ledger, newID(1, 1)); err != nil || len(defects) > 0 {
		t.Errorf("got the defects %q and the error %v, expected none", defects, err)
	}
}

func TestEarlierDirectoryThatHasLostItsSegmentsIsADefect(t *testing.T) {
	c := newRestoredCopier(t, 5)
	requireNoError(t, c.resumeAtPosition(1, 3))
	if defects := c.listDefects(t); len(defects) > 0 {
		t.Fatalf("got the defects %q, expected none", defects)
	}
	earlier := getLedgerDirectory(string(c.archive.directory), c.ledger, 0)
	requireNoError(t, os.Remove(segment{earlier, 1}.getPath(segmentSuffix)))
	if defects := c.listDefects(t); !strings.Contains(fmt.Sprint(defects), earlier+" has no segment") {
		t.Errorf("got the defects %q, expected that %s has no segment", defects, earlier)
	}
}
