package testnet

import (
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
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
		// Without DWARF, the link takes half the time. Stack traces and profiles do not need it.
		build := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-o", output, importPath)
		if text, err := build.CombinedOutput(); err != nil {
			t.Fatalf("go build %s: %v\n%s", importPath, err, text)
		}
		registerSources(t, importPath)
		binaries.paths[importPath] = output
	}
	return binaries.paths[importPath]
}

// registerSources makes the cached result of the test depend on the binary's source files, most of which the test
// does not import. go test records the directories that a test opens, with the size and the time of each file.
func registerSources(t testing.TB, importPath string) {
	t.Helper()
	const format = "{{if and .Module .Module.Main}}{{.Dir}}{{end}}"
	directories, err := exec.Command("go", "list", "-buildvcs=false", "-deps", "-f", format, importPath).Output()
	if err != nil {
		t.Fatalf("go list %s: %v", importPath, err)
	}
	for directory := range strings.Lines(string(directories)) {
		if _, err := os.ReadDir(strings.TrimSpace(directory)); err != nil {
			t.Fatal(err)
		}
	}
}
