package ledger

import "github.com/fallowmere/hopgate/ir"

// A restore's permit lets copied disks start its incarnation, which must not have served before. Original disks need no
// such release. But if they served while the permit was still valid, it would release later copies. So a leader admits
// the revision of its restore only once the permit is spent, or if it will spend the permit itself.

// RestorePermits is the permits in a replica's own directory.
type RestorePermits interface {
	// HasRestore reports whether the directory has a valid or a spent permit for incarnation or a later one.
	HasRestore(incarnation ir.Incarnation) bool
	// SpendPermit invalidates the permit for incarnation. isConsumed is true at most once, on all replicas together.
	SpendPermit(incarnation ir.Incarnation) (isConsumed bool, err error)
}

// leaderPermit is a leader's knowledge of the permit. It ends with the leadership, so that it releases no later copies.
type leaderPermit struct {
	// consumed is the incarnation that the operator has released for this leader.
	consumed ir.Incarnation
	// missing is the incarnation whose revision this leader has refused, until FinishRestore.
	missing ir.Incarnation
}

// checkRestorePermit refuses the revision that starts incarnation unless its permit, or a later one, is accounted for.
func (r *Replica) checkRestorePermit(incarnation ir.Incarnation) *ir.Error {
	isAdmitted := incarnation <= r.proposer.permit.consumed || incarnation <= r.spentIncarnation && !r.awaitsRestore()
	if permits := r.config.RestorePermits; !isAdmitted && permits != nil && permits.HasRestore(incarnation) {
		// On copies, enterIncarnation consumes the permit, so that a leader that fails before that does not lose it.
		if isAdmitted = r.awaitsRestore(); !isAdmitted {
			_, err := permits.SpendPermit(incarnation)
			isAdmitted = err == nil
		}
	}
	if r.proposer.permit.missing = 0; isAdmitted {
		return nil
	}
	r.proposer.permit.missing = incarnation
	return ir.Errorf(ir.CodeUnavailable, "incarnation %d of ledger %d waits for its permit; run `hopgate ledger "+
		"finish-restore` in the directory of `hopgate ledger restore`", incarnation, r.config.Ledger)
}

// enterIncarnation makes a leader that has applied a restore campaign for a term of the new incarnation. In an
// unverified term it needs the restore's permit.
func (r *Replica) enterIncarnation() {
	applied, _ := r.getIncarnations()
	// A forced recovery ends an unverified term without the permit, even if the log has the revision already.
	if permits := r.config.RestorePermits; applied > r.spentIncarnation && !r.awaitsRestore() && permits != nil {
		if _, err := permits.SpendPermit(applied); err == nil {
			r.spentIncarnation = applied
		}
	}
	if r.leader != r.self {
		return
	}
	if r.awaitsRestore() && r.consumeRestorePermit(applied) || !r.awaitsRestore() && r.hardState.Term < applied.GetOffset() {
		r.startNextHistory(applied)
	}
}

func (r *Replica) consumeRestorePermit(applied ir.Incarnation) bool {
	if applied > 0 && r.proposer.permit.consumed == applied {
		r.proposer.permit.consumed = 0
		return true
	}
	if applied == 0 || r.config.RestorePermits == nil {
		return false
	}
	isConsumed, _ := r.config.RestorePermits.SpendPermit(applied) // The next event tries again.
	return isConsumed
}

// FinishRestore tells the replica that the operator's permit for incarnation is spent. With isConsumed, the
// caller has just spent it, and a leader may serve from copied disks.
func (r *Replica) FinishRestore(incarnation ir.Incarnation, isConsumed bool) {
	r.runEvent(func() {
		r.spentIncarnation, r.proposer.permit.missing = max(r.spentIncarnation, incarnation), 0
		if isConsumed && r.proposer.isActive && r.awaitsRestore() {
			r.proposer.permit.consumed = incarnation
		}
	})
}
