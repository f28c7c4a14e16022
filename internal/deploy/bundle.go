package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/storage/diskfile"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// unitPathPattern matches the paths that need no quoting in a systemd unit.
var unitPathPattern = regexp.MustCompile(`^/[A-Za-z0-9._/+-]+$`)

const serviceUnit = `[Unit]
Description=Hopgate process %%i
PartOf=hopgate.target
After=network-online.target time-sync.target
StartLimitIntervalSec=0

[Service]
ExecStart=%[1]s run %%i --dir %[2]s --supervised
User=hopgate
Restart=always
RestartSec=200ms
TimeoutStopSec=15
LimitNOFILE=65536
TimerSlackNSec=1ms
NoNewPrivileges=true
ProtectSystem=strict
ReadWritePaths=%[2]s
`

const targetUnit = `[Unit]
Description=Hopgate processes of host %s
Wants=network-online.target
%s
[Install]
WantedBy=multi-user.target
`

// BundleOptions configure Bundler.WriteHosts.
type BundleOptions struct {
	// InstallDirectory and InstallExecutable are the paths on the host, for the systemd units.
	InstallDirectory, InstallExecutable string
	// AllowsMissingKeys accepts a source that lacks signing keys of the host's processes.
	AllowsMissingKeys bool
}

func (o BundleOptions) checkInstallPaths() error {
	for _, path := range []string{o.InstallDirectory, o.InstallExecutable} {
		if !unitPathPattern.MatchString(path) {
			return ir.Errorf(ir.CodeInvalidArgument, "install path %q must be absolute, with only letters, digits and . _ / + -", path)
		}
	}
	return nil
}

// Bundler writes network directories that hold only what one host or client needs.
type Bundler struct {
	// Logf reports what a bundle lacks. The default discards it.
	Logf func(format string, arguments ...any)

	source  netdir.Directory
	current *registry.Registry
	// replicaLedgers is the result of netdir.MapReplicasToLedgers.
	replicaLedgers map[string]*registry.Ledger
}

// NewBundler reads the network in source.
func NewBundler(source netdir.Directory) (*Bundler, error) {
	current, err := source.LoadRegistry()
	if err != nil {
		return nil, err
	}
	return &Bundler{Logf: func(string, ...any) {}, source: source, current: current, replicaLedgers: netdir.MapReplicasToLedgers(current)}, nil
}

// ListHosts returns the names of the hosts that have processes.
func (b *Bundler) ListHosts() []string { return listHosts(b.current.GetAllRecords().Processes) }

func listHosts(processes []registry.Process) (hosts []string) {
	isListed := map[string]bool{}
	for _, process := range processes {
		if !isListed[process.Host] {
			hosts = append(hosts, process.Host)
			isListed[process.Host] = true
		}
	}
	return hosts
}

// WriteClient writes a bundle with the keys of the client called name into output, which must not exist.
func (b *Bundler) WriteClient(name string, output netdir.Directory) error {
	secrets, err := b.source.LoadClient(name)
	if err != nil {
		return err
	}
	if record := b.current.GetClient(name); record != nil &&
		(secrets.Key.Public() != record.Key || secrets.Credentials.Identity().Generation < record.Generation) {
		return ir.Errorf(ir.CodeUnauthorized, "the keys in %s were replaced; `hopgate registry resume` finishes an "+
			"interrupted rotation, and `hopgate client rotate %s` makes new ones",
			b.source.GetClientDirectory(name), name)
	}
	staging, err := b.stageBundle(output, "")
	if err != nil {
		return err
	}
	defer os.RemoveAll(string(staging))
	if err := copyDirectory(b.source.GetClientDirectory(name), staging.GetClientDirectory(name)); err != nil {
		return err
	}
	return publishBundle(vfs.Default, staging, output)
}

// WriteHosts writes a bundle with the keys and systemd units of each host's processes into that host's entry of
// outputs, which must not exist, and must share one file system. The source is modified, and the bundles appear, only once all are complete.
func (b *Bundler) WriteHosts(outputs map[string]netdir.Directory, options BundleOptions) error {
	if err := options.checkInstallPaths(); err != nil {
		return err
	}
	residency, err := b.source.LoadResidency(b.current)
	if err != nil {
		return err
	}
	var bundles []*hostBundle
	for _, host := range slices.Sorted(maps.Keys(outputs)) {
		bundle := &hostBundle{host: host, output: outputs[host]}
		if bundle.processes, err = b.listProcesses(residency, host); err != nil {
			return err
		}
		if err := b.checkSigningKeys(bundle.processes, options.AllowsMissingKeys); err != nil {
			return err
		}
		bundles = append(bundles, bundle)
	}
	defer func() {
		for _, bundle := range bundles {
			_ = os.RemoveAll(string(bundle.staging)) // The error that caused the removal is more useful.
		}
	}()
	// The others copy the public files of the first bundle.
	for _, part := range [][]*hostBundle{bundles[:min(1, len(bundles))], bundles[min(1, len(bundles)):]} {
		if err := forEach(part, func(bundle *hostBundle) (err error) {
			if bundle.staging, err = b.stageBundle(bundle.output, bundles[0].staging); err != nil {
				return err
			}
			return b.writeHostFiles(bundle.staging, bundle.host, bundle.processes, options)
		}); err != nil {
			return err
		}
	}
	return forEach(bundles, func(bundle *hostBundle) error {
		if err := b.markBundled(residency, bundle.host, bundle.processes); err != nil {
			return err
		}
		return publishBundle(vfs.Default, bundle.staging, bundle.output)
	})
}

// publishBundle renames staging to output, so that a power loss leaves the whole bundle, or none before the call returns.
func publishBundle(fileSystem vfs.FS, staging, output netdir.Directory) error {
	if err := diskfile.SyncTree(fileSystem, string(staging)); err != nil {
		return err
	}
	if err := fileSystem.Rename(string(staging), string(output)); err != nil {
		return err
	}
	return diskfile.SyncDirectory(fileSystem, filepath.Dir(string(staging)))
}

// hostBundle is one output of WriteHosts. staging is empty until it exists.
type hostBundle struct {
	host            string
	processes       []registry.Process
	output, staging netdir.Directory
}

func (b *Bundler) writeHostFiles(
	staging netdir.Directory, host string, processes []registry.Process, options BundleOptions,
) error {
	if b.source.HasFaultHooks() {
		if err := staging.EnableFaultHooks(); err != nil {
			return err
		}
	}
	var dependencies strings.Builder
	for _, process := range processes {
		if ledger := b.replicaLedgers[process.Name]; ledger == nil || ledger.Phase != registry.PhaseRetired {
			fmt.Fprintf(&dependencies, "Wants=hopgate@%s.service\n", process.Name)
		}
	}
	service := fmt.Appendf(nil, serviceUnit, options.InstallExecutable, options.InstallDirectory)
	target := fmt.Appendf(nil, targetUnit, host, &dependencies)
	units := filepath.Join(string(staging), "systemd")
	return errors.Join(
		atomicfile.Write(filepath.Join(units, "hopgate@.service"), service, 0o644),
		atomicfile.Write(filepath.Join(units, "hopgate.target"), target, 0o644),
		forEach(processes, func(process registry.Process) error {
			return copyDirectory(b.source.GetProcessDirectory(process.Name), staging.GetProcessDirectory(process.Name))
		}))
}

// checkSigningKeys fails if the source lacks the newest key of one of processes in a key set, unless isAllowed.
// An active key may be missing beside a staged one, because that rotation needs the bundle to finish.
func (b *Bundler) checkSigningKeys(processes []registry.Process, isAllowed bool) error {
	for _, process := range processes {
		held := b.source.ListSigningKeys(process.Name)
		for _, missing := range netdir.ListMissingKeys(b.current.GetAllRecords().KeySets, process.Name, held) {
			epochs := b.current.GetKeySet(missing.KeySet).Epochs
			hasSuccessor := int(missing.Epoch) < len(epochs) && !epochs[len(epochs)-1].Revoked
			if !isAllowed && !hasSuccessor {
				return ir.Errorf(ir.CodeInvalidArgument, "in %s, %s lacks %v; restore %s from a later backup, or "+
					"make new keys with `hopgate profile rotate %s`. If the host has the key, or must start before "+
					"that rotation, pass --allow-missing-keys",
					b.source, process.Name, missing, b.source.GetProcessDirectory(process.Name), missing.KeySet)
			}
			b.Logf("In the bundle, %s lacks %v.", process.Name, missing)
		}
	}
	return nil
}

// listProcesses returns the processes of host whose keys the source has, except those that run from the source
// beside a bundle. It fails for a revoked certificate, which would overwrite the valid one on the host.
func (b *Bundler) listProcesses(residency *netdir.Residency, host string) (processes []registry.Process, err error) {
	for _, process := range b.current.GetAllRecords().Processes {
		if process.Host != host || !b.source.HasProcessKeys(process.Name) {
			continue
		}
		if b.source.IsOperator() && residency.IsHostBundled(host) && residency.IsHostResident(&process) &&
			b.source.HasProcessRun(process.Name) {
			b.Logf("The bundle omits %s, which runs from %s.", process.Name, b.source)
			continue
		}
		generation, _ := keys.ReadGeneration(b.source.GetProcessDirectory(process.Name))
		if generation < process.Generation {
			return nil, ir.Errorf(ir.CodeUnauthorized, "the certificate of %s in %s is revoked; "+
				"write the bundle in the operator's directory", process.Name, b.source)
		}
		processes = append(processes, process)
	}
	if len(processes) == 0 {
		return nil, ir.Errorf(ir.CodeInvalidArgument,
			"%s has keys of no process with host %q; `hopgate ps` shows the hosts", b.source, host)
	}
	return processes, nil
}

// markBundled keeps the operator's directory from starting second copies of the processes of host, unless
// that host runs from it.
func (b *Bundler) markBundled(residency *netdir.Residency, host string, processes []registry.Process) error {
	if !b.source.IsOperator() || residency.IsHostUsed(host) {
		return nil
	}
	if err := b.source.SaveHostState(host, netdir.HostBundled); err != nil {
		return err
	}
	return forEach(processes, func(process registry.Process) error {
		return errors.Join(residency.SaveBundledProcess(&process), b.source.RemoveInitialMark(process.Name))
	})
}

// stageBundle returns a temporary directory beside output with the public files, which are copied from template
// unless that is empty. The caller renames or removes it. It replaces that of an interrupted command, which has keys.
func (b *Bundler) stageBundle(output, template netdir.Directory) (netdir.Directory, error) {
	if _, err := os.Lstat(string(output)); !errors.Is(err, fs.ErrNotExist) {
		return "", ir.Errorf(ir.CodeInvalidArgument, "%s already exists; name a new directory with --output", output)
	}
	parent := filepath.Dir(filepath.Clean(string(output)))
	if err := atomicfile.CreateDirectory(parent); err != nil {
		return "", err
	}
	path := filepath.Join(parent, ".bundle-"+filepath.Base(string(output)))
	staging := netdir.Directory(path)
	err := errors.Join(os.RemoveAll(path), os.MkdirAll(staging.GetRevisionsDirectory(), 0o700))
	if err == nil && template != "" {
		err = copyPublicFiles(template, staging)
	} else if err == nil {
		err = errors.Join(copyFile(b.source.GetManifestPath(), staging.GetManifestPath(), 0o644), staging.SaveRevisions(b.current))
	}
	if err != nil {
		return "", errors.Join(err, os.RemoveAll(path))
	}
	return staging, nil
}

// copyPublicFiles copies the manifest and the revisions. Hard links would make an archive of one bundle's files refer
// to another's.
func copyPublicFiles(source, destination netdir.Directory) error {
	entries, err := os.ReadDir(source.GetRevisionsDirectory())
	for _, entry := range entries {
		err = cmp.Or(err, copyPublicFile(filepath.Join(source.GetRevisionsDirectory(), entry.Name()),
			filepath.Join(destination.GetRevisionsDirectory(), entry.Name())))
	}
	return cmp.Or(err, copyPublicFile(source.GetManifestPath(), destination.GetManifestPath()))
}

func copyPublicFile(source, destination string) error {
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := os.OpenFile(destination, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, input)
	return errors.Join(err, output.Close())
}

func copyFile(source, destination string, mode fs.FileMode) error {
	contents, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return atomicfile.Write(destination, contents, mode)
}

// copyDirectory copies the files below source, readable only by the owner.
func copyDirectory(source, destination string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return copyFile(filepath.Join(source, path), filepath.Join(destination, path), 0o600)
	})
}
