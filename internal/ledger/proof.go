package ledger

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// replicateProvenIndex keeps a barrier in progress while the leader's blocks need one.
func (r *Replica) replicateProvenIndex() {
	if r.proposer.witnesses == nil {
		return
	}
	wasLeading := r.isLeading()
	if waitedAfter, hasEnded := r.proof.AdvanceReplication(r.uptime.CheckFollowers()); hasEnded {
		for _, pending := range slices.Backward(r.pipeline.blocks) {
			if pending.position.Index <= waitedAfter {
				break
			}
			pending.provenAt = r.clock.GetQuorumTime()
		}
	}
	if r.isLeading() != wasLeading {
		r.notifyWatchers()
	}
}

// needsStoredProof reports whether this leader must not apply its own committed block yet.
func (r *Replica) needsStoredProof(pending *pendingBlock) bool {
	return r.proof.AwaitsBarrier(pending.position.Index) && pending.isServiceBlock()
}

// takeUnprovenWaiters precedes the end of the leadership, after which the replica applies every committed block.
func (r *Replica) takeUnprovenWaiters() (waiters []waiter) {
	for _, pending := range r.pipeline.blocks {
		if r.needsStoredProof(pending) {
			waiters, pending.waiters = append(waiters, pending.waiters...), nil
		}
	}
	return waiters
}

// checkUnprovenBlocks refuses a transaction that starts incarnation on a waiting leader with an unproven service block,
// and makes the group truncate its logs. The next leader gets the transaction from a witness or from its submitter.
func (r *Replica) checkUnprovenBlocks(incarnation ir.Incarnation) *ir.Error {
	restoreTerm := incarnation.GetOffset()
	if restoreTerm <= r.node.GetTerm() || !r.proposer.witnesses.IsBlocking() ||
		r.proof.FindUnprovenTerm(r.log.GetLast().Index) == 0 {
		return nil
	}
	// The callers still use the session.
	r.env.SetDeadline(&r.proposer.truncationTimer, r.env.Elapsed(), func() { r.recovery.TruncateGroup(restoreTerm) })
	return r.newNotLeaderError()
}

// FinishRestore tells the replica that the operator's permit for incarnation is spent. With isConsumed, the
// group has not been rolled back since that permit was valid, and a leader may serve from copied disks.
func (r *Replica) FinishRestore(incarnation ir.Incarnation, isConsumed bool) {
	r.env.RunEvent(func() { r.permits.FinishRestore(incarnation, isConsumed && r.proposer.isActive) })
}
