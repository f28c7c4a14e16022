package archive

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
)

func TestKnownIssueCompleteArchiveIsUnverifiedAfterARestore(t *testing.T) {
	a, history := newTestArchive(t), newHistory(0, nil, 20)
	a.rulesVersion = 3
	a.runArchiver(0, history, 1)
	gaps := a.runArchiver(1, newHistory(1, history[:5], 10), 6)
	knownissue.Expect(t, len(gaps) == 1 && gaps[0].IsUnverified, "the archived records 1 to 5 of the backup are reported as unverified")
}

// The archiver of ea271bc indexed only the intact records of a damaged segment.
func TestKnownIssueIndexOfAnEarlierReleaseHidesARepairedRecord(t *testing.T) {
	directory := t.TempDir()
	appendUpTo(t, directory, defaultSegmentSize, 1, 5)
	appendUpTo(t, directory, 1, 1, 6)
	scan, err := segment{directory, 1}.scanRecords()
	requireNoError(t, err)
	requireNoError(t, segment{directory, 1}.writeIndex(slices.Delete(scan.entries, 0, 1)))
	found, _, err := findRecord(directory, newID(1, 1))
	requireNoError(t, err)
	knownissue.Expect(t, found == nil, "a lookup misses the first record of a stream in a repaired segment")
}
