package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/balancer"
	"github.com/fallowmere/hopgate/internal/statemachine"
)

// GetLeadership returns the name of the known leader, or "", and whether this replica leads and serves.
func (r *Replica) GetLeadership() (leader string, isLeading bool) {
	if r.node.GetLeader() == nil {
		return "", false
	}
	return r.node.GetLeader().Name, r.isLeading()
}

// Include adds a leader's own transaction to its next block, without Machine.Admit and whatever the load.
// It returns false unless the replica serves.
func (r *Replica) Include(transaction []byte) (isIncluded bool) {
	r.env.RunEvent(func() {
		if isIncluded = r.isLeading() && r.proposer.witnesses.CheckTimeLag() == nil && r.proposer.handover.successor == nil; isIncluded {
			r.proposer.includeOwnTransaction(transaction, statemachine.Timing{MayBeOvertaken: true}, nil)
		}
	})
	return isIncluded
}

// handleLeaderChange runs when the leader, the term or the Raft role has changed.
func (r *Replica) handleLeaderChange(wasLeader bool) {
	r.leaderChangedAt = r.env.Elapsed()
	r.proof.ForgetLeader()
	if r.node.GetLeader() != nil {
		r.uptime.ReportRunning()
		r.balancer.RecordLeaderChange(r.env.Elapsed())
	}
	r.certifier.SetSignerRequested(false)
	if wasLeader {
		r.stopLeading()
	}
	r.election.HandleLeaderChange(wasLeader)
	if r.node.IsLeader() {
		r.uptime.StartTerm()
		r.stalls.StartTerm()
		r.updateQuorumClock()
	}
	r.deferredReads = nil
	r.reads.ResetRetries()
	r.notifyWatchers()
}

// stopLeading drops everything that only a leader has.
func (r *Replica) stopLeading() {
	r.clock.StopLeading()
	for _, peer := range r.group.Peers {
		r.uploader.StopUpload(peer)
		r.recovery.DropFence(peer)
		r.uptime.ForgetReport(peer)
	}
	r.subscribers.DropPublications()
	r.stopProposer()
	r.subscribers.RedirectSubscribers()
}

// handleTick does a leader's periodic work.
func (r *Replica) handleTick(lateness time.Duration) {
	activeCount := 1
	for _, peer := range r.group.Peers {
		if r.node.CountSilentTick(peer) {
			activeCount++
		}
		r.uploader.CheckUpload(peer, func() { r.handOverAfterStall("the read of a snapshot") })
		r.uploader.ReportCatchUp(peer, r.node.GetMatch)
	}
	if activeCount < r.group.Majority {
		// The followers would take its queued appends for signs of a working leader.
		for _, peer := range r.group.Peers {
			r.env.ResetConnection(peer.Name)
		}
		r.node.StepDown()
		return
	}
	if r.stalls.CheckLogWrite() {
		r.handOverAfterStall("a log write")
	}
	if r.stalls.CheckApplying(r.applied.Height, r.isStoringProof()) {
		r.handOverAfterStall("applying")
	}
	if r.stalls.CheckLateness(lateness, r.env.Elapsed()) {
		r.handOverAfterStall("its process")
	}
	// A leader that lacks CPU reads its frames late too, and so would its successor.
	if !r.balancer.IsOverloaded() && r.stalls.CheckInboundLink(r.clock.GetInboundDelay, r.env.Elapsed()) {
		r.handOverAfterStall("its inbound link")
	}
	if successor := r.balancer.HandleTick(balancer.Leader{
		CanHandOver: r.isLeading() && !r.proposer.isHolding(), IsDrained: r.config.isDrained(),
		HasLoadFrames: r.machine.HasRulesV4(), IsLate: r.getReportedLag() > 0, BlockDelay: r.getBlockDelay(),
	}); successor != nil {
		r.proposer.startHandover(successor)
	}
	r.updateAppendRoutes()
	r.shareRoster()
	r.proof.ReportProvenIndex()
	r.updateQuorumClock()
	r.node.FinishTick()
	if r.node.GetTickCount()%2 == 0 {
		r.subscribers.KeepSubscribersAlive()
	}
}

func (r *Replica) handOverAfterStall(operation string) {
	r.env.Logger().Warn("handing over the leadership because "+operation+" is stalled", "ledger", r.config.Ledger)
	r.handOverLeadership()
}

// handOverLeadership proposes the open block and makes a follower campaign at once. The request follows the appends
// on the same connection.
func (r *Replica) handOverLeadership() {
	if !r.node.IsJoined() || !r.node.IsLeader() {
		return
	}
	r.proposer.flushProposals()
	r.node.ProcessReady()
	if successor := r.stalls.ChooseSuccessor(r.log.GetLast().Index, r.applied.Height, r.uploader.IsStalled()); successor != nil {
		r.node.RequestCampaign(successor)
	}
}

// stopServing ends all requests of a current replica. A leader hands over, because the others may have a majority without it.
func (r *Replica) stopServing() {
	if !r.recovery.IsCurrent() {
		return
	}
	r.handOverLeadership()
	r.recovery.StopBeingCurrent()
	r.certifier.DropWaitingRequests()
	r.stopProposer()
	r.subscribers.RedirectSubscribers()
	err := r.newNotServingError()
	for _, pending := range r.pipeline.blocks {
		waiters := pending.waiters
		pending.waiters = nil
		failWaiters(waiters, err)
	}
	r.reads.FailAll(err)
	r.notifyWatchers()
}

// isLeading reports whether the replica leads and serves.
func (r *Replica) isLeading() bool {
	poll := r.proposer.witnesses
	return r.proposer.isActive && !poll.IsWaiting() && (poll == nil || poll.IsBlocking() || r.proof.CoversEarlierTerms())
}
