package archive

import (
	"os"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

// listDefectsAfterFork returns the defects of an archive with 7 records of a forked incarnation 0, if the backup has
// 10 records and incarnation 1 retains those from position on.
func listDefectsAfterFork(t *testing.T, position uint64) []string {
	const span = ir.IncarnationSpan
	c := buildArchive(t, archiverRun{first: 1, next: 8},
		archiverRun{incarnation: 1, backupNext: 11, first: span + position, next: span + 11})
	requireNoError(t, os.WriteFile(getForkMarkerPath(string(c.archive.directory), c.ledger.ID, 0), nil, fileMode))
	return c.listDefects(t)
}

func TestForkMarkerInvalidatesStartFileAndFirstRecord(t *testing.T) {
	expected := []string{"records 10000000000001 to 10000000000007 are missing in the directory of incarnation 1"}
	if defects := listDefectsAfterFork(t, 8); !slices.Equal(defects, expected) {
		t.Errorf("got the defects %q, expected %q", defects, expected)
	}
}

// Both histories have the records 1 and 2, but the ledger has pruned them, so the archiver cannot compare them.
func TestKnownIssueRollbackBeforeARestoreCausesAFalseGap(t *testing.T) {
	knownissue.Expect(t, len(listDefectsAfterFork(t, 3)) > 0, "a complete archive reports the records before a fork as missing")
}
