package archive

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Incarnation 0 has 20 records, of which the backup has 5. Incarnation 1 adds 4, and incarnation 2 starts after them.
func TestLostRecordsOfAnEarlierIncarnationAreAGap(t *testing.T) {
	const span = ir.IncarnationSpan
	gaps := []Gap{{First: span + 1, Last: span + 5}, {First: 2*span + 1, Last: 2*span + 9}}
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
