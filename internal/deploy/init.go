// Package deploy creates network directories, and starts, stops and lists their processes.
package deploy

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

// maxConcurrency bounds the file writes, process starts and probes that run at once.
const maxConcurrency = 32

// forEach calls visit for every item concurrently, and returns the first error.
func forEach[T any](items []T, visit func(T) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrency)
	for _, item := range items {
		group.Go(func() error { return visit(item) })
	}
	return group.Wait()
}

// Init builds description and saves it with Save. A nil options.Random is the system's.
func Init(directory netdir.Directory, description *topology.Topology, options topology.Options) (*topology.Network, error) {
	if options.Random == nil {
		options.Random = rand.Reader
	}
	network, err := topology.Build(description, options)
	if err != nil {
		return nil, err
	}
	return network, Save(directory, network)
}

// Save writes a new network into directory, which may exist and hold unrelated files. It replaces
// nothing. The manifest appears last, so a directory with a manifest is complete.
func Save(directory netdir.Directory, network *topology.Network) error {
	if err := os.MkdirAll(string(directory), 0o700); err != nil {
		return err
	}
	root, err := os.Open(string(directory))
	if err != nil {
		return err
	}
	defer root.Close()
	if err := unix.Flock(int(root.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", directory, err)
	}
	if directory.HasNetwork() {
		return ir.Errorf(ir.CodeInvalidArgument, "%s already has a network; start it with `hopgate up`, or name another directory with --dir", directory)
	}
	staging, err := os.MkdirTemp(string(directory), ".init-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	if err := writeNetwork(netdir.Directory(staging), network); err != nil {
		return err
	}
	return moveEntries(staging, root, filepath.Base(directory.GetManifestPath()))
}

// moveEntries moves the entries of staging into root, and lastName only once the others are durable.
func moveEntries(staging string, root *os.File, lastName string) error {
	entries, err := os.ReadDir(staging)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if _, err := os.Lstat(filepath.Join(root.Name(), entry.Name())); !errors.Is(err, fs.ErrNotExist) {
			return ir.Errorf(ir.CodeInvalidArgument, "%s already has %q but no manifest; move it away, or name another directory with --dir",
				root.Name(), entry.Name())
		}
	}
	move := func(name string) error {
		return errors.Join(os.Rename(filepath.Join(staging, name), filepath.Join(root.Name(), name)), root.Sync())
	}
	for _, entry := range slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == lastName }) {
		if err := move(entry.Name()); err != nil {
			return err
		}
	}
	return move(lastName)
}

func writeNetwork(directory netdir.Directory, network *topology.Network) error {
	authority, err := keys.NewAuthority()
	if err != nil {
		return err
	}
	network.Manifest.Authority = string(authority.CertificatePEM())
	errs := []error{
		authority.Save(directory.GetOperatorDirectory()),
		directory.SaveProcess(authority, &registry.Process{Name: netdir.OperatorTool}, nil),
		os.Mkdir(directory.GetRevisionsDirectory(), 0o700),
		directory.SaveManifest(network.Manifest),
	}
	for _, key := range network.OperatorKeys {
		errs = append(errs, directory.GetOperatorKeyring().Save(key))
	}
	for name, key := range network.ClientKeys {
		errs = append(errs, directory.SaveClient(authority, name, key))
	}
	for _, host := range listHosts(network.Manifest.Processes) {
		if host != topology.LocalHost {
			errs = append(errs, directory.SaveHostState(host, netdir.HostUnbundled))
		}
	}
	if len(network.Hosts) > 0 {
		encoded, err := topology.FormatHosts(network.Hosts)
		errs = append(errs, err, atomicfile.Write(directory.GetHostsPath(), encoded, 0o600))
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return saveProcesses(directory, authority, network.Registry, &network.Manifest.Records, network.ProcessKeys)
}

// SaveExtension writes the keys, credentials and initial marks of the processes that extension adds to
// current. Call it before the revision is saved.
func SaveExtension(directory netdir.Directory, current *registry.Registry, extension *topology.Extension) error {
	authority, err := directory.LoadAuthority()
	if err != nil {
		return err
	}
	return saveProcesses(directory, authority, current, &extension.Records, extension.ProcessKeys)
}

// saveProcesses gives a first-start permit to each ledger of added, and initial marks only to the replicas that may run
// from directory.
func saveProcesses(
	directory netdir.Directory, authority *keys.Authority, current *registry.Registry, added *registry.Records,
	processKeys map[string]signature.Keyring,
) error {
	residency, err := directory.LoadResidency(current)
	if err != nil {
		return err
	}
	if err := forEach(added.Ledgers, func(ledger registry.Ledger) error {
		return directory.SaveFirstStartPermit(ledger.Name)
	}); err != nil {
		return err
	}
	return forEach(added.Processes, func(process registry.Process) error {
		err := directory.SaveProcess(authority, &process, processKeys[process.Name])
		if err == nil && process.Role == registry.RoleReplica && residency.IsHostResident(&process) {
			err = directory.SaveInitialMark(process.Name)
		}
		return err
	})
}
