package archive

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

// The file size limit applies to the whole process, so this test must not be parallel.
func TestShortWriteIsNoDefectAndEndsTheWriter(t *testing.T) {
	a, history := newTestArchive(t), newHistory(0, nil, 2)
	a.runArchiver(0, history[:1], 1)
	w, err := openWriter(a.getDirectory(0), defaultSegmentSize, 1, t.Logf)
	requireNoError(t, err)
	defer w.Close()

	var original unix.Rlimit
	requireNoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &original))
	requireNoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: uint64(w.size + 1), Max: original.Max}))
	err = w.appendRecord(history.getRecord(2))
	requireNoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &original))

	for _, err := range []error{err, w.appendRecord(history.getRecord(2)), w.sync()} {
		if !errors.Is(err, unix.EFBIG) {
			t.Errorf("got the error %v, expected EFBIG", err)
		}
	}
	a.expectDefects()
	a.runArchiver(0, history, 1)
	a.expectDefects()
	if found, _, err := findRecord(a.getDirectory(0), history.getRecord(2).ranges[0].first); found == nil || found.index != 2 {
		t.Errorf("got the record %+v and the error %v, expected record 2", found, err)
	}
}
