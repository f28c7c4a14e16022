package archive

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func TestWriterContinuesASegmentWithADamagedFirstLine(t *testing.T) {
	for name, test := range map[string]struct {
		damage                             func(encoded []byte) []byte
		firstRetained, expectedResumeIndex uint64
	}{
		"one bit":             {func(encoded []byte) []byte { encoded[0] ^= 1; return encoded }, 4, 4},
		"the line feed":       {func(encoded []byte) []byte { encoded[len(segmentHeader)-1] ^= 1; return encoded }, 4, 4},
		"and the first frame": {func(encoded []byte) []byte { clear(encoded[:len(segmentHeader)+4]); return encoded }, 1, 1},
		"an empty file":       {func([]byte) []byte { return nil }, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			path := segment{directory, 1}.getPath(segmentSuffix)
			appendUpTo(t, directory, defaultSegmentSize, 1, 3)
			requireNoError(t, os.WriteFile(path, test.damage(readFile(t, path)), fileMode))
			if index := appendUpTo(t, directory, defaultSegmentSize, test.firstRetained, 5); index != test.expectedResumeIndex {
				t.Errorf("the writer resumed at record %d, expected %d", index, test.expectedResumeIndex)
			}
			expectRecords(t, directory, 1, 5)
		})
	}
}

func TestWriterIndexesAnEarlierSegmentWithADamagedFirstLine(t *testing.T) {
	directory := t.TempDir()
	appendUpTo(t, directory, 1, 1, 2)
	replaceInFile(t, segment{directory, 1}.getPath(segmentSuffix), "hopgate", "Xopgate")
	requireNoError(t, os.Remove(segment{directory, 1}.getPath(indexSuffix)))
	appendUpTo(t, directory, 1, 3, 4)
	expectRecords(t, directory, 1, 4)
}

func TestWriterRefusesASegmentOfALaterFormatAndLeavesItUnchanged(t *testing.T) {
	for _, header := range []string{"hopgate-history-2\n", "hopgate-history-10\n"} {
		directory := t.TempDir()
		path := segment{directory, 1}.getPath(segmentSuffix)
		appendUpTo(t, directory, defaultSegmentSize, 1, 3)
		replaceInFile(t, path, segmentHeader, header)
		expected := readFile(t, path)
		if _, err := openWriter(directory, defaultSegmentSize, 1, t.Errorf); ir.GetCode(err) != ir.CodeMalformed {
			t.Errorf("header %q: got the error %v, expected %s", header, err, ir.CodeMalformed)
		}
		if !bytes.Equal(readFile(t, path), expected) {
			t.Errorf("header %q: the writer changed the segment", header)
		}
	}
}

func TestSegmentShorterThanItsFirstLineIsDamagedUntilABackupRepairsIt(t *testing.T) {
	for _, size := range []int{0, len(segmentHeader) - 1} {
		a, history := newTestArchive(t), newHistory(0, nil, 5)
		a.runArchiver(0, history[:3], 1)
		path := segment{a.getDirectory(0), 1}.getPath(segmentSuffix)
		backup := readFile(t, path)
		requireNoError(t, os.Truncate(path, int64(size)))
		for range 2 { // The second start rebuilds the indexes of earlier segments.
			a.runArchiver(0, history, 4)
			if defects := a.listDefects(); !strings.Contains(fmt.Sprint(defects), path+" is incomplete or damaged") {
				t.Errorf("size %d: got the defects %q, expected damage in %s", size, defects, path)
			}
		}
		requireNoError(t, os.WriteFile(path, backup, fileMode))
		a.expectDefects()
	}
}
