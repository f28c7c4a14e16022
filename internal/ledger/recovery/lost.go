package recovery

import "slices"

// A member whose machine is permanently lost can never answer a poll. Its replacement could, with an empty disk, but
// only after a revision, which needs a ledger that serves. So the operator answers in its place: a poll that lacks only
// lost members is complete if its originals intersect every majority. That is the poll in which each of them restarts
// on an empty disk, answers twice and stops, so the recovery rule covers it.
//
// The rule also needs the member's earlier process to have ended. One that is only cut off could still collect an
// acknowledgement from a member that has answered. So all members exclude it before any counts it as lost.

// MemberLoss is what the operator has declared about a member.
type MemberLoss uint8

// Values of MemberLoss.
const (
	MemberPresent MemberLoss = iota
	// MemberExcluded drops the member's frames.
	MemberExcluded
	// MemberLost also lets a poll end without the member. Every other member must have excluded it.
	MemberLost
)

// GetMemberLoss returns what the operator has declared about the member with name.
func (r *Recovery) GetMemberLoss(name string) MemberLoss {
	if r.config.GetMemberLoss == nil {
		return MemberPresent
	}
	return r.config.GetMemberLoss(name)
}

// isRoundComplete reports whether the poll's current round has every answer that it needs.
func (r *Recovery) isRoundComplete() bool {
	silent := r.getSilentMembers()
	if slices.ContainsFunc(silent, func(name string) bool { return r.GetMemberLoss(name) != MemberLost }) {
		return false
	}
	for _, name := range silent {
		r.answers[r.group.FindPeer(name).Index] = pollAnswer{} // Its answer to an earlier round is of a lost disk.
	}
	return len(silent) == 0 || r.hasEnoughOriginals()
}

// HasOriginalDisk reports whether the replica's disk certainly counts as an original in a poll.
func (r *Recovery) HasOriginalDisk() bool {
	disk := r.config.Disk
	return r.log != nil && r.node.GetTerm() > 0 && !disk.HasLostData() && !disk.IsCopy() && !r.node.AwaitsRestore()
}
