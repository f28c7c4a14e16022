package ledger

import "github.com/fallowmere/hopgate/ir"

// RestorePermit is the operator's statement that an incarnation has not served yet. The restore's revision cannot state
// that, because it is the same when the copies are put back a second time. No copy of a permit may be valid.
type RestorePermit interface {
	// IsValid reports whether the replica has a permit for incarnation.
	IsValid(incarnation ir.Incarnation) (bool, error)
	// Consume durably invalidates the permit for incarnation, if there is one.
	Consume(incarnation ir.Incarnation) error
}

func (r *Replica) hasRestorePermit(incarnation ir.Incarnation) bool {
	if r.config.RestorePermit == nil {
		return false
	}
	isValid, err := r.config.RestorePermit.IsValid(incarnation)
	checkError(err)
	return isValid
}

// consumeRestorePermit runs after each block, before clients learn of it. Once the replica has applied the restore in a
// verified term, a majority has stored that term, so a restart needs no permit.
func (r *Replica) consumeRestorePermit() {
	if applied, _ := r.getIncarnations(); applied > r.consumedIncarnation && !r.awaitsRestore() && r.config.RestorePermit != nil {
		checkError(r.config.RestorePermit.Consume(applied))
		r.consumedIncarnation = applied
	}
}
