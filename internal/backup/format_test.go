package backup_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/backup"
)

// fixturePath is a backup of format version 1. It never changes, because every later release must open it.
const fixturePath = "testdata/version-1.backup"

func ignoreProgress(int64) {}

func TestVersion1Opens(t *testing.T) {
	file, err := backup.Verify(t.Context(), fixturePath, ignoreProgress)
	if err != nil || file.Ledger != "b" || file.Height != 3 || file.Size != 4164 {
		t.Fatalf("the result is %+v and %v, expected block 3 of b in 4164 bytes", file, err)
	}
}

func TestTruncatedAndChangedFilesAreRefused(t *testing.T) {
	original, err := os.ReadFile(fixturePath)
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	requireRefusal := func(contents []byte, expectedText string) {
		t.Helper()
		path := filepath.Join(directory, "changed")
		if err := os.WriteFile(path, contents, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := backup.Verify(t.Context(), path, ignoreProgress); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Fatalf("the error for %d bytes is %v, expected %q", len(contents), err, expectedText)
		}
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	for offset := range original {
		if isInStream := offset > 512 && offset < len(original)-64; isInStream && offset%61 != 0 {
			continue
		}
		requireRefusal(original[:offset], "truncated")
		changed := slices.Clone(original)
		changed[offset] ^= 1
		requireRefusal(changed, "is no usable backup")
	}
	requireRefusal(append(slices.Clone(original), 0), "trailing bytes")
	requireRefusal([]byte("ledgers: []\n"), "not the output of `hopgate backup`")
	requireRefusal(bytes.Replace(original, []byte("\n\x00\x01"), []byte("\n\x00\x02"), 1), "format version 2")
}
