package recovery

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
)

// The partial poll. Every majority of four members includes one of any two. So two peers that are current
// remember each committed entry and each election, and a poll may miss the third. A peer that is recovering
// does not count: if its disk is old too, the silent member may have the only copy of an entry.
//
// The silent member can still use a vote or an acknowledgement that this replica has forgotten. That is
// harmless while no second member loses data, and impossible once this replica holds a committed entry that
// was created after its start. It therefore takes part in Raft, but is not current until it has such a fence.
//
// In a group of 5, 6 or 7, all the members that two majorities share may have lost data. models/recovery.pml
// checks the rule for 4 and has the counterexamples.

const (
	// PartialPollMemberCount is the only size of a group that may use a partial poll.
	PartialPollMemberCount = 4
	// partialPollDelay is how long a replica waits for a fence or for all members, which give stronger proofs.
	partialPollDelay = 2 * time.Second
)

// finishPartialRound ends the poll's round without its only silent member, and reports whether it could.
func (r *Recovery) finishPartialRound() bool {
	if len(r.group.Members) != PartialPollMemberCount || r.answers == nil || len(r.getSilentMembers()) != 1 ||
		r.env.Elapsed()-r.startedAt < partialPollDelay || r.getRestoreTerm() > 0 {
		return false
	}
	for _, peer := range r.group.Peers {
		if answer := r.answers[peer.Index]; answer.round == r.round && !answer.isCurrent {
			return false
		}
	}
	r.finishPollRound(true)
	return true
}

// requestFence gets the fence that a partial poll requires. This replica's own acknowledgement counts for it.
func (r *Recovery) requestFence() {
	now := r.env.Elapsed()
	if r.node.IsLeader() {
		r.setFence(r.log.GetLast()) // A leader's last entry is of its own term.
	} else if now >= r.nextFenceRequestAt {
		r.nextFenceRequestAt = now + minPollInterval
		r.sendPoll(r.node.GetLeader(), true)
	}
}

func (r *Recovery) setFence(fence raftlog.Position) {
	if r.floor.IsBefore(fence) {
		r.floor = fence
	}
	r.needsFence, r.hasTarget, r.answers = false, false, nil
}
