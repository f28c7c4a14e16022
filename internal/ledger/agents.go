package ledger

import (
	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/proxy"
	"github.com/fallowmere/hopgate/internal/ledger/reads"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

func (r *Replica) receiveRequest(from proxy.Route, frame []byte) error {
	request, err := clientwire.DecodeRequest(frame)
	if err != nil {
		return err
	}
	reply := func(payload []byte, refusal *ir.Error) {
		sent := clientwire.Reply{ID: request.ID, Err: refusal, Payload: payload}
		if refusal != nil && refusal.RetryAfter > 0 && r.machine.HasRulesV5() {
			sent.RetryAfter = refusal.RetryAfter
		}
		encoded := sent.Encode()
		if len(encoded) > clientwire.MaxFrameSize {
			refusal = ir.Errorf(ir.CodeTooLarge, "reply of %d bytes exceeds the frame limit of %d",
				len(encoded), clientwire.MaxFrameSize)
			encoded = clientwire.Reply{ID: request.ID, Err: refusal}.Encode()
		}
		r.subscribers.SendReply(from, encoded)
	}
	switch {
	case request.Ledger != r.config.Ledger:
		reply(nil, ir.Errorf(ir.CodeUnknownLedger, "replica %s belongs to ledger %d, not %d",
			r.group.Self.Name, r.config.Ledger, request.Ledger))
	case !r.isLeading() || request.Kind == clientwire.KindProbe:
		// The client repeats other requests at the leader by itself.
		r.router.SendToAgent(from, r.encodeStatus())
		if request.Kind == clientwire.KindSubmit {
			reply(nil, r.newNotLeaderError())
		}
	case request.Kind == clientwire.KindSubmit:
		r.subscribers.RecordUpload(from.Name, len(frame))
		r.proposer.offerTransaction(submission{
			transaction: request.Payload, agent: from.Name, refuse: func(refusal *ir.Error) { reply(nil, refusal) },
		})
	case request.Kind == clientwire.KindQuery:
		r.answerWhenCurrent(from, request, reply, func() { reply(r.machine.Query(request.Payload)) })
	case request.Kind == clientwire.KindCertify:
		r.answerWhenCurrent(from, request, reply, func() {
			r.Certify(request.Payload, func(certificate ir.Quorum, refusal *ir.Error) {
				reply(certificate.Append(nil), refusal)
			})
		})
	default:
		return r.subscribers.Subscribe(from, request.Payload, request.ID != clientwire.NoKeepAlivesID)
	}
	return nil
}

// answerWhenCurrent calls answer once this leader has applied every block that any replica has. An older state
// would, for example, make a watcher challenge the claim of a checkpoint that it lacks.
func (r *Replica) answerWhenCurrent(
	from proxy.Route, request clientwire.Request, reply func([]byte, *ir.Error), answer func(),
) {
	var delayTimer actor.Timer
	if r.mayExtendReads() {
		delayTimer = r.env.After(reads.Timeout, func() {
			r.env.RunEvent(func() { r.router.SendToAgent(from, clientwire.Delay{ID: request.ID}.Encode()) })
		})
	}
	r.readByLease(request.Time, func(_ statemachine.Machine, err *ir.Error) {
		if delayTimer != nil {
			delayTimer.Stop()
		}
		switch {
		case !r.proposer.isActive || r.proposer.witnesses.IsWaiting(): // The end of a stop resumes the wait.
			r.router.SendToAgent(from, r.encodeStatus())
		case err != nil:
			reply(nil, err)
		default:
			answer()
		}
	})
}

func (r *Replica) encodeStatus() []byte {
	status := clientwire.Status{Term: r.node.GetTerm()}
	if r.node.GetLeader() != nil && (!r.node.IsLeader() || r.isLeading()) {
		status.Leader = uint64(r.node.GetLeader().Index) + 1
	}
	if r.proposer.isActive {
		status.Time = min(max(r.clock.GetTimeBounds().High, 0), clock.MaxValue)
	}
	return status.Encode()
}

// receiveFromAgent handles a group.FrameFromAgent.
func (r *Replica) receiveFromAgent(peer *group.Member, reader *wire.Reader) error {
	route, frame, err := proxy.ReadAgentFrame(peer, reader)
	switch {
	case err != nil:
		return err
	case len(frame) > 0 && clientwire.Kind(frame[0]) == clientwire.KindWitnessProxied:
		return r.proposer.witnesses.ReceiveFromOwnProxy(route, frame)
	}
	return r.receiveRequest(route, frame)
}

func (r *Replica) shareRoster() {
	tickCount := uint64(rosterTickCount)
	if r.node.IsNearlyBusy() {
		tickCount = busyRosterTickCount
	}
	if r.node.GetTickCount()%tickCount == 0 && r.subscribers.GetCount() > 0 && r.node.GetTimeSinceAppend() < consensus.RateWindow {
		r.subscribers.SendRoster(r.group.Peers...)
	}
}

// receiveRoster handles a group.FrameRoster. The follower that would campaign first keeps its connections to the agents of
// a busy ledger open, because their handshakes delay a failover by 200 to 400 ms on a small machine.
func (r *Replica) receiveRoster(peer *group.Member, reader *wire.Reader) error {
	isFromLeader := peer == r.node.GetLeader()
	err := r.subscribers.ReceiveRoster(reader, isFromLeader)
	if isFromLeader && r.node.IsLogSteady() && r.election.IsFirstToCampaign() {
		r.subscribers.SendStatusToRoster()
	}
	return err
}

// The numbers of heartbeat ticks between two rosters, for a log that is nearly busy and for any other.
const busyRosterTickCount, rosterTickCount = 5, 25
