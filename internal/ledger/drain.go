package ledger

import "slices"

// A drained replica runs on a machine that is about to stop. It answers no load query, so no leader chooses it as its
// successor, and it leaves its first campaigns to the others. If it leads nevertheless, it hands over.

func (r *Replica) isDrained() bool { return r.config.IsDrained != nil && r.config.IsDrained() }

// handOverDrained replaces handleTick on a drained leader. followers are those that can succeed it. It takes the next
// in round-robin order, so the leadership leaves the drained members even if it cannot tell which they are.
func (b *leaderBalancer) handOverDrained(r *Replica, followers []*member) {
	var successor *member
	hasLoadFrames := r.machine.HasRulesV4()
	for offset := len(r.members) - 1; offset > 0; offset-- {
		peer := r.members[(r.self.index+offset)%len(r.members)]
		if hasLoadFrames {
			b.sendQuery(r, peer, 0)
		}
		if slices.Contains(followers, peer) && (!hasLoadFrames || r.env.Elapsed() < peer.load.expiresAt) &&
			r.config.isOnOtherHost(peer.name, r.self.name) {
			successor = peer
		}
	}
	if successor != nil {
		r.env.Logger().Info("handing over the leadership", "ledger", r.config.Ledger, "successor", successor.name, "cause", "drained host")
		r.proposer.startHandover(successor)
	}
}
