package ledger

import (
	"github.com/fallowmere/hopgate/internal/balance"
	"github.com/fallowmere/hopgate/internal/ledger/fanout"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/wire"
)

// updateAppendRoutes runs at each heartbeat tick of a leader.
func (r *Replica) updateAppendRoutes() {
	// Before rules version 5, a member may be of a release that lacks the frames.
	if !r.machine.HasRulesV5() {
		return
	}
	r.node.UpdateRoutes(func(peer *group.Member) (isNear bool, utilization float64) {
		return r.config.isOnOtherHost(peer.Name, r.group.Self.Name) && r.loads.GetRoundTrip(peer, r.env.Elapsed()) <= balance.NetworkTolerance,
			r.loads.GetReport(peer).MeanUtilization
	})
}

// receiveForwardingFrame handles the frames of package fanout.
func (r *Replica) receiveForwardingFrame(peer *group.Member, kind byte, reader *wire.Reader) (err error) {
	var frame []byte
	leader := peer
	if kind == group.FrameForwardRequest {
		frame, err = fanout.ForwardAppends(r.env, r.group, peer, reader)
	} else {
		leader, frame, err = fanout.ReadForwardedAppend(r.group, reader)
	}
	if err != nil || len(frame) == 0 || frame[0] != group.FrameRaft {
		return err
	}
	// A forwarder may have stalled across a restart of either end. An old incarnation would count as a further restart.
	if inner := readHeader(wire.NewReader(frame[1:])); inner.senderIncarnation != leader.Incarnation ||
		inner.receiverIncarnation != r.group.Self.Incarnation {
		return nil
	}
	return r.receivePeerFrame(leader, frame)
}
