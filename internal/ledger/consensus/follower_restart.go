package consensus

import "github.com/fallowmere/hopgate/internal/ledger/group"

// While a leader is suspended, a majority may elect another, commit blocks and return to backups that have the first
// leader's term. So a leader ignores a started follower until members that have kept running, one of every majority,
// have answered in its term since. Without them it steps down, and the next leader waits for the witnesses.

// StartFollowerConfirmation is called for the first frame of each incarnation of peer.
func (n *Node) StartFollowerConfirmation(peer *group.Member) {
	if n.raft != nil && n.IsLeader() {
		n.followers[peer.Index].IsUnconfirmed, n.followers[peer.Index].startSeenAt = true, n.env.Elapsed()
		n.SendHeartbeats()
	}
}

// confirmFollower reports whether this leader may count the responses of peer.
func (n *Node) confirmFollower(peer *group.Member) bool {
	if !n.followers[peer.Index].IsUnconfirmed {
		return true
	}
	runningCount := 1
	for _, other := range n.group.Peers {
		if !n.followers[other.Index].IsUnconfirmed && n.followers[other.Index].ConfirmedAt >= n.followers[peer.Index].startSeenAt {
			runningCount++
		}
	}
	if !n.group.IntersectsEveryMajority(runningCount) {
		return false
	}
	n.followers[peer.Index].IsUnconfirmed = false
	n.listener.HandleConfirmation(peer)
	return true
}
