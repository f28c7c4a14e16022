package netdir

import (
	"net"
	"net/netip"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// StatusPath is the path on a replica's API address that returns its ReplicaStatus as JSON.
const StatusPath = "/process"

// ClockPath is the path on a leader's API address at which OperatorTool posts an accepted clock offset.
const ClockPath = "/clock"

// ReplicaStatus is what a replica reports without contacting its peers.
type ReplicaStatus struct {
	Name   string `json:"name"`
	PID    int    `json:"pid"`
	Leader bool   `json:"leader"`
	// IsElected is set on a leader even if it does not serve.
	IsElected bool `json:"elected,omitempty"`
	// State is the replica's part in the consensus, such as "follower" or "recovering".
	State  string `json:"state"`
	Term   uint64 `json:"term"`
	Height uint64 `json:"height"`
	// RulesVersion is the newest rules version that the replica's binary implements.
	RulesVersion uint32 `json:"rules_version"`
	// Applications names the applications that are linked into the replica's binary.
	Applications []string `json:"applications"`
	// ApplicationVersions has their linked versions.
	ApplicationVersions map[string]app.VersionRange `json:"application_versions"`
	// MinRulesVersion is the oldest rules version with which the binary can run in one network.
	MinRulesVersion uint32 `json:"min_rules_version"`
	// AwaitedWitness names a ledger for whose rollback check this restarted leader waits.
	AwaitedWitness string `json:"awaited_witness,omitempty"`
	// AwaitsClockSync is set on a leader that waits for the synchronization of its ledger's clocks.
	AwaitsClockSync bool `json:"awaits_clock_sync,omitempty"`
	// AwaitsRestore is set while the ledger does not serve because it has too few original disks.
	AwaitsRestore bool `json:"awaits_restore,omitempty"`
	// AwaitsPermit is set on a leader that refuses the revision of its restore until FinishRestorePath is called.
	AwaitsPermit bool `json:"awaits_permit,omitempty"`
	// Incarnation is the last restore that a current replica has applied.
	Incarnation ir.Incarnation `json:"incarnation,omitempty"`
	// RestoredHeight is the last block from before that restore, or 0 if it is unknown.
	RestoredHeight uint64 `json:"restored_height,omitempty"`
	// VerifiedHeight is the last block that the next restore would keep, or 0 if it is unknown.
	VerifiedHeight uint64 `json:"verified_height,omitempty"`
	// EncodedTermSpans identifies the applied blocks. It is empty while the replica knows of no pending restore.
	EncodedTermSpans []byte `json:"term_spans,omitempty"`
	// DroppedBlocks has the blocks that a restore has dropped from this replica's log, and that the ledger lacks.
	DroppedBlocks []DroppedBlocks `json:"dropped_blocks,omitempty"`
	// AbandonedPaths has the data that this replica has set aside, and that may have blocks which the ledger lacks.
	AbandonedPaths []string `json:"abandoned_paths,omitempty"`
	// RestoreProgress is the result of Directory.LoadRestoreProgress at the replica's start.
	RestoreProgress string `json:"restore_progress,omitempty"`
	// HasOriginalDisk is ledger.Replica.HasOriginalDisk.
	HasOriginalDisk bool `json:"original_disk,omitempty"`
	// IsDrained is set while the replica's host is drained.
	IsDrained bool `json:"drained,omitempty"`
	// IsDiverged is set while the replica does not serve because no majority has its state.
	IsDiverged bool `json:"diverged,omitempty"`
	// ProcessToken is random, and differs after each restart of the process.
	ProcessToken uint64 `json:"process_token,omitempty,string"`
	// FirstStartToken identifies a process that waits on an empty disk. See FirstStartPath.
	FirstStartToken uint64 `json:"first_start_token,omitempty,string"`
}

// DroppedBlocks is a range of heights in the file at Path, on the replica's host.
type DroppedBlocks struct {
	FirstHeight uint64 `json:"first_height"`
	LastHeight  uint64 `json:"last_height"`
	Path        string `json:"path"`
}

// IsLoopback reports whether address is a loopback IP address with a port.
func IsLoopback(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return err == nil && parsed.Addr().IsLoopback()
}

// GetListenAddress returns where a process listens to be reachable at address: a loopback address
// itself, and otherwise its port on all interfaces.
func GetListenAddress(address string) string {
	if _, port, err := net.SplitHostPort(address); err == nil && !IsLoopback(address) {
		return ":" + port
	}
	return address
}

// ResolveProcess returns the record of the process called name, or an error for the user.
func ResolveProcess(current *registry.Registry, name string) (*registry.Process, error) {
	if process := current.GetProcess(name); process != nil {
		return process, nil
	}
	return nil, ir.Errorf(ir.CodeInvalidArgument, "no process is called %q; `hopgate ps` shows the names", name)
}

// MapReplicasToLedgers returns the ledger of each replica, by process name.
func MapReplicasToLedgers(current *registry.Registry) map[string]*registry.Ledger {
	ledgers := map[string]*registry.Ledger{}
	for _, ledger := range current.GetAllRecords().Ledgers {
		for _, member := range current.GetValidators(ledger.ID).Members {
			ledgers[member] = current.GetLedger(ledger.ID)
		}
	}
	return ledgers
}

// GetHost returns the host of an address "host:port", or "" for any other string.
func GetHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}
