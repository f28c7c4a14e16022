package deploy

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// CheckHostBundle fails if EnsureHostBundle would refuse its arguments once the processes of oldHost are on host.
func CheckHostBundle(source netdir.Directory, oldHost, host string, output netdir.Directory, options BundleOptions) error {
	if _, err := os.Lstat(string(output)); errors.Is(err, fs.ErrNotExist) {
		return options.checkInstallPaths()
	}
	current, err := source.LoadRegistry()
	if err == nil && !hasCurrentKeys(current, output, oldHost, host) {
		return ir.Errorf(ir.CodeInvalidArgument, "%s already exists; name a new directory with --output", output)
	}
	return err
}

// EnsureHostBundle writes the bundle of host into output, unless an earlier call has. That may be in use by now.
func EnsureHostBundle(source netdir.Directory, host string, output netdir.Directory, options BundleOptions) error {
	bundler, err := NewBundler(source)
	if err != nil || hasCurrentKeys(bundler.current, output, host) {
		return err
	}
	return bundler.WriteHosts(map[string]netdir.Directory{host: output}, options)
}

// hasCurrentKeys reports whether bundle can start every process of the last of hosts, and the others have none.
func hasCurrentKeys(current *registry.Registry, bundle netdir.Directory, hosts ...string) bool {
	processes := current.GetAllRecords().Processes
	return bundle.HasNetwork() && !bundle.IsOperator() && !slices.ContainsFunc(processes, func(process registry.Process) bool {
		if process.Host != hosts[len(hosts)-1] {
			return slices.Contains(hosts, process.Host)
		}
		generation, ok := keys.ReadGeneration(bundle.GetProcessDirectory(process.Name))
		return !ok || generation < process.Generation ||
			netdir.LacksActiveKey(current, process.Name, bundle.ListSigningKeys(process.Name))
	})
}
