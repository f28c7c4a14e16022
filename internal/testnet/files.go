package testnet

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
)

func (n *Network) readFiles(directory string) map[string]string {
	n.t.Helper()
	files := map[string]string{}
	n.RequireNoError(fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := os.ReadFile(filepath.Join(directory, path))
		files[path] = string(contents)
		return err
	}))
	return files
}

// RequireDataRefused gives the stopped replica a copy of the data directory source. It fails the test unless
// the replica's start fails with expectedText and changes no file. It then restores the replica's directory.
func (n *Network) RequireDataRefused(replica, source, expectedText string) {
	n.t.Helper()
	path := n.Directory.GetDataDirectory(replica)
	n.RequireNoError(os.Rename(path, path+".own"))
	n.RequireNoError(os.CopyFS(path, os.DirFS(source)))
	result := n.Run("up", replica, "--timeout", "20s")
	if result.ExitCode != 1 || !strings.Contains(result.Stderr, expectedText) {
		n.t.Fatalf("%s on a copy of %s gave %+v, expected exit code 1 and %q", replica, source, result, expectedText)
	}
	if !maps.Equal(n.readFiles(path), n.readFiles(source)) {
		n.t.Fatalf("%s changed its copy of %s", replica, source)
	}
	n.RequireNoError(os.RemoveAll(path))
	n.RequireNoError(os.Rename(path+".own", path))
}
