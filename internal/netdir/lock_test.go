package netdir_test

import (
	"io/fs"
	"path/filepath"
	"testing"
)

// A file that root creates may be inaccessible to the user of the process, or of a later restart.
func TestRestartAnnouncementCreatesNoFile(t *testing.T) {
	directory, _ := createNetwork(t)
	countFiles := func() (count int) {
		if err := filepath.WalkDir(string(directory), func(_ string, _ fs.DirEntry, err error) error {
			count++
			return err
		}); err != nil {
			t.Fatal(err)
		}
		return count
	}
	lock, err := directory.LockRestarts(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	expectedCount := countFiles()
	announcement, err := directory.AnnounceRestart(t.Context(), "a-r1")
	if err != nil {
		t.Fatal(err)
	}
	if count := countFiles(); count != expectedCount {
		t.Errorf("the directory has %d files, expected %d", count, expectedCount)
	}
	if !directory.IsRestartPending("a-r1") || directory.IsRestartPending("a-r2") {
		t.Error("expected a pending restart of only a-r1")
	}
	if err := announcement.Close(); err != nil || directory.IsRestartPending("a-r1") {
		t.Errorf("Close (error %v) did not end the announcement", err)
	}
}
