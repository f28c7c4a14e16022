package election

import (
	"math/bits"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/group"
)

// A vote is sent after its fsync, which may take longer than any retry interval. So an election continues until a
// majority has no vote in progress: a member that writes one neither starts nor grants a pre-vote. Raft's own pre-vote
// discards the votes of the current term, so a candidate first runs one outside Raft.

// hasPendingVote reports whether the current term or vote is not durable yet, or may not have reached its candidate.
func (e *Election) hasPendingVote() bool {
	return e.node.IsWritingVote() || e.env.Elapsed() < e.voteTransitEnd
}

// requestPreVotes starts or repeats a campaign.
func (e *Election) requestPreVotes() {
	if !e.node.IsCandidate() {
		e.node.StartPreVote()
		return
	}
	e.preVoteMask = 1 << e.group.Self.Index
	for _, peer := range e.group.Peers {
		e.node.SendMessage(&pb.Message{
			Type: pb.MsgPreVote.Enum(), To: new(peer.GetRaftID()), Term: new(e.node.GetTerm() + 1),
			LogTerm: new(e.log.GetLast().Term), Index: new(e.log.GetLast().Index),
		})
	}
}

// CountPreVote ends a candidate's election once a majority has granted it a pre-vote for the next term.
func (e *Election) CountPreVote(peer *group.Member, response *pb.Message) {
	if e.preVoteMask == 0 || response.GetReject() || response.GetTerm() != e.node.GetTerm()+1 {
		return
	}
	if e.preVoteMask |= 1 << peer.Index; bits.OnesCount64(e.preVoteMask) >= e.group.Majority {
		e.node.StartPreVote()
	}
}

// RecordLogWrite follows a log write. The longer a vote took, the longer a repeat of the election is avoided.
func (e *Election) RecordLogWrite(duration time.Duration, isVote bool) {
	if isVote {
		e.voteTransitEnd = e.env.Elapsed() + min(duration, campaignRetry)
	}
	e.finishDiskProbe()
}
