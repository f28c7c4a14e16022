package netdir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// FinishRestorePath is the path on a replica's API address at which OperatorTool posts the incarnation of a spent
// restore permit as the parameter "incarnation". The parameter "consumed" is true if the permit may release copies.
const FinishRestorePath = "/finish-restore"

// A restore permit lets a ledger start one incarnation from copied disks, once. The restore's revision cannot, because
// it is the same when the copies are put back a second time. Only the directory of the restore has the permit. Original
// disks start that incarnation only after the permit is spent, so a valid one shows that the incarnation never served.

// permitRulesVersion is the first rules version whose binaries all require a permit.
const permitRulesVersion = 4

// CanStartWithoutPermit reports whether replicas of 635ed7f can apply the restore that starts incarnation of the ledger
// with id. They spend no permit, so a valid one does not show that this incarnation never served.
func CanStartWithoutPermit(current *registry.Registry, id ir.LedgerID, incarnation ir.Incarnation) bool {
	for _, signed := range current.Revisions() {
		revision, err := registry.DecodeRevision(signed)
		if err != nil {
			return true
		}
		for _, record := range revision.Ledgers {
			if record.ID == id && (record.Incarnation >= incarnation || record.RulesVersion >= permitRulesVersion) {
				return record.RulesVersion < permitRulesVersion
			}
		}
	}
	return current.GetLedger(id).RulesVersion < permitRulesVersion
}

func (d Directory) getRestorePermit(ledger string, incarnation ir.Incarnation) permit {
	return permit(d.join("run", fmt.Sprintf("%s.restore-permit.%d", ledger, incarnation)))
}

// SaveRestorePermit creates the permit for incarnation of the ledger with that name, which is never valid if isSpent or if
// it was spent before. It spends the permit of the previous incarnation, through which the ledger passes.
func (d Directory) SaveRestorePermit(ledger string, incarnation ir.Incarnation, isSpent bool) error {
	if _, err := d.ConsumeRestorePermit(ledger, incarnation-1); err != nil {
		return err
	}
	file := d.getRestorePermit(ledger, incarnation)
	if !isSpent && !file.isSpent() {
		return file.save()
	}
	if _, err := file.consume(); err != nil {
		return err
	}
	return atomicfile.Write(file.getSpentPath(), nil, 0o600)
}

// HasRestorePermit reports whether the permit of SaveRestorePermit is readable and valid.
func (d Directory) HasRestorePermit(ledger string, incarnation ir.Incarnation) bool {
	return d.getRestorePermit(ledger, incarnation).isValid()
}

// IsRestorePermitSpent reports whether the permit of SaveRestorePermit is spent.
func (d Directory) IsRestorePermitSpent(ledger string, incarnation ir.Incarnation) bool {
	return d.getRestorePermit(ledger, incarnation).isSpent()
}

func getAppliedPath(file permit) string { return string(file) + ".applied" }

// MarkRestoreApplied ends a permit, because the ledger has applied its revision. A ledger that lacks that revision later
// has been rolled back again. The permit is still valid if replicas of 635ed7f have applied it, which need none. It does
// nothing in a directory without that permit.
func (d Directory) MarkRestoreApplied(ledger string, incarnation ir.Incarnation) error {
	file := d.getRestorePermit(ledger, incarnation)
	if _, err := file.consume(); err != nil || !file.isSpent() || hasFile(getAppliedPath(file)) {
		return err
	}
	return atomicfile.Write(getAppliedPath(file), nil, 0o600)
}

// FindRestorePermits returns the last incarnations of ledger with a valid and with a spent permit. Each may be 0.
func (d Directory) FindRestorePermits(ledger string) (valid, spent ir.Incarnation) {
	for incarnation := ir.Incarnation(1); incarnation <= ir.MaxIncarnation; incarnation++ {
		if file := d.getRestorePermit(ledger, incarnation); file.isSpent() {
			spent = incarnation
		} else if file.isValid() {
			valid = incarnation
		}
	}
	return valid, spent
}

// HasRestore reports whether the permit for incarnation, or for a later one, is valid or spent, and not yet applied.
func (d Directory) HasRestore(ledger string, incarnation ir.Incarnation) bool {
	for ; incarnation <= ir.MaxIncarnation; incarnation++ {
		if file := d.getRestorePermit(ledger, incarnation); file.isValid() || file.isSpent() && !hasFile(getAppliedPath(file)) {
			return true
		}
	}
	return false
}

// ConsumeRestorePermit durably spends the permit of SaveRestorePermit, and reports whether it was valid. Of
// concurrent callers, at most one gets true.
func (d Directory) ConsumeRestorePermit(ledger string, incarnation ir.Incarnation) (bool, error) {
	return d.getRestorePermit(ledger, incarnation).consume()
}

// ReplicaProcesses maps replicas' names to ReplicaStatus.GetProcessIdentity.
type ReplicaProcesses map[string]string

// GetProcessIdentity returns a text that differs after a restart of the replica, or "" while the replica opens its disk.
func (s *ReplicaStatus) GetProcessIdentity() string {
	if s.PID == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", s.PID, s.ProcessToken)
}

// IsEarlierRelease reports whether a replica that has opened its disk runs 635ed7f or earlier. It then knows no permits,
// and reports neither IsElected nor Incarnation.
func (s *ReplicaStatus) IsEarlierRelease() bool { return s.RulesVersion < permitRulesVersion }

// MapReplicaProcesses returns the processes that have answered with statuses.
func MapReplicaProcesses(statuses []ReplicaStatus) ReplicaProcesses {
	processes := ReplicaProcesses{}
	for _, status := range statuses {
		if identity := status.GetProcessIdentity(); identity != "" {
			processes[status.Name] = identity
		}
	}
	return processes
}

func getProcessesPath(file permit) string { return string(file) + ".processes" }

// SaveRestoreProcesses binds the permit for incarnation to processes, which must have answered before it is spent. A
// rollback restarts a majority. So while a majority of them runs, the ledger has not lost that incarnation's blocks.
func (d Directory) SaveRestoreProcesses(ledger string, incarnation ir.Incarnation, processes ReplicaProcesses) error {
	encoded, err := json.Marshal(processes)
	if err != nil {
		return err
	}
	return atomicfile.Write(getProcessesPath(d.getRestorePermit(ledger, incarnation)), encoded, 0o600)
}

// LoadRestoreProcesses returns the processes of SaveRestoreProcesses, or nil. They count only once the permit is spent:
// a copy of the directory could otherwise start the incarnation, and leave the original its permit.
func (d Directory) LoadRestoreProcesses(ledger string, incarnation ir.Incarnation) (processes ReplicaProcesses, err error) {
	file := d.getRestorePermit(ledger, incarnation)
	encoded, err := os.ReadFile(getProcessesPath(file))
	if errors.Is(err, fs.ErrNotExist) || !file.isSpent() {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(encoded, &processes)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", getProcessesPath(file), err)
	}
	return processes, nil
}
