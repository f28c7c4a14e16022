package recovery

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/wire"
)

// A member whose machine is permanently lost can never answer a poll. Its replacement could, with an empty disk, but
// only after a revision, which needs a ledger that serves. So the operator answers in its place: a poll that lacks only
// lost members is complete if its originals intersect every majority. That is the poll in which each of them restarts
// on an empty disk, answers twice and stops, so the recovery rule covers it.
//
// The rule also needs the member's earlier process to have ended. One that is only cut off could still collect an
// acknowledgement from a member that has answered. So all members exclude it before any counts it as lost.
//
// Only a leader or a candidate holds acknowledgements or votes, and it needs a new term to collect them again. So the
// declaration ends when the member answers a probe, which is sent during the exclusion, while it is neither.

const (
	// A probe is a poll whose round is firstProbeRound plus the monotonic time of its transmission, in microseconds.
	firstProbeRound = firstDiskRound / 2
	// An answer counts for maxProbeAge, because the operator may have repeated the declaration since the probe.
	maxProbeAge = 2 * time.Second
)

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

func isProbeRound(round uint64) bool { return round >= firstProbeRound && round < firstDiskRound }

// ReceiveExcludedFrame replaces the handling of every frame of a peer that is not MemberPresent.
func (r *Recovery) ReceiveExcludedFrame(peer *group.Member, senderIncarnation uint64, kind byte, reader *wire.Reader, isForThisIncarnation bool) {
	// An earlier release answers a probe like any poll, even as a leader.
	if sender := (group.Member{Incarnation: senderIncarnation}); r.config.EndMemberLoss == nil || !sender.AcceptsProvenPosition() {
		return
	}
	known, now := &r.peers[peer.Index], r.env.Elapsed()
	if kind != group.FramePollReply {
		if now >= known.nextProbeAt {
			known.nextProbeAt = now + minPollInterval
			r.sendPollRound(peer, firstProbeRound+uint64(now.Microseconds()), false)
		}
		return
	}
	round := reader.Uint()
	minRound := firstProbeRound + uint64(max(known.readmittedAt, now-maxProbeAge).Microseconds())
	if isForThisIncarnation && isProbeRound(round) && round > minRound {
		known.readmittedAt = now
		r.config.EndMemberLoss(peer.Name)
	}
}

// answerProbe tells peer that this replica holds no acknowledgement and no vote, if that is so.
func (r *Recovery) answerProbe(peer *group.Member, round uint64) {
	if r.node.IsJoined() && (r.node.IsLeader() || r.node.IsCandidate()) {
		return
	}
	r.env.Send(peer.Name, r.encodePollReply(peer, group.FramePollReply, round))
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
