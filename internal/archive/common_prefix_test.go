package archive

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// archiverRun describes a ledger that retains the records from first to next - 1, which the incarnation author wrote.
type archiverRun struct {
	incarnation, author     ir.Incarnation
	backupNext, first, next uint64
}

// buildArchive performs runs on a new archive, and returns the copier of the last.
func buildArchive(t *testing.T, runs ...archiverRun) (c *copier) {
	t.Helper()
	opened := &Archive{directory: netdir.Directory(t.TempDir())}
	for _, run := range runs {
		c = &copier{
			Options: Options{Logf: t.Logf}, archive: opened, incarnation: run.incarnation,
			ledger: &registry.Ledger{ID: 1, Name: "a", Incarnation: run.incarnation},
		}
		requireNoError(t, c.resumeWriter(client.LogBounds{First: run.first, Next: run.next}, run.backupNext))
		for index := run.first; index < run.next; index++ {
			added, checkpoint := newRecord(index%ir.IncarnationSpan), ir.Checkpoint{Height: run.author.GetOffset() + 1}
			added.index, added.history = index, checkpoint.Append([]byte{ir.Version})
			requireNoError(t, c.writer.appendRecord(added))
		}
		requireNoError(t, c.writer.Close())
	}
	return c
}

func TestDirectoryInheritsExactlyTheCommonPrefix(t *testing.T) {
	const span = ir.IncarnationSpan
	for name, test := range map[string]struct {
		runs     []archiverRun
		expected []Gap
	}{
		"two backups of an unarchived incarnation": {
			[]archiverRun{{1, 0, 8, span + 1, span + 8}, {2, 2, 8, 2*span + 8, 2*span + 9}}, nil,
		},
		"a newer backup after an older one": {
			[]archiverRun{{1, 0, 3, span + 1, span + 13}, {2, 0, 11, 2*span + 9, 2*span + 11}},
			[]Gap{{First: 2*span + 3, Last: 2*span + 8}},
		},
		"an older backup after a newer one": {
			[]archiverRun{{1, 0, 11, span + 1, span + 13}, {2, 2, 3, 2*span + 9, 2*span + 11}},
			[]Gap{{First: 2*span + 3, Last: 2*span + 8}},
		},
		"rules version 2 with a record of the backup": {[]archiverRun{{0, 0, 0, 1, 8}, {1, 0, 0, 7, 9}}, nil},
		// The backup of incarnation 1 ends at record 7, so record 8 of incarnation 0 is that of a lost block.
		"the successor of a directory's first record": {
			[]archiverRun{{0, 0, 0, 1, 12}, {1, 0, 0, 7, 8}, {2, 2, span + 9, 2*span + 9, 2*span + 10}},
			[]Gap{{First: 2*span + 8, Last: 2*span + 8}},
		},
		"rules version 2 with an outdated archive": {
			[]archiverRun{{0, 0, 0, 1, 4}, {1, 0, 0, 7, 9}}, []Gap{{First: 4, Last: 6}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := buildArchive(t, test.runs...)
			var expected []string
			for _, gap := range test.expected {
				expected = append(expected, fmt.Sprintf("records %d to %d are missing in the directory of incarnation %d",
					gap.First, gap.Last, c.incarnation))
			}
			if defects := c.listDefects(t); !slices.Equal(defects, expected) {
				t.Errorf("got the defects %q, expected %q", defects, expected)
			}
		})
	}
}

// The backup has the records 1 to 7. With a backup that has fewer, the archiver gets the same input, and the gap is true.
func TestKnownIssueRestoreOfRulesVersion2CausesAFalseGap(t *testing.T) {
	c := buildArchive(t, archiverRun{first: 1, next: 8}, archiverRun{incarnation: 1, author: 1, first: 8, next: 9})
	knownissue.Expect(t, len(c.listDefects(t)) > 0, "a complete archive reports the backup's records as missing")
}

// The second backup has the records 1 to 9, but its cursor has not passed the first backup's end, so the ledger reports
// that end. With a backup that has fewer records, the archiver gets the same input, and the gap is true.
func TestKnownIssueRecordsArchivedAfterTheirBackupCauseAFalseGap(t *testing.T) {
	const span = ir.IncarnationSpan
	c := buildArchive(t, archiverRun{first: 1, next: 3},
		archiverRun{incarnation: 1, author: 1, backupNext: 3, first: span + 3, next: span + 10},
		archiverRun{incarnation: 2, author: 2, backupNext: 3, first: 2*span + 10, next: 2*span + 11})
	knownissue.Expect(t, len(c.listDefects(t)) > 0, "a complete archive reports the backup's records as missing")
}

// Incarnation 0 has 3 records. A longer segment that has lost the records of lost blocks can have the same bytes.
func TestKnownIssueIncompleteFrameBeforeARestoreStaysADefect(t *testing.T) {
	const span = ir.IncarnationSpan
	c := buildArchive(t, archiverRun{first: 1, next: 4}, archiverRun{incarnation: 1, backupNext: 4, first: span + 1, next: span + 4})
	path := segment{getLedgerDirectory(string(c.archive.directory), c.ledger, 0), 1}.getPath(segmentSuffix)
	requireNoError(t, os.Truncate(path, int64(len(readFile(t, path))-1)))
	knownissue.Expect(t, len(c.listDefects(t)) > 0, "a complete archive reports an incomplete frame")
}
