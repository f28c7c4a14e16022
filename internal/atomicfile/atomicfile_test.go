package atomicfile

import (
	"os"
	"path/filepath"
	"testing"
)

func TestWriteCreatesParentsAndReplacesTheFile(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "a", "b")
	path := filepath.Join(directory, "file")
	for _, expected := range []string{"first", "second"} {
		if err := Write(path, []byte(expected), 0o600); err != nil {
			t.Fatal(err)
		}
		if contents, err := os.ReadFile(path); err != nil || string(contents) != expected {
			t.Fatalf("the file has %q (error %v), expected %q", contents, err, expected)
		}
	}
	if err := Write(directory, nil, 0o600); err == nil {
		t.Error("Write replaced a directory")
	}
	if entries, err := os.ReadDir(filepath.Dir(directory)); err != nil || len(entries) != 1 {
		t.Errorf("got the entries %v (error %v), expected no temporary file", entries, err)
	}
}
