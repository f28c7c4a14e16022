package optimisticagent

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

const (
	// takeoverDelay is how long a checkpoint stays unclaimed per preceding proposer before a standby claims it, whatever
	// its agent.Race tolerates.
	// The standby learns of the checkpoint up to 400 ms late.
	takeoverDelay = 600 * time.Millisecond
	// standbyDelay lets an equally fast primary claim first, which makes an active standby yield.
	standbyDelay = 30 * time.Millisecond
	// headProbeTickCount is the number of ticks between checks that the receiver's next batch is claimed.
	headProbeTickCount = 10
	// idleAuditTickCount is the number of ticks between audits without candidates, which find removed proposers.
	idleAuditTickCount = 4
	// tailLength is the number of newest batches whose claims are checked after a restart or a leader change.
	tailLength = 128
	// scanPageSize is the number of positions that one request reads from the outbox.
	scanPageSize = 256
	// backfillTickCount is the number of ticks between the pages of the scan that follows a start.
	backfillTickCount = 4
)

// candidate is a checkpoint with a batch on the link whose claim has not been seen yet.
type candidate struct {
	checkpoint ir.Checkpoint
	addedAt    time.Duration
	// isDue is set while a claim should be submitted.
	isDue bool
	// isProbe stands for older batches: if its claim is missing, the whole outbox is scanned.
	isProbe      bool
	isConfirming bool
	// verifiedEpoch is the epoch of the checkpoint's verified certificate, or 0.
	verifiedEpoch uint32
}

// proposerLink keeps every undelivered batch of one link claimed. It remembers only the checkpoints
// whose claims it has not seen; after any doubt it reads positions from the outbox again.
type proposerLink struct {
	endpoint
	proposer    *proposer
	memberIndex int
	isActive    bool
	// delegation is nil unless the proposer is one of the first two of several.
	delegation *agent.Delegation
	// proposers is the receiver's last answer, or nil.
	proposers      []optimistic.Proposer
	race           agent.Race
	auditDurations agent.RecentDurations

	// The outbox is [first, next); next is 0 until it is known.
	first, next uint64
	candidates  []*candidate
	// The positions in [scanNext, scanEnd) are still to be read; the first is a probe if isScanProbe.
	scanNext, scanEnd uint64
	isScanProbe       bool
	// The positions in [backfillNext, backfillEnd) precede the tail at the proposer's start, and are still to be read.
	backfillNext, backfillEnd uint64

	isScanning, isAuditing, isPostponed bool
	tickCount                           int
}

func (l *proposerLink) isStopped() bool {
	return l.getProfile().Link.Removed || l.proposers != nil && l.proposers[l.memberIndex].IsRemoved
}

// advanceOutbox notes that the outbox ends at next, and scans the batches that were not published.
func (l *proposerLink) advanceOutbox(next uint64) {
	switch known := l.next; {
	case known == 0:
		l.next, l.backfillEnd = next, next-min(next, tailLength)
		l.rescanTail()
	case next > known:
		l.next = next
		l.extendScan(known, next, false)
	}
}

func (l *proposerLink) addPublished(sequence uint64, checkpoint ir.Checkpoint) {
	l.advanceOutbox(sequence)
	l.next = max(l.next, sequence+1)
	if len(l.candidates) >= optimistic.MaxCheckpoints {
		l.extendScan(sequence, sequence+1, false)
		return
	}
	l.addCandidate(&candidate{checkpoint: checkpoint, isDue: true})
	if l.proposers == nil {
		l.auditClaims()
	}
}

func (l *proposerLink) addCandidate(added *candidate) {
	if count := len(l.candidates); added.isProbe || count == 0 || l.candidates[count-1].checkpoint != added.checkpoint {
		added.addedAt = l.host.Env.Elapsed()
		l.candidates = append(l.candidates, added)
	}
}

// handleNewLeader repeats the claims that the receiver's previous leader may have refused or lost. A standby's wait
// starts again, because no proposer could claim without a leader.
func (l *proposerLink) handleNewLeader() {
	for _, waiting := range l.candidates {
		waiting.addedAt, waiting.isDue = l.host.Env.Elapsed(), waiting.isDue || !waiting.isProbe
	}
	l.proposer.scheduleFlush()
	l.rescanTail()
}

// rescanTail checks the newest claims, which a restart or a lost leader may have dropped.
func (l *proposerLink) rescanTail() {
	l.extendScan(max(l.next, tailLength+1)-tailLength, l.next, l.next > tailLength+1)
}

func (l *proposerLink) extendScan(first, end uint64, isProbe bool) {
	if first >= end {
		return
	}
	if l.scanNext >= l.scanEnd {
		l.scanNext, l.scanEnd, l.isScanProbe = first, end, isProbe
	} else if first < l.scanNext {
		l.scanNext, l.isScanProbe = first, isProbe
	}
	l.scanEnd = max(l.scanEnd, end)
	l.scanOutbox()
}

// backfillPage checks the next page of the older claims, one of which another proposer may have skipped while
// this one was down. It is paced, because the sender reads each batch's body for it.
func (l *proposerLink) backfillPage() {
	if first := max(l.backfillNext, l.first, 1); first < l.backfillEnd && l.scanNext >= l.scanEnd {
		l.backfillNext = min(first+scanPageSize, l.backfillEnd)
		l.extendScan(first, l.backfillNext, false)
	}
}

// getHead returns the sequence of the batch that the receiver admits next.
func (l *proposerLink) getHead(done func(sequence uint64, err *ir.Error)) {
	l.receiver.GetInbound([]ir.LinkID{l.id}, func(inbound []linkquery.Inbound, err *ir.Error) {
		if err != nil {
			done(0, err)
			return
		}
		done(inbound[0].Admitted+1, nil)
	})
}

// scanOutbox reads the next page of the scan, without the batches that are delivered.
func (l *proposerLink) scanOutbox() {
	if l.isScanning || l.scanNext >= l.scanEnd || len(l.candidates) > optimistic.MaxCheckpoints/2 || l.isStopped() {
		return
	}
	l.isScanning = true
	l.getHead(func(head uint64, err *ir.Error) {
		l.scanNext = max(l.scanNext, head)
		first := l.scanNext
		if err != nil || first >= l.scanEnd {
			l.isScanning = false
			return
		}
		l.sender.ReadPositions(l.id, first, int(min(l.scanEnd-first, scanPageSize)), func(checkpoints []ir.Checkpoint, _ *ir.Error) {
			l.isScanning = false
			if len(checkpoints) == 0 || l.scanNext != first {
				return
			}
			for index, checkpoint := range checkpoints {
				l.addCandidate(&candidate{checkpoint: checkpoint, isProbe: index == 0 && l.isScanProbe})
			}
			l.scanNext = first + uint64(len(checkpoints))
			l.isScanProbe = false
			l.auditClaims()
		})
	})
}

// probeHead finds a claim that is missing although it was seen, or that a faulty proposer skipped.
func (l *proposerLink) probeHead() {
	l.getHead(func(head uint64, err *ir.Error) {
		if err != nil {
			return
		}
		l.first = max(l.first, head)
		if head >= l.next || len(l.candidates) >= optimistic.MaxCheckpoints {
			return
		}
		l.sender.ReadPositions(l.id, head, 1, func(checkpoints []ir.Checkpoint, _ *ir.Error) {
			if len(checkpoints) == 1 {
				l.checkHeadClaim(head, checkpoints[0])
			}
		})
	})
}

// checkHeadClaim adds a probe if the claim of the batch head is missing and the receiver still waits
// for that batch. A leader's speculative view can also report a claim that was just delivered as
// missing, which must not cause a scan of the whole outbox.
func (l *proposerLink) checkHeadClaim(head uint64, checkpoint ir.Checkpoint) {
	l.queryStatuses([]ir.Checkpoint{checkpoint}, func(response optimistic.StatusResponse, err *ir.Error) {
		if err != nil || response.Claims[0].State != optimistic.StateMissing {
			return
		}
		l.getHead(func(current uint64, err *ir.Error) {
			isCandidate := slices.ContainsFunc(l.candidates, func(other *candidate) bool { return other.checkpoint == checkpoint })
			if err == nil && current == head && !isCandidate {
				l.addCandidate(&candidate{checkpoint: checkpoint, isProbe: true})
			}
		})
	})
}

func (l *proposerLink) handleTick() {
	if l.getProfile().Link.Removed {
		return
	}
	l.tickCount++
	isWaiting := l.first < l.next
	if isWaiting && l.tickCount%headProbeTickCount == 0 && !l.isStopped() {
		l.probeHead()
	}
	if isWaiting && l.tickCount%backfillTickCount == 0 {
		l.backfillPage()
	}
	if isWaiting && l.tickCount%idleAuditTickCount == 0 || l.isActive && len(l.candidates) > 0 || l.isAuditDue() {
		l.auditClaims()
	}
	l.scanOutbox()
}

// auditClaims drops the candidates that are claimed and makes the others due.
func (l *proposerLink) auditClaims() {
	if l.isAuditing {
		return
	}
	l.isAuditing = true
	sentAt := l.host.Env.Elapsed()
	checkpoints := make([]ir.Checkpoint, min(len(l.candidates), optimistic.MaxCheckpoints))
	// A candidate that is due now may be submitted after the query, which then says nothing about it.
	wasDue := make([]bool, len(checkpoints))
	for index := range checkpoints {
		checkpoints[index] = l.candidates[index].checkpoint
		wasDue[index] = l.candidates[index].isDue
	}
	l.queryStatuses(checkpoints, func(response optimistic.StatusResponse, err *ir.Error) {
		l.isAuditing = false
		l.auditDurations.AddSample(l.host.Env.Elapsed() - sentAt)
		if err != nil {
			return
		}
		needsFullScan := l.proposers != nil && !slices.Equal(l.proposers, response.Proposers)
		l.proposers = response.Proposers
		l.updateRole(response.Claims, sentAt)
		for index, status := range response.Claims {
			audited := l.candidates[index]
			if status.State == optimistic.StateMissing {
				needsFullScan = needsFullScan || audited.isProbe
				audited.isProbe = false
				audited.isDue = audited.isDue || !wasDue[index]
				continue
			}
			l.candidates[index] = nil
		}
		l.candidates = slices.DeleteFunc(l.candidates, func(kept *candidate) bool { return kept == nil || l.isStopped() })
		if l.isActive && len(l.candidates) > 0 {
			l.proposer.scheduleFlush()
		}
		if needsFullScan {
			l.extendScan(1, l.next, false)
		}
		l.scanOutbox()
	})
}

func (l *proposerLink) isPrecededBy(memberIndex int) bool {
	return l.delegation.GetRank(memberIndex) < l.delegation.GetRank(l.memberIndex)
}

// getRank returns the number of proposers before this one that are not removed.
func (l *proposerLink) getRank() (rank int) {
	for index, other := range l.proposers {
		if !other.IsRemoved && l.isPrecededBy(index) {
			rank++
		}
	}
	return rank
}

// isAuditDue reports whether the oldest candidate would be late if it had no claim.
func (l *proposerLink) isAuditDue() bool {
	return len(l.candidates) > 0 && l.host.Env.Elapsed()-l.candidates[0].addedAt >= agent.LateThreshold
}

func (l *proposerLink) setActive(isActive bool) {
	if l.isActive != isActive {
		l.isActive = isActive
		l.proposer.updateSubscription(l.sender)
	}
}

// updateRole applies agent.Race to the statuses of the first candidates, which were requested at the monotonic time sentAt.
// A primary never yields, because its claims are small.
func (l *proposerLink) updateRole(statuses []optimistic.Status, sentAt time.Duration) {
	rank := l.getRank()
	var lateCount, claimedCount, scoreChange int
	var isLastLost, isStalled bool
	for index, status := range statuses {
		switch age := sentAt - l.candidates[index].addedAt; {
		case status.State == optimistic.StateMissing:
			if age >= agent.LateThreshold+l.auditDurations.GetSum() {
				lateCount++
				isStalled = isStalled || age >= l.host.ScaleTakeoverDelay(time.Duration(rank)*takeoverDelay)
			}
			continue
		case !status.State.IsValid():
		case l.isPrecededBy(status.Proposer):
			scoreChange, isLastLost = scoreChange-1, true
		case status.Proposer == l.memberIndex:
			scoreChange, isLastLost = scoreChange+agent.RaceWeight, false
		}
		claimedCount++
	}
	l.race.RecordPoll(lateCount, claimedCount)
	switch {
	case rank == 0:
		l.race.Score = 0
		l.takeOver("rank")
	case l.isActive:
		if l.race.AddScore(scoreChange, isLastLost) {
			l.host.Env.Logger().Info("yielding the claims of a link", "link", l.host.Registry().FormatLink(l.id))
			l.race.RecordYield()
			l.setActive(false)
		}
	case l.sender.HasNewLeader():
	case rank == 1 && l.race.IsTooLate(l.host):
		l.takeOver("late")
	case isStalled:
		l.takeOver("stalled")
	}
}

func (l *proposerLink) takeOver(cause string) {
	if !l.isActive {
		l.host.Env.Logger().Info("taking over the claims of a link", "link", l.host.Registry().FormatLink(l.id), "cause", cause,
			"late_claims", l.race.LateCount)
		l.setActive(true)
	}
}

// submitClaims claims the due candidates whose certificates are verified.
func (l *proposerLink) submitClaims() {
	if !l.isActive || len(l.candidates) == 0 || l.proposers == nil || l.isStopped() {
		return
	}
	var checkpoints []ir.Checkpoint
	isStandby := l.getRank() > 0
	for _, due := range l.candidates {
		switch {
		case !due.isDue || due.isConfirming:
		case len(checkpoints) == optimistic.MaxCheckpoints || isStandby && l.host.Env.Elapsed()-due.addedAt < standbyDelay:
			l.postponeClaims()
		case l.host.IsValidatorEpochValid(l.sender.ID, due.verifiedEpoch) || l.proposer.checker.Has(due.checkpoint):
			checkpoints = append(checkpoints, due.checkpoint)
			due.isDue = false
		default:
			l.confirmCandidate(due)
		}
	}
	if len(checkpoints) > 0 {
		claim := optimistic.NewClaim(l.proposers[l.memberIndex].Generation, checkpoints)
		l.submitSigned(optimistic.RoleProposer, l.memberIndex, claim, l.logSubmissionError)
	}
}

func (l *proposerLink) postponeClaims() {
	if !l.isPostponed {
		l.isPostponed = true
		l.host.Env.After(standbyDelay, func() {
			l.isPostponed = false
			l.proposer.scheduleFlush()
		})
	}
}

func (l *proposerLink) confirmCandidate(unverified *candidate) {
	unverified.isConfirming = true
	l.proposer.checker.Confirm(unverified.checkpoint, func(epoch uint32, err *ir.Error) {
		unverified.isConfirming = false
		if err == nil {
			unverified.verifiedEpoch = epoch
			l.proposer.scheduleFlush()
		}
	})
}
