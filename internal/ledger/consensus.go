package ledger

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/proof"
	"github.com/fallowmere/hopgate/internal/ledger/recovery"
	"github.com/fallowmere/hopgate/internal/wire"
)

// startRaft joins the group with the given term and vote.
func (r *Replica) startRaft(term, vote uint64) {
	r.diskWitness.Stop()
	r.diskWitness = nil
	r.node.Join(term, vote, r.applied.Index)
	var delay time.Duration
	if r.config.isOnOtherHost(r.group.Self.Name, r.group.Members[0].Name) {
		// Placement has reserved a leader's CPU on the first member's host. That one may end its poll an interval later.
		delay = recovery.MaxPollInterval
	}
	r.election.Start(delay)
}

func (r *Replica) receiveRaftMessage(peer *group.Member, reader *wire.Reader, isForThisIncarnation bool) error {
	message, err := r.node.ReadMessage(peer, reader, isForThisIncarnation, r.clock.GetMinSentAt(peer))
	if message == nil {
		return err
	}
	isFromLeader := false
	switch message.GetType() {
	case pb.MsgPreVote, pb.MsgVote, pb.MsgTimeoutNow:
		if !r.election.IsMessageAllowed(message) {
			return nil
		}
	case pb.MsgPreVoteResp:
		r.election.CountPreVote(peer, message)
	case pb.MsgReadIndex:
		if !r.mayConfirmRead(message.GetEntries()[0].GetData()) {
			r.deferRead(message)
			return nil
		}
	case pb.MsgApp, pb.MsgHeartbeat:
		if !r.matcher.AdmitMessage(peer, message) {
			return nil
		}
		isFromLeader = true
	}
	r.node.HandleMessage(message)
	if isFromLeader && peer == r.node.GetLeader() && message.GetTerm() == r.node.GetTerm() {
		r.election.RecordLeaderContact()
	}
	return nil
}

func (r *Replica) handleLogWrite(duration time.Duration, isVote bool) {
	r.balancer.RecordLogWrite(duration)
	r.proposer.scheduler.RecordLogWrite(duration)
	r.election.RecordLogWrite(duration, isVote)
	r.stalls.RecordLogWrite()
	r.log.TrimTail(r.node.GetWrittenIndex(), r.getDeliveredIndex(), r.applied.Index, r.node.IsLeader())
}

func (r *Replica) newRaftListener() consensus.Listener {
	return consensus.Listener{
		GetProvenIndex:     func() uint64 { return r.proof.GetIndex() },
		HandleLeaderChange: r.handleLeaderChange,
		HandleAppend: func(accepted []*pb.Entry) {
			r.proof.AdvanceProvenIndex(accepted)
			if proof.MayHaveBarrier(accepted) {
				r.uptime.ReportRunning() // The leader then needs no more barriers.
			}
		},
		DeliverEntries: r.deliverEntries, ConfirmRead: r.confirmRead,
		StartUpload: func(peer *group.Member) { r.uploader.StartUpload(peer) },
		HandleConfirmation: func(peer *group.Member) {
			if r.proposer.isActive && !r.proposer.witnesses.IsBlocking() {
				r.uptime.RecordMember(peer)
			}
		},
		HandleWriteEnd: r.handleLogWrite, HandleWriteGap: func() { r.committer.CompactLog() },
	}
}
