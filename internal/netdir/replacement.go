package netdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/registry"
)

// MapReplacementGenerations returns, by name, the generation that each replaced process got from its last
// replacement. A replacement raises a replica's generation and changes a key set, or moves an agent to another host.
func MapReplacementGenerations(current *registry.Registry) map[string]uint32 {
	generations := map[string]uint32{}
	hasGeneration := func(process registry.Process) bool { return process.Generation > 0 }
	if !slices.ContainsFunc(current.GetAllRecords().Processes, hasGeneration) {
		return generations
	}
	hosts := map[string]string{}
	for _, process := range current.Genesis().Records().Processes {
		hosts[process.Name] = process.Host
	}
	for _, revision := range current.ListDecodedRevisions() {
		for _, process := range ListReplacedReplicas(&revision.Records) {
			generations[process.Name] = process.Generation
		}
		for _, process := range revision.Processes {
			if host, isKnown := hosts[process.Name]; isKnown && host != process.Host && process.Role != registry.RoleReplica {
				generations[process.Name] = process.Generation
			}
			hosts[process.Name] = process.Host
		}
	}
	return generations
}

// ListReplacedReplicas returns the new records of the replicas that a revision with changes replaces.
func ListReplacedReplicas(changes *registry.Records) (replicas []registry.Process) {
	for _, process := range changes.Processes {
		if process.Generation > 0 && process.Role == registry.RoleReplica && len(changes.KeySets) > 0 {
			replicas = append(replicas, process)
		}
	}
	return replicas
}

// The file is outside the data directory, so that a backup from before a replacement can be restored.
func (d Directory) getDiskGenerationPath(name string) string {
	return d.join("run", name+".generation")
}

// LoadDiskGeneration returns the generation of the replica that last used the data directory of name. A
// replacement with a higher one must start empty. exists is false if no start has recorded a generation.
func (d Directory) LoadDiskGeneration(name string) (generation uint32, exists bool, err error) {
	return loadNumber(d.getDiskGenerationPath(name))
}

// loadNumber reads a file with one decimal number.
func loadNumber(path string) (number uint32, exists bool, err error) {
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	}
	if err != nil {
		return 0, false, err
	}
	parsed, err := strconv.ParseUint(strings.TrimSpace(string(contents)), 10, 32)
	if err != nil {
		return 0, false, fmt.Errorf("%s is damaged; delete it: %w", path, err)
	}
	return uint32(parsed), true, nil
}

// SaveDiskGeneration sets what LoadDiskGeneration returns.
func (d Directory) SaveDiskGeneration(name string, generation uint32) error {
	return atomicfile.Write(d.getDiskGenerationPath(name), fmt.Appendln(nil, generation), 0o600)
}

// IsRestoredAfterReplacement reports whether the last restore of ledger follows the last replacement of its
// replica called name.
func IsRestoredAfterReplacement(current *registry.Registry, ledger *registry.Ledger, name string) bool {
	isRestored, previous := false, registry.Ledger{}
	for _, revision := range current.ListDecodedRevisions() {
		for _, replica := range ListReplacedReplicas(&revision.Records) {
			isRestored = isRestored && replica.Name != name
		}
		for _, record := range revision.Ledgers {
			if record.ID == ledger.ID {
				isRestored, previous = isRestored || record.Incarnation > previous.Incarnation, record
			}
		}
	}
	return isRestored
}
