package archive

import (
	"bytes"
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

// The file size limit applies to the whole process, so this test must not be parallel.
func TestShortWriteLeavesNoIncompleteFrame(t *testing.T) {
	w, err := openWriter(t.TempDir(), defaultSegmentSize, 1, t.Logf)
	requireNoError(t, err)
	defer w.Close()
	requireNoError(t, w.appendRecord(newRecord(1)))
	expected := readFile(t, w.file.Name())

	var original unix.Rlimit
	requireNoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &original))
	requireNoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: uint64(len(expected) + 1), Max: original.Max}))
	err = w.appendRecord(newRecord(2))
	requireNoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &original))

	if actual := readFile(t, w.file.Name()); !errors.Is(err, unix.EFBIG) || !bytes.Equal(actual, expected) {
		t.Errorf("got the error %v and %d bytes, expected EFBIG and %d", err, len(actual), len(expected))
	}
}
