package consensus

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/fanout"
	"github.com/fallowmere/hopgate/internal/ledger/group"
)

// maxForwardingDelay is the time without an append response after which a follower gets its appends directly.
const maxForwardingDelay = time.Second

// UpdateRoutes decides, at a heartbeat tick, which followers forward appends. describePeer returns the fields of
// fanout.Follower that do not come from Raft.
func (n *Node) UpdateRoutes(describePeer func(peer *group.Member) (isNear bool, utilization float64)) {
	now, followers := n.env.Elapsed(), make([]fanout.Follower, 0, len(n.group.Peers))
	n.VisitProgress(func(peer *group.Member, progress Progress) {
		if peer == n.group.Self {
			return
		}
		state, follower := &n.followers[peer.Index], fanout.Follower{Member: peer, MatchIndex: progress.Match}
		follower.IsReplicating = progress.IsReplicating && !state.IsUnconfirmed && state.SilentTickCount <= ShortSilentTickCount &&
			(state.unansweredSince == 0 || now-state.unansweredSince < maxForwardingDelay)
		follower.IsNear, follower.Utilization = describePeer(peer)
		followers = append(followers, follower)
	})
	n.tree.UpdateRoutes(followers, n.group.Majority, n.growth.isHeavy, now)
}
