package ledger

import (
	"math/bits"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/storage"
)

// A vote is sent after its fsync, which may take longer than any retry interval. So an election continues until a
// majority has no vote in progress: a member that writes one neither starts nor grants a pre-vote. Raft's own pre-vote
// discards the votes of the current term, so a candidate first runs one outside Raft.

func hasSameVote(a, b storage.HardState) bool { return a.Term == b.Term && a.Vote == b.Vote }

// hasPendingVote reports whether the current term or vote is not durable yet, or may not have reached its candidate.
func (r *Replica) hasPendingVote() bool {
	return r.consensus.isWriting && !hasSameVote(r.consensus.writtenState, r.hardState) ||
		r.env.Elapsed() < r.election.voteTransitEnd
}

// recordWrittenState follows a log write. The longer a vote took, the longer a repeat of the election is avoided.
func (r *Replica) recordWrittenState(state storage.HardState) {
	c, now := &r.consensus, r.env.Elapsed()
	if !hasSameVote(c.writtenState, state) {
		r.election.voteTransitEnd = now + min(now-c.writeStartedAt, campaignRetry)
	}
	c.writtenState = state
}

// requestPreVotes starts or repeats a campaign.
func (r *Replica) requestPreVotes() {
	if r.node.BasicStatus().RaftState != raft.StateCandidate {
		r.startRaftPreVote()
		return
	}
	r.election.preVoteMask = 1 << r.self.index
	for _, peer := range r.peers {
		r.sendRaftMessage(&pb.Message{
			Type: pb.MsgPreVote.Enum(), To: new(peer.getRaftID()), Term: new(r.hardState.Term + 1),
			LogTerm: new(r.log.last.term), Index: new(r.log.last.index),
		})
	}
}

// countPreVote ends a candidate's election once a majority has granted it a pre-vote for the next term.
func (r *Replica) countPreVote(peer *member, response *pb.Message) {
	e := &r.election
	if e.preVoteMask == 0 || response.GetReject() || response.GetTerm() != r.hardState.Term+1 {
		return
	}
	if e.preVoteMask |= 1 << peer.index; bits.OnesCount64(e.preVoteMask) >= r.majority {
		r.startRaftPreVote()
	}
}

func (r *Replica) startRaftPreVote() {
	r.startCampaign(&pb.Message{Type: pb.MsgHup.Enum(), From: new(raft.LocalAppendThread)})
}
