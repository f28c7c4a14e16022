package netdir

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/ir"
)

// FinishRestorePath is the path on a replica's API address at which OperatorTool posts the incarnation of a spent
// restore permit as the parameter "incarnation". The parameter "consumed" is the result of ConsumeRestorePermit.
const FinishRestorePath = "/finish-restore"

// A restore permit lets a ledger start one incarnation from copied disks, once. The restore's revision cannot, because
// it is the same when the copies are put back a second time. Only the directory of the restore has the permit. Original
// disks start that incarnation only after the permit is spent, so a valid one shows that the incarnation never served.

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

// MarkRestoreApplied ends a spent permit, because the ledger has applied its revision. A ledger that lacks that revision
// later has been rolled back again. It does nothing in a directory without that permit.
func (d Directory) MarkRestoreApplied(ledger string, incarnation ir.Incarnation) error {
	file := d.getRestorePermit(ledger, incarnation)
	if !file.isSpent() || hasFile(getAppliedPath(file)) {
		return nil
	}
	return atomicfile.Write(getAppliedPath(file), nil, 0o600)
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
