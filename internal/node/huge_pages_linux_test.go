package node

import (
	"os"
	"path/filepath"
	"testing"
)

func TestHugePagesFollowTheKernelMode(t *testing.T) {
	modePath := filepath.Join(t.TempDir(), "enabled")
	for mode, expected := range map[string]bool{"[always] madvise never\n": true, "always [madvise] never\n": true, "always madvise [never]\n": false} {
		if err := os.WriteFile(modePath, []byte(mode), 0o600); err != nil {
			t.Fatal(err)
		}
		if actual := allowsHugePages(modePath); actual != expected {
			t.Errorf("allowsHugePages is %t for mode %q, expected %t", actual, mode, expected)
		}
	}
}
