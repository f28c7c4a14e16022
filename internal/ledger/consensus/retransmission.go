package consensus

import (
	"cmp"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/fallowmere/hopgate/internal/ledger/group"
)

// stripRepeatedProbe removes the entries of a probe that was sent before. Raft repeats it after each heartbeat, and so
// after each read, until the follower has written it. If the first was lost, the answer to an empty one has it resent.
func (n *Node) stripRepeatedProbe(peer *group.Member, message *pb.Message) {
	if len(message.GetEntries()) == 0 {
		return
	}
	if firstIndex := message.GetIndex() + 1; firstIndex != n.followers[peer.Index].sentFirstIndex {
		n.followers[peer.Index].sentFirstIndex = firstIndex
	} else if n.raft.Status().Progress[peer.GetRaftID()].State == tracker.StateProbe {
		message.Entries = nil
	}
}

func (n *Node) expectAppendResponse(peer *group.Member) {
	n.followers[peer.Index].unansweredSince = cmp.Or(n.followers[peer.Index].unansweredSince, n.env.Elapsed())
}

func (n *Node) isAppendResponseOverdue(peer *group.Member) bool {
	return n.followers[peer.Index].unansweredSince != 0 && n.env.Elapsed()-n.followers[peer.Index].unansweredSince > group.HeartbeatInterval
}

// admitHeartbeatResponse reports whether Raft gets a heartbeat response of peer. For each one, Raft reads the log and
// sends an append, whose response a follower with a stalled disk must queue. So a follower whose append response is
// overdue gets one per tick, unless reads need it for a majority.
func (n *Node) admitHeartbeatResponse(peer *group.Member) bool {
	if !n.isAppendResponseOverdue(peer) || n.followers[peer.Index].retransmissionTick != n.tickCount {
		n.followers[peer.Index].retransmissionTick = n.tickCount
		return true
	}
	responsiveCount := 1
	for _, other := range n.group.Peers {
		if n.followers[other.Index].SilentTickCount < 2 && !n.isAppendResponseOverdue(other) {
			responsiveCount++
		}
	}
	return responsiveCount < n.group.Majority
}
