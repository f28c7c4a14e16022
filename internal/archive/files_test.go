package archive

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func newID(source ir.LedgerID, sequence uint64) ir.MessageID {
	return ir.MessageID{Stream: ir.Stream{Source: source, Destination: 99, Application: "inbox"}, Sequence: sequence}
}

// newRecord holds sequence index of source 1, and sequence 1000 - index of source 2.
func newRecord(index uint64) *record {
	ranges := []idRange{{newID(1, index), index}, {newID(2, 1000-index), 1000 - index}}
	return &record{contents: contents{index, ranges}, revisionCount: 3, history: fmt.Appendf(nil, "history %d", index)}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// appendUpTo continues directory up to lastIndex, and returns the index at which it resumed.
func appendUpTo(t *testing.T, directory string, segmentSize int64, firstRetained, lastIndex uint64) uint64 {
	t.Helper()
	w, err := openWriter(directory, segmentSize, firstRetained, func(string, ...any) {})
	requireNoError(t, err)
	resumedAt := w.nextIndex
	if resumedAt < firstRetained {
		requireNoError(t, w.skipTo(firstRetained))
	}
	for w.nextIndex <= lastIndex {
		requireNoError(t, w.appendRecord(newRecord(w.nextIndex)))
	}
	requireNoError(t, w.sync())
	requireNoError(t, w.Close())
	return resumedAt
}

// findRecord returns the record that holds id, or else the defects of directory alone.
func findRecord(directory string, id ir.MessageID) (*record, []string, error) {
	search, err := searchDirectory(directory, id)
	for _, gap := range search.absent {
		search.damage = append(search.damage, gap.String())
	}
	return search.found, search.damage, err
}

func expectRecords(t *testing.T, directory string, firstIndex, lastIndex uint64) {
	t.Helper()
	for index := firstIndex; index <= lastIndex; index++ {
		for _, id := range []ir.MessageID{newID(1, index), newID(2, 1000-index)} {
			found, _, err := findRecord(directory, id)
			if err != nil || found == nil || !bytes.Equal(found.encode(), newRecord(index).encode()) {
				t.Fatalf("message %v: got %+v, %v; expected record %d", id, found, err, index)
			}
		}
	}
}

func expectDefect(t *testing.T, directory string, id ir.MessageID, text string) {
	t.Helper()
	found, defects, err := findRecord(directory, id)
	if found != nil || !strings.Contains(fmt.Sprint(defects, err), text) {
		t.Errorf("message %v: got %v, %q, %v; expected %q", id, found, defects, err, text)
	}
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	encoded, err := os.ReadFile(path)
	requireNoError(t, err)
	return encoded
}

func replaceInFile(t *testing.T, path, old, replacement string) {
	t.Helper()
	requireNoError(t, os.WriteFile(path, bytes.Replace(readFile(t, path), []byte(old), []byte(replacement), 1), fileMode))
}

func TestResumeAfterDamageAtEveryOffset(t *testing.T) {
	directory := t.TempDir()
	path := segment{directory, 1}.getPath(segmentSuffix)
	appendUpTo(t, directory, defaultSegmentSize, 1, 3)
	expected := readFile(t, path)
	for offset := len(segmentHeader); offset < len(expected); offset++ {
		flipped := slices.Clone(expected)
		flipped[offset] ^= 0x10
		zeroed := append(slices.Clone(expected[:offset]), make([]byte, 100)...)
		for _, damaged := range [][]byte{expected[:offset], flipped, zeroed} {
			requireNoError(t, os.WriteFile(path, damaged, fileMode))
			if appendUpTo(t, directory, defaultSegmentSize, 1, 3); !bytes.Equal(readFile(t, path), expected) {
				t.Fatalf("offset %d: the segment differs after resuming from %x", offset, damaged)
			}
		}
	}
}

func TestLookupAcrossSegmentsAndGaps(t *testing.T) {
	directory := t.TempDir()
	appendUpTo(t, directory, 300, 5, 20)
	if resumedAt := appendUpTo(t, directory, 300, 31, 50); resumedAt != 21 {
		t.Errorf("resumed at %d, expected 21", resumedAt)
	}
	expectRecords(t, directory, 5, 20)
	expectRecords(t, directory, 31, 50)
	expectDefect(t, directory, newID(1, 25), "records 1 to 4 are missing records 21 to 30 are missing")

	t.Run("missing or damaged index", func(t *testing.T) {
		path := segment{directory, 5}.getPath(indexSuffix)
		expected := readFile(t, path)
		replaceInFile(t, path, "inbox", "inbax")
		expectRecords(t, directory, 5, 20)
		requireNoError(t, os.Remove(path))
		expectRecords(t, directory, 5, 20)
		if appendUpTo(t, directory, 300, 31, 50); !bytes.Equal(readFile(t, path), expected) {
			t.Error("the rebuilt index differs")
		}
	})
	t.Run("damaged record", func(t *testing.T) {
		replaceInFile(t, segment{directory, 5}.getPath(segmentSuffix), "history 6", "history 0")
		expectDefect(t, directory, newID(1, 6), "restore the file from a backup")
	})
	t.Run("other segments are not read", func(t *testing.T) {
		requireNoError(t, os.Truncate(segment{directory, 5}.getPath(segmentSuffix), 0))
		expectRecords(t, directory, 31, 50)
	})
}

func TestStaleIndexOfLastSegmentIsIgnored(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, segment{directory, 1}.writeIndex(nil))
	appendUpTo(t, directory, defaultSegmentSize, 1, 3)
	expectRecords(t, directory, 1, 3)
}

func TestDamageIsKeptOnceTheLedgerHasPruned(t *testing.T) {
	directory := t.TempDir()
	path := segment{directory, 1}.getPath(segmentSuffix)
	appendUpTo(t, directory, defaultSegmentSize, 1, 5)
	replaceInFile(t, path, "history 2", "history 0")
	damaged := readFile(t, path)
	if resumedAt := appendUpTo(t, directory, defaultSegmentSize, 4, 8); resumedAt != 6 || !bytes.Equal(readFile(t, path), damaged) {
		t.Errorf("resumed at %d, expected 6 and an unchanged segment", resumedAt)
	}
	expectRecords(t, directory, 3, 8)
	expectDefect(t, directory, newID(1, 2), "lacks 1 damaged records")
}

func TestUnknownVersionIsRefused(t *testing.T) {
	directory := t.TempDir()
	appendUpTo(t, directory, defaultSegmentSize, 1, 1)
	replaceInFile(t, segment{directory, 1}.getPath(segmentSuffix), "history-1", "history-2")
	if _, err := openWriter(directory, defaultSegmentSize, 1, t.Logf); ir.GetCode(err) != ir.CodeMalformed {
		t.Errorf("got %v, expected %s", err, ir.CodeMalformed)
	}
}

func TestMergeRanges(t *testing.T) {
	ranges := []idRange{{newID(2, 5), 5}, {newID(1, 4), 4}, {newID(1, 2), 2}, {newID(1, 1), 1}}
	if merged := mergeRanges(ranges, 1); !slices.Equal(merged, []idRange{{newID(1, 1), 2}, {newID(1, 4), 4}, {newID(2, 5), 5}}) {
		t.Errorf("exact ranges are %v", merged)
	}
	if merged := mergeRanges(ranges, math.MaxUint64); !slices.Equal(merged, []idRange{{newID(1, 1), 4}, {newID(2, 5), 5}}) {
		t.Errorf("enclosing ranges are %v", merged)
	}
}

// BenchmarkLookup finds a message behind the indexes of 3,000 segments (190 GiB) with 59 streams.
func BenchmarkLookup(b *testing.B) {
	const segmentCount, messagesPerStream = 3000, 1700
	directory := b.TempDir()
	w, err := openWriter(directory, 1, 1, b.Logf)
	requireNoError(b, err)
	defer w.Close()
	for index := uint64(1); index <= segmentCount; index++ {
		next := &record{contents: contents{index: index}}
		for source := range ir.LedgerID(59) {
			next.ranges = append(next.ranges, idRange{newID(source+1, index*messagesPerStream), (index+1)*messagesPerStream - 1})
		}
		requireNoError(b, w.appendRecord(next))
	}
	for b.Loop() {
		if found, _, err := findRecord(directory, newID(59, segmentCount*messagesPerStream)); found == nil {
			b.Fatal("not found:", err)
		}
	}
}

func TestBackupRepairsASealedSegment(t *testing.T) {
	for _, damagedIndex := range []uint64{1, 3, 5} {
		directory := t.TempDir()
		path := segment{directory, 1}.getPath(segmentSuffix)
		appendUpTo(t, directory, defaultSegmentSize, 1, 5)
		backup := readFile(t, path)
		replaceInFile(t, path, fmt.Sprint("history ", damagedIndex), "history 0")
		appendUpTo(t, directory, defaultSegmentSize, 6, 7)
		appendUpTo(t, directory, defaultSegmentSize, 6, 8) // This start rebuilds missing indexes.
		expectDefect(t, directory, newID(1, damagedIndex), "damaged")
		requireNoError(t, os.WriteFile(path, backup, fileMode))
		expectRecords(t, directory, 1, 8)
		appendUpTo(t, directory, defaultSegmentSize, 6, 8)
		if _, entries, err := (segment{directory, 1}).readIndex(newID(1, 1)); len(entries) != 5 {
			t.Errorf("the repaired segment's index has %d entries (%v), expected 5", len(entries), err)
		}
	}
}

func TestIndexWithoutSomeRecordsIsIgnored(t *testing.T) {
	for _, omitted := range []int{2, 4} {
		directory := t.TempDir()
		appendUpTo(t, directory, defaultSegmentSize, 1, 5)
		appendUpTo(t, directory, 1, 1, 6)
		scan, err := segment{directory, 1}.scanRecords()
		requireNoError(t, err)
		requireNoError(t, segment{directory, 1}.writeIndex(slices.Delete(scan.entries, omitted, omitted+1)))
		expectRecords(t, directory, 1, 6)
	}
}

func TestInterruptedRepairKeepsIntactRecords(t *testing.T) {
	directory := t.TempDir()
	path := segment{directory, 1}.getPath(segmentSuffix)
	appendUpTo(t, directory, defaultSegmentSize, 1, 8)
	// Each repair ends early, and the ledger then prunes the rest.
	for _, lastIndex := range []uint64{5, 2} {
		replaceInFile(t, path, "history 1", "history 0")
		appendUpTo(t, directory, defaultSegmentSize, 1, lastIndex)
		expectRecords(t, directory, 1, 8)
	}
	appendUpTo(t, directory, defaultSegmentSize, 9, 10)
	expectRecords(t, directory, 1, 10)
}

func TestUnreadableSegmentDoesNotHideLaterOnes(t *testing.T) {
	directory := t.TempDir()
	appendUpTo(t, directory, defaultSegmentSize, 1, 3)
	appendUpTo(t, directory, defaultSegmentSize, 6, 8)
	replaceInFile(t, segment{directory, 1}.getPath(segmentSuffix), "hopgate", "Xopgate")
	expectRecords(t, directory, 6, 8)
	expectRecords(t, directory, 1, 3)
	requireNoError(t, os.Remove(segment{directory, 1}.getPath(indexSuffix)))
	expectRecords(t, directory, 6, 8)
	expectDefect(t, directory, newID(1, 2), "Xopgate")
}

func TestRecordsAfterADamagedFrameHeaderAreSalvaged(t *testing.T) {
	for _, firstRetained := range []uint64{1, 4} { // The writer moves the damaged part into a tail, or leaves it.
		directory := t.TempDir()
		path := segment{directory, 1}.getPath(segmentSuffix)
		appendUpTo(t, directory, defaultSegmentSize, 1, 3)
		damaged := readFile(t, path)
		damaged[len(segmentHeader)] ^= 1
		requireNoError(t, os.WriteFile(path, damaged, fileMode))
		appendUpTo(t, directory, defaultSegmentSize, firstRetained, 0)
		found := salvageRecords(directory, newID(1, 3))
		if len(found) != 1 || !bytes.Equal(found[0].encode(), newRecord(3).encode()) {
			t.Errorf("firstRetained %d: got %+v, expected record 3", firstRetained, found)
		}
	}
}

func TestOffsetOfARestoreIsNoDefect(t *testing.T) {
	directory := t.TempDir()
	appendUpTo(t, directory, defaultSegmentSize, ir.IncarnationSpan+1, ir.IncarnationSpan+3)
	if found, defects, err := findRecord(directory, newID(1, 9)); found != nil || len(defects) > 0 || err != nil {
		t.Errorf("the lookup of an absent message returned %v, %q, %v; expected no defect", found, defects, err)
	}
}

func TestUnreadableSegmentDoesNotHideALaterIncarnation(t *testing.T) {
	reader, ledger := Reader{directory: t.TempDir()}, &registry.Ledger{ID: 99, Name: "b", Incarnation: 1}
	for incarnation := range ledger.Incarnation + 1 {
		directory := getLedgerDirectory(reader.directory, ledger, incarnation)
		requireNoError(t, os.MkdirAll(directory, 0o700))
		appendUpTo(t, directory, 1, 1, 1+4*uint64(incarnation))
	}
	path := segment{getLedgerDirectory(reader.directory, ledger, 0), 1}.getPath(segmentSuffix)
	requireNoError(t, os.WriteFile(path, []byte("X"), fileMode))
	if found, _, err := reader.findFirstRecord(ledger, newID(1, 3)); found == nil || err != nil {
		t.Errorf("got %+v, %v; expected record 3", found, err)
	}
	if _, _, err := reader.findFirstRecord(ledger, newID(1, 9)); ir.GetCode(err) != ir.CodeMalformed {
		t.Errorf("an absent message has the error %v, expected the damage", err)
	}
}

func TestIncarnationWithoutItsRevisionIsADefect(t *testing.T) {
	reader, ledger := Reader{directory: t.TempDir(), Registry: &registry.Registry{}}, &registry.Ledger{ID: 99, Name: "b"}
	directory := getLedgerDirectory(reader.directory, ledger, 1)
	requireNoError(t, os.MkdirAll(directory, 0o700))
	appendUpTo(t, directory, defaultSegmentSize, 1, 1)
	_, defects, err := reader.findFirstRecord(ledger, newID(1, 1))
	if err != nil || !strings.Contains(fmt.Sprint(defects), "revision 1, which is missing") {
		t.Errorf("got %q, %v; expected the missing revision", defects, err)
	}
}
