package ledger

import (
	"slices"
	"sort"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/ir"
)

// minProofWriteLead, plus twice the duration of the last log write, is how long before a block's finality its proven
// index gets a write of its own. Every replica knows the commit by then, and a slow write has as much time as a Prepare.
const minProofWriteLead = minPrepareLead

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

// storeProvenIndex starts a log write if no append has stored the proven index of a service block that is applied or
// about to be final. It returns the quorum's time at which that may be necessary next.
func (r *Replica) storeProvenIndex() (wake time.Duration) {
	storedIndex, provenIndex := r.node.GetStoredProvenIndex(), r.proof.GetIndex()
	if storedIndex >= provenIndex || r.node.IsWriting() {
		return eventloop.Never
	}
	if r.pipeline.appliedServiceIndex <= storedIndex {
		blocks := r.pipeline.blocks
		blocks = blocks[sort.Search(len(blocks), func(offset int) bool { return blocks[offset].position.Index > storedIndex }):]
		first := slices.IndexFunc(blocks, (*pendingBlock).isServiceBlock)
		if first < 0 || blocks[first].position.Index > provenIndex {
			return eventloop.Never
		}
		if dueAt := blocks[first].finalAt - minProofWriteLead - 2*r.node.GetLastWriteDuration(); dueAt > r.clock.GetQuorumTime() {
			return dueAt
		}
	}
	r.node.ProbeDisk()
	return eventloop.Never
}

// awaitsProofWrite reports whether a restore from this replica's disk alone would still drop a block of the current
// term. A block of an earlier term does not wait, because its proof may need the new leader's service.
func (r *Replica) awaitsProofWrite(pending *pendingBlock) bool {
	return pending.position.Index > r.node.GetStoredProvenIndex() && pending.position.Index <= r.proof.GetIndex() &&
		pending.position.Term == r.node.GetTerm() && pending.isServiceBlock()
}

// isStoringProof reports whether the next block waits for a barrier, or for a log write of the usual duration.
func (r *Replica) isStoringProof() bool {
	blocks := r.pipeline.blocks
	return len(blocks) > 0 && (r.needsStoredProof(blocks[0]) ||
		r.awaitsProofWrite(blocks[0]) && r.node.GetWriteAge() < 2*r.node.GetLastWriteDuration())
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

// FindLastHeight returns the height of the last applied block of term or an earlier one. That is known once a current
// replica has applied a block of a later term, unless it has no record of so early a term.
func (r *Replica) FindLastHeight(term uint64) (height uint64, isKnown bool) {
	height = r.termSpans.FindLastHeightBefore(term + 1)
	return height, r.isServing() && height < r.applied.Height && (height > 0 || !r.termSpans.IsFull())
}
