package ledger

import (
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/subscription"
	"github.com/fallowmere/hopgate/internal/wire"
)

// On a slow link, a large block takes longer than the election timeout, and the heartbeats wait behind it.
// Its progress therefore counts as contact, for the follower and for the leader. It extends no read lease.

// ReceivePartialFrame handles the transport's report that a further part of a large frame has arrived.
func (r *Replica) ReceivePartialFrame(from string) {
	r.env.RunEvent(func() {
		if leader := r.node.GetTermLeader(); leader != nil && leader != r.group.Self && leader.Name == from {
			r.election.RecordLeaderContact()
			r.env.Send(from, wire.AppendUint(r.group.StartFrame(leader, group.FrameReceiving, 0), r.node.GetTerm()))
		}
		r.subscribers.RecordUpload(from, subscription.UploadPartSize)
	})
}

func (r *Replica) receiveProgress(peer *group.Member, reader *wire.Reader) error {
	term := reader.Uint()
	if err := reader.Finish(); err != nil {
		return err
	}
	if term == r.node.GetTerm() && r.node.IsLeader() {
		r.node.RecordContact(peer)
	}
	return nil
}
