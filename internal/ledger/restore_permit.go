package ledger

import "github.com/fallowmere/hopgate/ir"

// A restore's permit lets copied disks start its incarnation, which must not have served before. Original disks need no
// such release. But if they served while the permit was still valid, it would release later copies. So a leader admits
// the revision of its restore only once the permit is spent.

// RestorePermits is the permits in a replica's own directory.
type RestorePermits interface {
	// HasRestore reports whether the directory has a permit for incarnation or a later one, valid or spent, before MarkApplied.
	HasRestore(incarnation ir.Incarnation) bool
	// SpendPermit invalidates the permit for incarnation. isConsumed is true at most once, on all replicas together.
	SpendPermit(incarnation ir.Incarnation) (isConsumed bool, err error)
	// MarkApplied records that the ledger has applied incarnation. Every event calls it.
	MarkApplied(incarnation ir.Incarnation)
}

// leaderPermit is a leader's knowledge of the permit. It ends with the leadership, so that it releases no later copies.
type leaderPermit struct {
	// consumed is the incarnation whose permit was consumed for this leader.
	consumed ir.Incarnation
	// missing is the incarnation whose revision this leader has refused, until FinishRestore.
	missing ir.Incarnation
	// newest is the highest incarnation whose revision this leader has checked.
	newest ir.Incarnation
}

// checkRestorePermit refuses the revision that starts incarnation unless its permit, or a later one, is spent.
func (r *Replica) checkRestorePermit(incarnation ir.Incarnation) *ir.Error {
	// The truncation ends this leader's term, so the permit is left to the next leader.
	if err := r.checkUnprovenBlocks(incarnation); err != nil {
		return err
	}
	permit := &r.proposer.permit
	permit.newest = max(permit.newest, incarnation)
	isAdmitted := incarnation <= permit.consumed || incarnation <= r.spentIncarnation && !r.awaitsRestore()
	if permits := r.config.RestorePermits; !isAdmitted && permits != nil && permits.HasRestore(incarnation) {
		isConsumed, err := permits.SpendPermit(incarnation)
		if isAdmitted = err == nil; isConsumed && r.awaitsRestore() {
			permit.consumed = incarnation
		}
	}
	if permit.missing = 0; isAdmitted {
		return nil
	}
	permit.missing = incarnation
	return ir.Errorf(ir.CodeUnavailable, "incarnation %d of ledger %d waits for its permit; run `hopgate ledger "+
		"finish-restore` in the directory of `hopgate ledger restore`", incarnation, r.config.Ledger)
}

// enterIncarnation makes a leader campaign for a term of a new incarnation. In an unverified term it does so as soon as
// it has consumed the permit, which its failure would lose. The permit of a superseded restore releases nothing, because
// the later incarnation may have served.
func (r *Replica) enterIncarnation() {
	applied, known := r.getIncarnations()
	if permits := r.config.RestorePermits; applied > 0 && permits != nil {
		permits.MarkApplied(applied)
	}
	if r.leader != r.self {
		return
	}
	switch permit := &r.proposer.permit; {
	case !r.awaitsRestore() && r.hardState.Term < applied.GetOffset():
		r.startNextHistory(applied)
	case r.awaitsRestore() && permit.consumed > 0 && permit.consumed == max(known, permit.newest):
		released := permit.consumed
		permit.consumed = 0
		// A term of the new incarnation would keep the blocks that the restore must drop.
		if r.checkUnprovenBlocks(released) == nil {
			r.startNextHistory(released)
		}
	}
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
