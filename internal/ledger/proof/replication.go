package proof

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

// replication is a leader's knowledge of its followers' proven indices.
type replication struct {
	// storedIndex is on a majority. pendingIndex will be when the entry at barrierIndex is committed, unless that is 0.
	storedIndex, pendingIndex, barrierIndex uint64
	// proposedAt is the monotonic time at which the entry at barrierIndex was proposed.
	proposedAt time.Duration
	// hasAllReports is set once all responsive followers, and enough for a successor, have sent group.FrameRunning.
	hasAllReports bool
	// isRequired is set while a successor might wait for the witnesses.
	isRequired bool
}

// AdvanceReplication keeps one barrier entry in progress until a majority has stored the proven index. The arguments
// are the results of uptime.Tracker.CheckFollowers. hasEnded says that blocks after waitedAfter have ended a wait.
func (p *Proof) AdvanceReplication(areEnoughRunning, hasAllReports bool) (waitedAfter uint64, hasEnded bool) {
	state, previous := &p.replication, p.replication
	state.hasAllReports = state.hasAllReports || areEnoughRunning && hasAllReports
	state.isRequired = !areEnoughRunning || !state.hasAllReports
	if state.barrierIndex != 0 && state.barrierIndex <= min(p.node.GetCommitIndex(), p.node.GetDurableIndex()) {
		state.storedIndex = state.pendingIndex
		if state.storedIndex+1 == state.barrierIndex { // The barrier is no block, and needs no proof.
			state.storedIndex++
		}
		state.barrierIndex = 0
	}
	if state.isRequired && state.barrierIndex == 0 && state.storedIndex < p.index && p.servingTerm == p.node.GetTerm() {
		state.pendingIndex, state.barrierIndex = p.index, p.node.ProposeEntries(&pb.Entry{})
		state.proposedAt = p.env.Elapsed()
	}
	return max(previous.storedIndex, p.node.GetTermStartIndex()),
		previous.isRequired && (!state.isRequired || state.storedIndex != previous.storedIndex)
}

// StopReplication is called when the replica stops producing blocks.
func (p *Proof) StopReplication() { p.replication = replication{} }

// RequiresBarriers reports whether this leader's successor might wait for the witnesses.
func (p *Proof) RequiresBarriers() bool { return p.replication.isRequired }

// AwaitsBarrier reports whether this leader must not apply a service block of the committed entry at index yet.
func (p *Proof) AwaitsBarrier(index uint64) bool {
	return p.replication.isRequired && index > max(p.replication.storedIndex, p.node.GetTermStartIndex())
}

// GetBarrierAge returns how long the barrier in progress has waited, or 0.
func (p *Proof) GetBarrierAge() time.Duration {
	if p.replication.barrierIndex == 0 {
		return 0
	}
	return p.env.Elapsed() - p.replication.proposedAt
}

// CoversEarlierTerms is false while a restore of this leader's successor could still drop the blocks of earlier terms.
func (p *Proof) CoversEarlierTerms() bool {
	return p.replication.storedIndex > 0 || p.replication.hasAllReports
}

// MayHaveBarrier reports whether any of entries has no block.
func MayHaveBarrier(entries []*pb.Entry) bool {
	return slices.ContainsFunc(entries, func(entry *pb.Entry) bool { return len(entry.GetData()) == 0 })
}
