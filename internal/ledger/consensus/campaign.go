package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/group"
)

// startCampaign delivers a message that makes Raft campaign. Raft first searches every committed entry that is not
// applied for a change of the membership. The log has no such entries, so it is not read.
func (n *Node) startCampaign(message *pb.Message) {
	n.log.OmitData(true)
	n.Step(message)
	n.log.OmitData(false)
}

// RequestCampaign makes successor campaign at once. Unlike Raft's own transfer, it does not wait for its log to be complete.
func (n *Node) RequestCampaign(successor *group.Member) {
	n.SendMessage(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), To: new(successor.GetRaftID()), Term: new(n.hardState.Term)})
}

// StartPreVote starts Raft's own pre-vote, which discards the votes of the current term.
func (n *Node) StartPreVote() {
	n.startCampaign(&pb.Message{Type: pb.MsgHup.Enum(), From: new(raft.LocalAppendThread)})
}

// IsCandidate reports whether the node waits for votes, as opposed to pre-votes.
func (n *Node) IsCandidate() bool { return n.raft.BasicStatus().RaftState == raft.StateCandidate }

// StepDown ends this replica's leadership.
func (n *Node) StepDown() {
	// The first check clears Raft's activity flags, so that the second one fails.
	n.stepLocal(pb.MsgCheckQuorum)
	n.stepLocal(pb.MsgCheckQuorum)
}
