package ledger

import pb "go.etcd.io/raft/v3/raftpb"

// While a leader is suspended, a majority may elect another, commit blocks and return to backups that have the first
// leader's term. So a leader ignores a started follower until members that have kept running, one of every majority,
// have answered in its term since. Without them it steps down, and the next leader waits for the witnesses.

// startFollowerConfirmation is called for the first frame of each incarnation of peer.
func (r *Replica) startFollowerConfirmation(peer *member) {
	if r.node != nil && r.leader == r.self {
		peer.follower.isUnconfirmed, peer.follower.startSeenAt = true, r.env.Elapsed()
		r.stepLocal(pb.MsgBeat)
	}
}

// confirmFollower reports whether this leader may count the responses of peer.
func (r *Replica) confirmFollower(peer *member) bool {
	if !peer.follower.isUnconfirmed {
		return true
	}
	runningCount := 1
	for _, other := range r.peers {
		if !other.follower.isUnconfirmed && other.follower.confirmedAt >= peer.follower.startSeenAt {
			runningCount++
		}
	}
	if runningCount <= len(r.members)-r.majority {
		return false
	}
	peer.follower.isUnconfirmed = false
	if r.proposer.isActive && !r.proposer.witnesses.isBlocking() {
		peer.servingIncarnation = peer.incarnation
	}
	return true
}
