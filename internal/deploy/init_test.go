package deploy_test

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/topology"
)

func initOneLedger(directory netdir.Directory) error {
	_, err := deploy.Init(directory, &topology.Topology{Ledgers: []topology.Ledger{{Name: "a", Replicas: 4}}}, topology.Options{})
	return err
}

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// readFiles returns the contents of the files below directory, by relative path.
func readFiles(t *testing.T, directory netdir.Directory) map[string]string {
	t.Helper()
	files, root := map[string]string{}, os.DirFS(string(directory))
	checkError(t, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := fs.ReadFile(root, path)
		files[path] = string(contents)
		return err
	}))
	return files
}

func isSecret(contents string) bool {
	return strings.Contains(contents, "PRIVATE KEY") || strings.Contains(contents, "ed25519-seed")
}

func TestInitKeepsSecretsPrivateAndNeverOverwrites(t *testing.T) {
	directory := netdir.Directory(t.TempDir())
	checkError(t, os.WriteFile(filepath.Join(string(directory), "notes.txt"), []byte("mine"), 0o600))
	checkError(t, initOneLedger(directory))
	files, secretCount := readFiles(t, directory), 0
	for path, contents := range files {
		if !isSecret(contents) {
			continue
		}
		secretCount++
		if info, err := os.Stat(filepath.Join(string(directory), path)); err != nil || info.Mode() != 0o600 || strings.HasPrefix(path, "data/") || path == "manifest.json" {
			t.Errorf("%s holds a secret and has the mode %v (error %v)", path, info.Mode(), err)
		}
	}
	// Two each for the operator, the client and four replicas; one each for two relayers and the tool.
	if secretCount != 15 || files["notes.txt"] != "mine" {
		t.Errorf("%d secret files, expected 15; notes.txt holds %q", secretCount, files["notes.txt"])
	}
	if err := initOneLedger(directory); err == nil || !strings.Contains(err.Error(), "already has a network") {
		t.Errorf("a second init gives %v", err)
	}
	checkError(t, os.Remove(directory.GetManifestPath()))
	delete(files, "manifest.json")
	if err := initOneLedger(directory); err == nil || !strings.Contains(err.Error(), "but no manifest") {
		t.Errorf("an init over a network without its manifest gives %v", err)
	}
	if !maps.Equal(files, readFiles(t, directory)) {
		t.Error("a refused init changed the directory")
	}
}

func TestRenewCertificates(t *testing.T) {
	directory := netdir.Directory(t.TempDir())
	checkError(t, initOneLedger(directory))
	renewed, err := directory.LoadProcessCredentials("a-r1")
	checkError(t, err)
	other, err := directory.LoadClient("")
	checkError(t, err)
	if count, err := deploy.RenewCertificates(directory, []string{"a-r1"}, time.Hour); err != nil || count != 1 {
		t.Fatalf("renewed %d certificates (error %v), expected 1", count, err)
	}
	if time.Until(renewed.GetExpiry()) > time.Hour || time.Until(other.Credentials.GetExpiry()) < 24*time.Hour {
		t.Errorf("the certificates expire at %s and %s", renewed.GetExpiry(), other.Credentials.GetExpiry())
	}
	if _, err := deploy.RenewCertificates(directory, []string{"nobody"}, time.Hour); err == nil {
		t.Error("an unknown name is accepted")
	}
}
