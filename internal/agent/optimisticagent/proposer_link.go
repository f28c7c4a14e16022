package optimisticagent

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

const (
	// takeoverDelay is how long a checkpoint stays unclaimed per preceding proposer before a standby claims it.
	// The standby learns of the checkpoint up to 400 ms late.
	takeoverDelay = 600 * time.Millisecond
	// standbyDelay lets a primary that is back claim first, which makes an active standby yield.
	standbyDelay = 30 * time.Millisecond
	// headProbeTickCount is the number of ticks between checks that the receiver's next batch is claimed.
	headProbeTickCount = 10
	// idleAuditTickCount is the number of ticks between audits without candidates, which find removed proposers.
	idleAuditTickCount = 4
	// tailLength is the number of newest batches whose claims are checked after a restart or a leader change.
	tailLength = 128
	// scanPageSize is the number of positions that one request reads from the outbox.
	scanPageSize = 256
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
	// proposers is the receiver's last answer, or nil.
	proposers []optimistic.Proposer

	outboxes                []*proposerOutbox
	candidates              []*candidate
	isAuditing, isPostponed bool
	tickCount               int
}

func (l *proposerLink) isStopped() bool {
	return l.getProfile().Link.Removed || l.proposers != nil && l.proposers[l.memberIndex].IsRemoved
}

func (l *proposerLink) addCandidate(added *candidate) {
	if count := len(l.candidates); added.isProbe || count == 0 || l.candidates[count-1].checkpoint != added.checkpoint {
		added.addedAt = l.host.Env.Elapsed()
		l.candidates = append(l.candidates, added)
	}
}

func (l *proposerLink) handleTick() {
	if l.getProfile().Link.Removed {
		return
	}
	l.tickCount++
	isWaiting := false
	for _, outbox := range l.outboxes {
		isWaiting = isWaiting || outbox.first < outbox.next
		if outbox.first < outbox.next && l.tickCount%headProbeTickCount == 0 && !l.isStopped() {
			outbox.probeHead()
		}
	}
	if isWaiting && l.tickCount%idleAuditTickCount == 0 || l.isActive && len(l.candidates) > 0 || l.isOverdue(1) {
		l.auditClaims()
	}
	l.scanOutboxes()
}

// auditClaims drops the candidates that are claimed and makes the others due.
func (l *proposerLink) auditClaims() {
	if l.isAuditing {
		return
	}
	l.isAuditing = true
	checkpoints := make([]ir.Checkpoint, min(len(l.candidates), optimistic.MaxCheckpoints))
	// A candidate that is due now may be submitted after the query, which then says nothing about it.
	wasDue := make([]bool, len(checkpoints))
	for index := range checkpoints {
		checkpoints[index] = l.candidates[index].checkpoint
		wasDue[index] = l.candidates[index].isDue
	}
	l.queryStatuses(checkpoints, func(response optimistic.StatusResponse, err *ir.Error) {
		l.isAuditing = false
		if err != nil {
			return
		}
		needsFullScan := l.proposers != nil && !slices.Equal(l.proposers, response.Proposers)
		l.proposers = response.Proposers
		for index, status := range response.Claims {
			audited := l.candidates[index]
			if status.State == optimistic.StateMissing {
				needsFullScan = needsFullScan || audited.isProbe
				audited.isProbe = false
				audited.isDue = audited.isDue || !wasDue[index]
				continue
			}
			if status.State.IsValid() && l.isPrecededBy(status.Proposer) {
				l.setActive(false)
			}
			l.candidates[index] = nil
		}
		l.candidates = slices.DeleteFunc(l.candidates, func(kept *candidate) bool { return kept == nil || l.isStopped() })
		l.updateRole()
		if needsFullScan {
			for _, outbox := range l.outboxes {
				outbox.extendScan(1, outbox.next, false)
			}
		}
		l.scanOutboxes()
	})
}

// getOrderIndex returns the index in the current order of the proposer with memberIndex.
func (l *proposerLink) getOrderIndex(memberIndex int) int {
	members := l.getProfile().KeySets[optimistic.RoleProposer].Members
	if memberIndex >= len(members) {
		return memberIndex
	}
	return slices.Index(l.proposer.order.ArrangeMembers(members), members[memberIndex])
}

func (l *proposerLink) isFirst() bool { return l.getOrderIndex(l.memberIndex) == 0 }

func (l *proposerLink) isPrecededBy(memberIndex int) bool {
	return l.getOrderIndex(memberIndex) < l.getOrderIndex(l.memberIndex)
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

// isOverdue reports whether the oldest candidate has waited for the takeover of the standby with rank.
func (l *proposerLink) isOverdue(rank int) bool {
	return len(l.candidates) > 0 && l.host.Env.Elapsed()-l.candidates[0].addedAt >= time.Duration(rank)*takeoverDelay
}

func (l *proposerLink) setActive(isActive bool) {
	if l.isActive != isActive {
		l.isActive = isActive
		l.proposer.updateSubscription(l.sender)
	}
}

func (l *proposerLink) updateRole() {
	rank, hasCandidate := l.getRank(), len(l.candidates) > 0
	if !l.isActive && (rank == 0 || l.isOverdue(rank)) {
		l.setActive(true)
		l.host.Env.Logger().Info("taking over the claims of a link", "link", l.host.Registry().FormatLink(l.id))
	}
	if l.isActive && hasCandidate {
		l.proposer.scheduleFlush()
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
		l.submitSigned(optimistic.RoleProposer, l.memberIndex, optimistic.NewClaim(l.proposers[l.memberIndex].Generation, checkpoints))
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
