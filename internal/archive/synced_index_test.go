package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// newInterruptedArchive returns an archive with 3 synced records, and a segment that ends within the frame of record 4.
func newInterruptedArchive(t *testing.T) (a *testArchive, history testHistory) {
	a, history = newTestArchive(t), newHistory(0, nil, 4)
	a.runArchiver(0, history[:3], 1)
	path := segment{a.getDirectory(0), 1}.getPath(segmentSuffix)
	frame := appendFrame(nil, history.getRecord(4).encode())
	requireNoError(t, os.WriteFile(path, append(readFile(t, path), frame[:len(frame)-1]...), fileMode))
	return a, history
}

func TestInterruptedWriteBeforeARestoreIsNoDefect(t *testing.T) {
	a, history := newInterruptedArchive(t)
	a.runArchiver(1, history[:3], 1)
	a.expectDefects()
}

func TestInterruptedWriteOfAPrunedRecordIsOnlyAGap(t *testing.T) {
	a, history := newInterruptedArchive(t)
	a.runArchiver(0, history, 5)
	a.expectDefects("records 4 to 4 are missing")
}

func TestIncompleteFrameIsDamageWithoutASyncedIndex(t *testing.T) {
	a, _ := newInterruptedArchive(t)
	requireNoError(t, os.Remove(filepath.Join(a.getDirectory(0), syncedFileName)))
	if defects := a.listDefects(); !strings.Contains(fmt.Sprint(defects), "is incomplete or damaged") {
		t.Errorf("got the defects %q, expected damage", defects)
	}
}

// The restored ledger lacks record 3, so no later record shows its loss.
func TestSegmentThatLacksASyncedRecordIsADefect(t *testing.T) {
	a, history := newTestArchive(t), newHistory(0, nil, 3)
	a.runArchiver(0, history, 1)
	a.runArchiver(1, history[:2], 1)
	path := segment{a.getDirectory(0), 1}.getPath(segmentSuffix)
	size, frameSize := len(readFile(t, path)), frameHeaderSize+len(history.getRecord(3).encode())
	for _, removedSize := range []int{1, frameSize} {
		requireNoError(t, os.Truncate(path, int64(size-removedSize)))
		if defects := a.listDefects(); !slices.Contains(defects, "records 3 to 3 are missing") {
			t.Errorf("without %d bytes, got the defects %q, expected that record 3 is missing", removedSize, defects)
		}
	}
}

func TestInterruptedRepairKeepsTheSyncedIndex(t *testing.T) {
	a, history := newTestArchive(t), newHistory(0, nil, 3)
	a.runArchiver(0, history, 1)
	requireNoError(t, os.Truncate(segment{a.getDirectory(0), 1}.getPath(segmentSuffix), int64(len(segmentHeader)+1)))
	a.runArchiver(0, history[:1], 1)
	a.expectDefects("records 2 to 3 are missing")
	a.runArchiver(0, history, 1)
	a.expectDefects()
}

func TestLostLastSegmentIsADefect(t *testing.T) {
	directory := t.TempDir()
	appendUpTo(t, directory, defaultSegmentSize, 1, 5)
	appendUpTo(t, directory, 1, 1, 6)
	requireNoError(t, os.Remove(segment{directory, 6}.getPath(segmentSuffix)))
	if found, defects, err := findRecord(directory, newID(1, 6)); found != nil || len(defects) == 0 || err != nil {
		t.Errorf("got %v, the defects %q and the error %v, expected only a defect", found, defects, err)
	}
}
