//go:build long

package registry_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/internal/testnet/audited"
	"github.com/fallowmere/hopgate/ir"
)

// copyOperationFiles links the files below source that destination lacks into it.
func copyOperationFiles(source, destination string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return errors.Join(err, os.MkdirAll(filepath.Join(destination, path), 0o700))
		}
		if err := os.Link(filepath.Join(source, path), filepath.Join(destination, path)); !errors.Is(err, fs.ErrExist) {
			return err
		}
		return nil
	})
}

// Each host is a directory of its own with only its bundle, so it has a key only once the test copies it there.
func TestOperationOnSeveralHosts(t *testing.T) {
	t.Parallel()
	hosts, hostsFile := []string{"host-0", "host-1", "host-2", "host-3"}, "hosts:\n"
	for _, host := range hosts {
		hostsFile += fmt.Sprintf("  - {name: %s, address: 127.0.0.1}\n", host)
	}
	network := testnet.Init(t, testnet.Options{Topology: testnet.PairTopology, InitFlags: []string{"--hosts", testnet.WriteFile(t, "hosts.yaml", hostsFile)}})
	machines := t.TempDir()
	startHost := func(host string) {
		directory := filepath.Join(machines, host)
		network.MustRun("bundle", "--host", host, "--output", directory)
		t.Cleanup(func() { network.MustRun("down", "--dir", directory) })
		network.MustRun("up", "--dir", directory)
	}
	for _, host := range hosts {
		startHost(host)
	}
	network.MustRun("ledger", "first-start")
	n := audited.Follow(t, network)
	installKeys := func() {
		update := t.TempDir()
		n.MustRun("bundle", "--all-hosts", "--output", update)
		for _, host := range hosts {
			for _, name := range []string{"processes", "revisions"} {
				source := filepath.Join(update, host, name)
				n.RequireNoError(copyOperationFiles(source, filepath.Join(machines, host, name)))
			}
		}
	}
	load := n.StartLoad("alpha", "beta")

	n.RunStep(func(n *audited.Network) {
		n.MustRun("profile", "rotate", "--ledger", "alpha")
		n.RequireFailure(1, "--keys-installed", "registry", "resume")
		n.RequireVerdict(ir.VerdictExecuted, n.WaitForNextID(load))
		installKeys()
		n.MustRun("registry", "resume", "--keys-installed")
		n.RequireVerdict(ir.VerdictExecuted, n.WaitForNextID(load))
	}, "rotate keys")

	n.RunStep(func(n *audited.Network) {
		n.MustRun("profile", "revoke", "--ledger", "alpha")
		// The ledger takes revisions and sends while no replica has a valid validator key.
		n.MustRun("client", "add", "shop")
		n.MustRun("registry", "status")
		id := n.WaitForNextID(load)
		n.WaitForBlocker(id, client.BlockedByRelay)
		installKeys()
		n.RequireVerdict(ir.VerdictExecuted, id)
	}, "revoke keys before the hosts have new ones")

	n.RunStep(func(n *audited.Network) {
		getDirectory := func(name string) string { return filepath.Join(machines, n.LoadRegistry().GetProcess(name).Host) }
		replace := []string{"replica", "replace", "beta-r1", "--host", "spare", "--address", "127.0.0.1"}
		n.RequireFailure(1, "still runs", replace...)
		n.MustRun("down", "beta-r1", "--dir", getDirectory("beta-r1"))
		n.MustRun(replace...)
		startHost("spare")
		// Without a second member, every block and certificate of beta needs the replacement.
		n.MustRun("down", "beta-r2", "--dir", getDirectory("beta-r2"))
	}, "move a replica to a new host")

	n.FinishLoads(load)
	n.RequireCleanAudit()
}
