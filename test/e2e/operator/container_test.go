//go:build long

package operator_test

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// container is one process with its own volume.
type container struct {
	name, probeAddress string
	bundle, volume     netdir.Directory
	command            *exec.Cmd
	stdout             strings.Builder
}

func (c *container) start(t *testing.T, network *testnet.Network) {
	t.Helper()
	command := network.NewCommand(t.Context(), "run", c.name, "--dir", string(c.bundle), "--data-dir", string(c.volume),
		"--log-stdout", "--probe-address", c.probeAddress, "--supervised")
	c.command, command.Stdout, command.Stderr = command, &c.stdout, t.Output()
	network.RequireNoError(command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The context has killed it, or stop has waited already.
}

func (c *container) stop(network *testnet.Network) {
	network.RequireNoError(c.command.Process.Signal(syscall.SIGTERM))
	network.RequireNoError(c.command.Wait())
}

func (c *container) waitForProbe(t *testing.T, path string, expectedStatus int, expectedText string) {
	t.Helper()
	testnet.WaitUntil(t, fmt.Sprintf("%s of %s has status %d and %q", path, c.name, expectedStatus, expectedText), func() bool {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+c.probeAddress+path, nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return response.StatusCode == expectedStatus && strings.Contains(string(body), expectedText)
	})
}

// readRegularFiles returns the contents of the files below directory by path. It follows no symbolic link.
func readRegularFiles(t *testing.T, directory netdir.Directory) map[string]string {
	t.Helper()
	files := map[string]string{}
	if err := filepath.WalkDir(string(directory), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		contents, err := os.ReadFile(path)
		files[path] = string(contents)
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return files
}

func TestProcessesRunAsInContainers(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: pairTopology})
	bundle, processes := writeLocalBundle(t, network), network.LoadRegistry().Records().Processes
	bundleFiles, basePort := readRegularFiles(t, bundle), testnet.ReservePorts(t, len(processes))
	var containers []*container
	for index, process := range processes {
		added := &container{
			name: process.Name, bundle: bundle, volume: netdir.Directory(t.TempDir()),
			probeAddress: fmt.Sprint("127.0.0.1:", basePort+index),
		}
		containers = append(containers, added)
		added.start(t, network)
	}
	containers[0].waitForProbe(t, "/readyz", http.StatusServiceUnavailable, "`hopgate ledger first-start`")
	containers[0].waitForProbe(t, "/livez", http.StatusOK, "ok")
	network.MustRun("ledger", "first-start")
	sendMessage(network)
	network.MustRun("client", "add", "shop")
	for _, running := range containers {
		running.waitForProbe(t, "/readyz", http.StatusOK, "ok")
		testnet.WaitUntil(t, "the volume has the revision", func() bool {
			saved, err := running.volume.LoadRegistry()
			return err == nil && saved.GetClient("shop") != nil
		})
	}
	for _, running := range containers {
		running.stop(network)
		if log := running.stdout.String(); !strings.Contains(log, `"msg":"`+netdir.LogProcessStopped) {
			t.Errorf("the standard output of %s is %q, expected its log", running.name, log)
		}
		for path, contents := range readRegularFiles(t, running.volume) {
			if strings.Contains(contents, "PRIVATE KEY") || path == running.volume.GetLogPath(running.name) {
				t.Errorf("the volume has %s, expected neither a key nor a log", path)
			}
		}
	}
	for _, stopped := range containers {
		stopped.start(t, network)
	}
	if id := sendMessage(network); id != "a/b/inbox/2" {
		t.Errorf("the message after the restart is %s, expected a/b/inbox/2", id)
	}
	if !maps.Equal(bundleFiles, readRegularFiles(t, bundle)) {
		t.Error("the bundle has changed, expected it to be only read")
	}
}

func TestDataDirectoryTakesOnlyABundleAndReplacesNoKeys(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: singleLedgerTopology})
	bundle := writeLocalBundle(t, network)
	files := readRegularFiles(t, bundle)
	requireFailure(t, network.Run("run", "a-r1", "--data-dir", t.TempDir()), "expected a bundle")
	requireFailure(t, network.Run("run", "a-r1", "--dir", string(bundle), "--data-dir", string(bundle)), "without a manifest and keys")
	requireFailure(t, network.Run("run", "a-r1", "--dir", string(bundle), "--data-dir", t.TempDir(), "--probe-address", "8080"),
		"open the probe address")
	if !maps.Equal(files, readRegularFiles(t, bundle)) {
		t.Error("the bundle has changed, expected it to be only read")
	}
}

func TestVolumeGetsTheNewerRevisionsOfItsBundle(t *testing.T) {
	t.Parallel()
	network, volume := testnet.Start(t, testnet.Options{Topology: singleLedgerTopology}), netdir.Directory(t.TempDir())
	oldBundle := writeLocalBundle(t, network)
	network.MustRun("client", "add", "shop")
	for index, bundle := range []netdir.Directory{oldBundle, writeLocalBundle(t, network), oldBundle} {
		network.RequireNoError(volume.LinkBundle(bundle, "a-r1"))
		saved, err := volume.LoadRegistry()
		network.RequireNoError(err)
		if expected := uint64(min(index, 1)); saved.Revision() != expected {
			t.Errorf("after bundle %d the volume has revision %d, expected %d", index, saved.Revision(), expected)
		}
	}
}
