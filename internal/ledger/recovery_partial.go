package ledger

import "time"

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
	partialPollMemberCount = 4
	// partialPollDelay is how long a replica waits for a fence or for all members, which give stronger proofs.
	partialPollDelay = 2 * time.Second
)

// finishPartialRound ends the poll's round without its only silent member, and reports whether it could.
func (r *Replica) finishPartialRound() bool {
	state := &r.recovery
	if len(r.members) != partialPollMemberCount || state.answers == nil || len(r.getSilentMembers()) != 1 ||
		r.env.Elapsed()-state.startedAt < partialPollDelay || r.getRestoreTerm() > 0 {
		return false
	}
	for _, peer := range r.peers {
		if answer := state.answers[peer.index]; answer.round == state.round && !answer.isCurrent {
			return false
		}
	}
	r.finishPollRound(true)
	return true
}

// requestFence gets the fence that a partial poll requires. This replica's own acknowledgement counts for it.
func (r *Replica) requestFence() {
	state, now := &r.recovery, r.env.Elapsed()
	if r.leader == r.self {
		state.setFence(r.log.last) // A leader's last entry is of its own term.
	} else if now >= state.nextFenceRequestAt {
		state.nextFenceRequestAt = now + minPollInterval
		r.sendPoll(r.leader, true)
	}
}

func (state *recovery) setFence(fence logPosition) {
	if state.floor.isBefore(fence) {
		state.floor = fence
	}
	state.needsFence, state.hasTarget, state.answers = false, false, nil
}
