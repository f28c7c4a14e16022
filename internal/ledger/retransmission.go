package ledger

import (
	"cmp"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// stripRepeatedProbe removes the entries of a probe that was sent before. Raft repeats it after each heartbeat, and so
// after each read, until the follower has written it. If the first was lost, the answer to an empty one has it resent.
func (r *Replica) stripRepeatedProbe(peer *member, message *pb.Message) {
	if len(message.GetEntries()) == 0 {
		return
	}
	if firstIndex := message.GetIndex() + 1; firstIndex != peer.follower.sentFirstIndex {
		peer.follower.sentFirstIndex = firstIndex
	} else if r.node.Status().Progress[peer.getRaftID()].State == tracker.StateProbe {
		message.Entries = nil
	}
}

func (r *Replica) expectAppendResponse(peer *member) {
	peer.follower.unansweredSince = cmp.Or(peer.follower.unansweredSince, r.env.Elapsed())
}

func (r *Replica) isAppendResponseOverdue(peer *member) bool {
	return peer.follower.unansweredSince != 0 && r.env.Elapsed()-peer.follower.unansweredSince > heartbeatInterval
}

// admitHeartbeatResponse reports whether Raft gets a heartbeat response of peer. For each one, Raft reads the log and
// sends an append, whose response a follower with a stalled disk must queue. So a follower whose append response is
// overdue gets one per tick, unless reads need it for a majority.
func (r *Replica) admitHeartbeatResponse(peer *member) bool {
	if !r.isAppendResponseOverdue(peer) || peer.follower.retransmissionTick != r.election.tickCount {
		peer.follower.retransmissionTick = r.election.tickCount
		return true
	}
	responsiveCount := 1
	for _, other := range r.peers {
		if other.follower.silentTickCount < 2 && !r.isAppendResponseOverdue(other) {
			responsiveCount++
		}
	}
	return responsiveCount < r.majority
}
