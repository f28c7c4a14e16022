package ledger

import "github.com/fallowmere/hopgate/internal/wire"

// On a slow link, a large block takes longer than the election timeout, and the heartbeats wait behind it.
// Its progress therefore counts as contact, for the follower and for the leader. It extends no read lease.

// ReceivePartialFrame handles the transport's report that a further part of a large frame has arrived.
func (r *Replica) ReceivePartialFrame(from string) {
	r.runEvent(func() {
		if leader := r.election.termLeader; leader != nil && leader != r.self && leader.name == from {
			r.recordLeaderContact()
			r.env.Send(from, wire.AppendUint(r.startPeerFrame(leader, frameReceiving, 0), r.hardState.Term))
		}
		for _, agent := range r.subscribers {
			if agent.name == from { // Its renewals wait behind the frame.
				agent.expiresAt = r.env.Elapsed() + subscriptionLease
			}
		}
	})
}

func (r *Replica) receiveProgress(peer *member, reader *wire.Reader) error {
	term := reader.Uint()
	if err := reader.Finish(); err != nil {
		return err
	}
	if term == r.hardState.Term && r.leader == r.self {
		peer.follower.silentTickCount = 0
	}
	return nil
}
