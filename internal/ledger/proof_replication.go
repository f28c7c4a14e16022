package ledger

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A restore drops the unproven blocks of a waiting leader. So while its successor might wait, a leader applies a
// service block only after a majority has stored a proven index that covers it. An entry that is proposed after the
// block's commit achieves that: its appends carry that commit index, and a member stores both in one write.
//
// Acknowledgements of the block itself prove less. A rolled-back follower also acknowledges the blocks of a suspended
// leader of the lost history, which never commits them.

// proofReplication is a leader's knowledge of its followers' proven indices.
type proofReplication struct {
	// storedIndex is on a majority. pendingIndex will be when the entry at barrierIndex is committed, unless that is 0.
	storedIndex, pendingIndex, barrierIndex uint64
	// proposedAt is the monotonic time at which the entry at barrierIndex was proposed.
	proposedAt time.Duration
	// hasAllReports is set once all responsive followers, and enough for a successor, have sent frameRunning.
	hasAllReports bool
	// isRequired is set while a successor might wait for the witnesses.
	isRequired bool
}

// maySuccessorWait reports whether the followers might lack a running majority after this leader's failure.
func (r *Replica) maySuccessorWait() bool {
	runningCount, hasAllReports := 0, true
	for _, peer := range r.peers {
		if peer.follower.silentTickCount > maxSilentTickCount {
			continue
		}
		if peer.follower.hasReportedRunning {
			runningCount++
		} else if peer.follower.hasResponded {
			hasAllReports = false
		}
	}
	if runningCount < len(r.peers) && runningCount <= len(r.members)-r.majority {
		return true
	}
	state := &r.proposer.proofReplication
	state.hasAllReports = state.hasAllReports || hasAllReports
	return !state.hasAllReports
}

// replicateProvenIndex keeps one barrier entry in progress until storedIndex has reached the proven index.
func (r *Replica) replicateProvenIndex() {
	if r.proposer.witnesses == nil {
		return
	}
	state, wasLeading := &r.proposer.proofReplication, r.isLeading()
	previous := *state
	state.isRequired = r.maySuccessorWait()
	if state.barrierIndex != 0 && state.barrierIndex <= min(r.hardState.Commit, r.getDurableIndex()) {
		state.storedIndex = state.pendingIndex
		if state.storedIndex+1 == state.barrierIndex { // The barrier is no block, and needs no proof.
			state.storedIndex++
		}
		state.barrierIndex = 0
	}
	if previous.isRequired && (!state.isRequired || state.storedIndex != previous.storedIndex) {
		r.recordProofTime(previous.storedIndex)
	}
	if state.isRequired && state.barrierIndex == 0 && state.storedIndex < r.proof.index &&
		r.proof.servingTerm == r.hardState.Term {
		state.pendingIndex, state.barrierIndex = r.proof.index, r.proposeEntries(&pb.Entry{})
		state.proposedAt = r.env.Elapsed()
	}
	if r.isLeading() != wasLeading {
		r.notifyWatchers()
	}
}

// recordProofTime sets provenAt of this leader's blocks after storedIndex, which have waited until now.
func (r *Replica) recordProofTime(storedIndex uint64) {
	for _, pending := range slices.Backward(r.pipeline.blocks) {
		if pending.position.index <= max(storedIndex, r.proof.termStartIndex) {
			return
		}
		pending.provenAt = r.getQuorumTime()
	}
}

// answerBarrier repeats a follower's frameRunning if accepted may have a barrier, so that the leader needs no more.
func (r *Replica) answerBarrier(accepted []*pb.Entry) {
	if r.leader != nil && slices.ContainsFunc(accepted, func(entry *pb.Entry) bool { return len(entry.GetData()) == 0 }) {
		r.reportRunning()
	}
}

// needsStoredProof reports whether this leader must not apply its own committed block yet.
func (r *Replica) needsStoredProof(pending *pendingBlock) bool {
	state := &r.proposer.proofReplication
	return state.isRequired && pending.position.index > max(state.storedIndex, r.proof.termStartIndex) &&
		pending.isServiceBlock()
}

// isProvingEarlierTerms reports whether a leader that does not wait must not serve yet, because a restore of its
// successor could still drop the blocks of earlier terms.
func (r *Replica) isProvingEarlierTerms() bool {
	poll, state := r.proposer.witnesses, &r.proposer.proofReplication
	return poll != nil && !poll.isBlocking() && state.storedIndex == 0 && !state.hasAllReports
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
