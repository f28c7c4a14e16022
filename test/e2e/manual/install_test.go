package manual_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// installPortCount covers the demo preset.
const installPortCount = 200

// TestInstall installs the commit HEAD outside the checkout, so it does not see uncommitted changes.
func TestInstall(t *testing.T) {
	t.Parallel()
	if os.Getenv("HOPGATE_TEST_INSTALL") == "" {
		t.Skip("set HOPGATE_TEST_INSTALL=1 to build and install a release, which takes minutes and needs the Go module proxy")
	}
	repository, err := filepath.Abs(applicationRepository)
	if err != nil {
		t.Fatal(err)
	}
	// Each script leaves the binary in bin and the source in source.
	for name, script := range map[string]string{
		"release archive": `
			git clone --quiet "file://$REPOSITORY" first
			git clone --quiet first second
			first/scripts/release.sh
			(umask 077 && TZ=Asia/Tokyo second/scripts/release.sh --output dist)
			cmp first/dist/SHA256SUMS dist/SHA256SUMS
			mkdir bin source
			tar -xzf dist/hopgate-*-$(go env GOHOSTOS)-*.tar.gz --strip-components=1 -C bin
			tar -xzf dist/hopgate-*-source.tar.gz --strip-components=1 -C source
			cmp bin/docs/guide/tutorial.md source/docs/guide/tutorial.md
			cmp bin/README.md source/README.md
			go version -m bin/hopgate | grep CGO_ENABLED=0
			rm -rf first second`,
		"git URL": `
			git clone --quiet "file://$REPOSITORY" source
			GOBIN="$PWD/bin" go install -C source ./cmd/hopgate`,
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			runApplicationScript(t, directory, script, "REPOSITORY="+repository)
			output := runApplicationScript(t, t.TempDir(), "hopgate demo", "PATH="+filepath.Join(directory, "bin"))
			testnet.RequireSubstrings(t, output, "rollup", "executed", "removed their data")

			source, toolPath := filepath.Join(directory, "source"), "PATH="+linkInstallTools(t, "go", "mkdir")
			testnet.RequireSubstrings(t, runApplicationScript(t, filepath.Join(source, "examples", "booking"), "go vet && go test", toolPath), "PASS")
			followInstallTutorial(t, source, toolPath)
		})
	}
}

// linkInstallTools returns a directory with only the named programs, so that a PATH of it has no Node.js.
func linkInstallTools(t *testing.T, names ...string) string {
	directory := t.TempDir()
	for _, name := range names {
		path, err := exec.LookPath(name)
		if err == nil {
			err = os.Symlink(path, filepath.Join(directory, name))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

// followInstallTutorial runs the tutorial's commands on its code blocks. It adds only a free base port.
func followInstallTutorial(t *testing.T, source, toolPath string) {
	document, directory := readApplicationDocument(t, source, "guide/tutorial.md"), t.TempDir()
	environment := []string{toolPath, "HOPGATE_SOURCE=" + source, "HOPGATE_DIR=", "HOPGATE_CLIENT="}
	runApplicationScript(t, directory, document.scripts[0], environment...)
	module := filepath.Join(directory, "booking")
	for name, contents := range document.files {
		if err := os.WriteFile(filepath.Join(module, name), []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	portFlag := fmt.Sprintf(" init --base-port %d ", testnet.ReservePorts(t, installPortCount))
	t.Cleanup(func() {
		if network := netdir.Directory(filepath.Join(module, ".hopgate")); network.HasNetwork() {
			if _, err := deploy.Down(context.Background(), network, deploy.Selection{}); err != nil {
				t.Error(err)
			}
		}
	})
	output := runApplicationScript(t, module, strings.Replace(strings.Join(document.scripts[1:], ""), " init ", portFlag, 1), environment...)
	t.Log(output)
	testnet.RequireSubstrings(t, output, "ok  \texample.com/booking", "sent alpha/gamma/booking/1: executed\n", "seat 12A is taken")
}
