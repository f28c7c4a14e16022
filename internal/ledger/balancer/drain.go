package balancer

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/ledger/group"
)

// A drained replica runs on a machine that is about to stop. It answers no load query, so no leader chooses it as its
// successor, and it leaves its first campaigns to the others. If it leads nevertheless, it hands over.

// chooseDrainSuccessor replaces HandleTick on a drained leader. followers are those that can succeed it. It takes the next
// in round-robin order, so the leadership leaves the drained members even if it cannot tell which they are.
func (b *Balancer) chooseDrainSuccessor(followers []*group.Member, hasLoadFrames bool) (successor *group.Member) {
	for offset := len(b.group.Members) - 1; offset > 0; offset-- {
		peer := b.group.Members[(b.group.Self.Index+offset)%len(b.group.Members)]
		if hasLoadFrames {
			b.sendQuery(peer, 0)
		}
		if slices.Contains(followers, peer) && (!hasLoadFrames || b.env.Elapsed() < b.loads[peer.Index].expiresAt) &&
			b.parts.IsRemote(peer) {
			successor = peer
		}
	}
	if successor != nil {
		b.env.Logger().Info("handing over the leadership", "ledger", b.group.Ledger, "successor", successor.Name, "cause", "drained host")
	}
	return successor
}
