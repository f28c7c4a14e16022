package ledger

import "time"

// maxSpareLag bounds the work that a spare follower must catch up on when it is needed.
const maxSpareLag = 2 * time.Second

// IsSpare reports whether no message waits for this replica: it is a current follower of a leader on another host, and
// that leader has other signers.
func (r *Replica) IsSpare() bool {
	leader := r.node.GetLeader()
	return r.isServing() && leader != nil && r.config.isOnOtherHost(leader.Name, r.group.Self.Name) &&
		!r.certifier.IsSignerRequested() && len(r.watchers) == 0 && r.getApplyLag() < maxSpareLag
}
