// Package netdir reads and writes a network directory:
//
//	manifest.json     the public manifest
//	revisions/        the signed registry revisions
//	operator/         the certificate authority, the operator's signing key and an uncommitted revision
//	clients/NAME/     a client's signing key and TLS credentials
//	processes/NAME/   a process's signing keys and TLS credentials
//	data/NAME/        a replica's state, without keys or configuration
//	hosts/NAME        in the operator's directory, whether a host has a bundle
//	first-starts/     in the operator's directory, the permits of ledgers that have never started
//	logs/, run/       log files and profiles; process locks and fault injection files
//	fault-hooks       an empty file that enables those files on a network of several machines
package netdir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// DefaultClient is the administrator client that every new network has.
	DefaultClient = "admin"
	// OperatorTool is a process identity without an address, for tools that dial the actor transport.
	OperatorTool = "operator-tool"

	publicFileMode = 0o644
)

// Directory is the path of a network directory.
type Directory string

func (d Directory) join(elements ...string) string {
	return filepath.Join(string(d), filepath.Join(elements...))
}

// GetManifestPath returns the path of the manifest.
func (d Directory) GetManifestPath() string { return d.join("manifest.json") }

// GetRevisionsDirectory returns the directory of the signed revisions.
func (d Directory) GetRevisionsDirectory() string { return d.join("revisions") }

// GetOperatorDirectory returns the directory of the authority and the operator's keys.
func (d Directory) GetOperatorDirectory() string { return d.join("operator") }

// GetProposalPath returns the path of a signed revision that no ledger is known to have committed.
func (d Directory) GetProposalPath() string { return d.join("operator", "proposed.revision") }

// GetClientDirectory returns the directory of a client's key and credentials.
func (d Directory) GetClientDirectory(name string) string { return d.join("clients", name) }

// GetProcessDirectory returns the directory of a process's keys and credentials.
func (d Directory) GetProcessDirectory(name string) string { return d.join("processes", name) }

// GetDataDirectory returns the directory of a replica's state.
func (d Directory) GetDataDirectory(name string) string { return d.join("data", name) }

// GetLogDirectory returns the directory of all log files and profiles.
func (d Directory) GetLogDirectory() string { return d.join("logs") }

// GetLogPath returns the path of a process's JSON log.
func (d Directory) GetLogPath(name string) string { return d.join("logs", name+".log") }

// GetStderrPath returns the path of a detached process's standard error: start failures and panics.
func (d Directory) GetStderrPath(name string) string { return d.join("logs", name+".stderr") }

// GetLockPath returns the path of the file that a running process keeps locked.
func (d Directory) GetLockPath(name string) string { return d.join("run", name+".lock") }

// GetBlockedPath returns the path of a process's BlockedPeers, which it reads on SIGUSR2.
func (d Directory) GetBlockedPath(name string) string { return d.join("run", name+".blocked") }

// GetLastResultPath returns the path of the digest of the last block that a replica has applied.
func (d Directory) GetLastResultPath(name string) string { return d.join("run", name+".result") }

// GetBuildPath returns the path of the hash of the executable that a replica runs, or ran until it failed.
func (d Directory) GetBuildPath(name string) string { return d.join("run", name+".build") }

// GetClockPath returns the path of a process's wall clock offset, a duration such as "-5s", which
// it reads on SIGUSR2.
func (d Directory) GetClockPath(name string) string { return d.join("run", name+".clock") }

// GetHaltedPath returns the path of a JSON list of link IDs on which a replica refuses the relayers'
// batches. The replica reads it on SIGUSR2.
func (d Directory) GetHaltedPath(name string) string { return d.join("run", name+".halted") }

// GetDiskRatePath returns the path of the bytes per second that a replica may write. It reads it on SIGUSR2.
func (d Directory) GetDiskRatePath(name string) string { return d.join("run", name+".disk-rate") }

// GetDegradationPath returns the path of a process's Degradation. It reads it on SIGUSR2.
func (d Directory) GetDegradationPath(name string) string { return d.join("run", name+".degradation") }

// Degradation is the JSON contents of the file at GetDegradationPath. It applies to the frames that a process receives.
type Degradation struct {
	// LossRate is the probability that a frame is dropped.
	LossRate float64 `json:"loss_rate,omitempty"`
	// Delay is added to each frame.
	Delay time.Duration `json:"delay_ns,omitempty"`
	// BytesPerSecond is 0 for no limit.
	BytesPerSecond int      `json:"bytes_per_second,omitempty"`
	ExemptPeers    []string `json:"exempt_peers,omitempty"`
}

// ListFaultPaths returns the paths of all fault files of a process.
func (d Directory) ListFaultPaths(name string) []string {
	return []string{
		d.GetBlockedPath(name), d.GetClockPath(name), d.GetHaltedPath(name), d.GetDiskRatePath(name), d.GetDegradationPath(name),
	}
}

// BlockedPeers is the JSON contents of the file at GetBlockedPath.
type BlockedPeers struct {
	Inbound  []string `json:"inbound"`
	Outbound []string `json:"outbound"`
}

// HasNetwork reports whether the directory has a manifest.
func (d Directory) HasNetwork() bool {
	_, err := os.Stat(d.GetManifestPath())
	return !errors.Is(err, fs.ErrNotExist)
}

// LoadManifest reads the manifest.
func (d Directory) LoadManifest() (*registry.Manifest, error) {
	encoded, err := os.ReadFile(d.GetManifestPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "%s has no network; create one with `hopgate up`, or name another directory with --dir", d)
	}
	if err != nil {
		return nil, err
	}
	return registry.DecodeManifest(encoded)
}

// SaveManifest writes the manifest.
func (d Directory) SaveManifest(manifest *registry.Manifest) error {
	encoded, err := json.MarshalIndent(manifest, "", " ")
	if err != nil {
		return err
	}
	return atomicfile.Write(d.GetManifestPath(), append(encoded, '\n'), publicFileMode)
}

// LoadGenesis returns the registry at revision 0.
func (d Directory) LoadGenesis() (*registry.Registry, error) {
	manifest, err := d.LoadManifest()
	if err != nil {
		return nil, err
	}
	return registry.New(manifest)
}

// LoadRegistry returns the registry after every saved revision.
func (d Directory) LoadRegistry() (*registry.Registry, error) {
	genesis, err := d.LoadGenesis()
	if err != nil {
		return nil, err
	}
	return d.ApplyRevisions(genesis)
}

func (d Directory) getRevisionPath(number uint64) string {
	return filepath.Join(d.GetRevisionsDirectory(), fmt.Sprintf("%06d.revision", number))
}

// ApplyRevisions returns current after the saved revisions that follow it.
func (d Directory) ApplyRevisions(current *registry.Registry) (*registry.Registry, error) {
	var revisions [][]byte
	for {
		path := d.getRevisionPath(current.Revision() + uint64(len(revisions)) + 1)
		signed, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			break
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		revisions = append(revisions, signed)
	}
	if next, err := current.ApplyAll(revisions); err == nil {
		return next, nil
	}
	for _, signed := range revisions { // This finds the first damaged file.
		next, err := current.Apply(signed)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", d.getRevisionPath(current.Revision()+1), err)
		}
		current = next
	}
	return current, nil
}
