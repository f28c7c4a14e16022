package testnet

import (
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"sync"
	"testing"
)

const defaultPackage = "github.com/fallowmere/hopgate/cmd/hopgate"

// binaries is the state of this test process's builds.
var binaries struct {
	sync.Mutex
	directory string
	paths     map[string]string
}

// Main runs a package's tests and then deletes the binaries that they built. A package that uses
// testnet has: func TestMain(m *testing.M) { testnet.Main(m) }.
func Main(m *testing.M) {
	m.Run()
	os.RemoveAll(binaries.directory)
}

// BuildBinary builds the main package at importPath, once per test process, and returns the
// binary's path. An empty importPath is cmd/hopgate.
func BuildBinary(t testing.TB, importPath string) string {
	t.Helper()
	if importPath == "" {
		importPath = defaultPackage
	}
	binaries.Lock()
	defer binaries.Unlock()
	if binaries.paths == nil {
		directory, err := os.MkdirTemp("", "hopgate-test-binaries-")
		if err != nil {
			t.Fatal(err)
		}
		binaries.directory = directory
		binaries.paths = map[string]string{}
	}
	if binaries.paths[importPath] == "" {
		output := filepath.Join(binaries.directory, fmt.Sprint(len(binaries.paths)), path.Base(importPath))
		if text, err := exec.Command("go", "build", "-buildvcs=false", "-o", output, importPath).CombinedOutput(); err != nil {
			t.Fatalf("go build %s: %v\n%s", importPath, err, text)
		}
		binaries.paths[importPath] = output
	}
	return binaries.paths[importPath]
}
