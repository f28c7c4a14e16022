package netdir

import (
	"fmt"
	"os"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// FinishRestorePath is the path on a replica's API address at which OperatorTool, after ConsumeRestorePermit, posts the
// permit's incarnation as the parameter "incarnation".
const FinishRestorePath = "/finish-restore"

// A restore permit lets a ledger start one incarnation from copied disks, once. The restore's revision cannot, because
// it is the same when the copies are put back a second time. Only the directory of the restore has the permit. The file
// contains its own identity, so no copy of it is valid. A ledger on original disks serves without it, and a leader on
// another host cannot discard it then, so it also expires after restorePermitValidity.

const restorePermitValidity = 24 * time.Hour

func (d Directory) getRestorePermitPath(ledger string, incarnation ir.Incarnation) string {
	return d.join("run", fmt.Sprintf("%s.restore-permit.%d", ledger, incarnation))
}

// SaveRestorePermit creates the permit for incarnation of the ledger with that name.
func (d Directory) SaveRestorePermit(ledger string, incarnation ir.Incarnation) error {
	return permit(d.getRestorePermitPath(ledger, incarnation)).save()
}

// HasRestorePermit reports whether the permit of SaveRestorePermit is readable and valid.
func (d Directory) HasRestorePermit(ledger string, incarnation ir.Incarnation) bool {
	path := d.getRestorePermitPath(ledger, incarnation)
	status, err := os.Stat(path)
	return err == nil && time.Since(status.ModTime()) < restorePermitValidity && permit(path).isValid()
}

// ConsumeRestorePermit durably invalidates the permit of SaveRestorePermit, and reports whether it was valid. Of
// concurrent callers, at most one gets true.
func (d Directory) ConsumeRestorePermit(ledger string, incarnation ir.Incarnation) (bool, error) {
	if !d.HasRestorePermit(ledger, incarnation) {
		return false, nil
	}
	return permit(d.getRestorePermitPath(ledger, incarnation)).consume()
}
