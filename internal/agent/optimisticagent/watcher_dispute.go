package optimisticagent

import (
	"cmp"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

const (
	// maxUnconfirmedCount is the number of claims at which a watcher challenges them all before it reads further.
	maxUnconfirmedCount = 1 << 16
	// maxSuspectCount bounds one proposer's challenged claims that are followed until they are proven false.
	// Those with the lowest heights are kept, because the sender reaches them first, and one proof voids all.
	maxSuspectCount = 256
)

// unconfirmedClaim is a claim that the watcher has not found among the sender's checkpoints.
type unconfirmedClaim struct {
	checkpoint ir.Checkpoint
	readAt     time.Duration
	// header is the sender's last answer about the height, or nil.
	header *linkquery.Header
	// status is the receiver's last answer.
	status optimistic.Status
	// isFinished is set once the claim needs no further work.
	isFinished bool
}

// unconfirmedClaims is the part of a watcherLink that disputes claims. The sender and the receiver are asked
// independently, so that a sender that does not answer delays no challenge.
type unconfirmedClaims struct {
	claims                   []*unconfirmedClaim
	claimsByCheckpoint       map[ir.Checkpoint]*unconfirmedClaim
	isComparing, isDisputing bool
	// needsDispute is set if the sender has refuted a claim since the last dispute started.
	needsDispute bool
	// hasDroppedUncompared is set if a challenged claim was dropped before the sender answered about it.
	hasDroppedUncompared bool
}

func (u *unconfirmedClaims) isFull() bool { return len(u.claims) >= maxUnconfirmedCount }

func (u *unconfirmedClaims) dropFinished() {
	u.claims = slices.DeleteFunc(u.claims, func(claim *unconfirmedClaim) bool {
		if claim.isFinished {
			delete(u.claimsByCheckpoint, claim.checkpoint)
		}
		return claim.isFinished
	})
}

func (u *unconfirmedClaims) selectClaims(isSelected func(*unconfirmedClaim) bool) []*unconfirmedClaim {
	return slices.DeleteFunc(slices.Clone(u.claims), func(claim *unconfirmedClaim) bool { return !isSelected(claim) })
}

func (l *watcherLink) addClaims(checkpoints []ir.Checkpoint) {
	if len(checkpoints) == 0 {
		return
	}
	// A finished claim that is posted again needs a new entry.
	if l.dropFinished(); len(l.claims) == 0 {
		l.claimsByCheckpoint = map[ir.Checkpoint]*unconfirmedClaim{}
	}
	for _, checkpoint := range checkpoints {
		if listed := l.claimsByCheckpoint[checkpoint]; listed != nil {
			listed.status = optimistic.Status{}
			continue
		}
		added := &unconfirmedClaim{checkpoint: checkpoint, readAt: l.host.Env.Elapsed()}
		l.claims, l.claimsByCheckpoint[checkpoint] = append(l.claims, added), added
	}
	l.compareClaims()
}

// compareClaims asks the sender about every claim, and then disputes those that it does not confirm.
func (l *watcherLink) compareClaims() {
	switch {
	case l.isComparing:
	case len(l.claims) == 0:
		l.recordResult(operationReadHeaders, nil)
	default:
		l.isComparing = true
		l.compareChunks(slices.Clone(l.claims))
	}
}

func (l *watcherLink) compareChunks(claims []*unconfirmedClaim) {
	chunk := claims[:min(len(claims), optimistic.MaxCheckpoints)]
	heights := make([]uint64, len(chunk))
	for index, claim := range chunk {
		heights[index] = claim.checkpoint.Height
	}
	l.sender.GetHeaders(heights, func(headers []linkquery.Header, err *ir.Error) {
		if l.recordResult(operationReadHeaders, err); err != nil {
			l.isComparing = false
			return
		}
		if l.hasDroppedUncompared {
			l.hasDroppedUncompared, l.needsRewind = false, true
		}
		for index, claim := range chunk {
			header := headers[index]
			isConfirmed := header.Presence == linkquery.Present && header.Checkpoint == claim.checkpoint
			l.needsDispute = l.needsDispute || !isConfirmed && (claim.header == nil || *claim.header != header)
			claim.header, claim.isFinished = &header, claim.isFinished || isConfirmed
		}
		if l.dropFinished(); l.needsDispute {
			l.disputeClaims()
		}
		remaining := claims[len(chunk):]
		if len(remaining) == 0 {
			remaining = l.selectClaims(func(claim *unconfirmedClaim) bool { return claim.header == nil })
		}
		if l.isComparing = len(remaining) > 0; l.isComparing {
			l.compareChunks(remaining)
		}
	})
}

// disputeClaims challenges the claims that the sender has refuted or has not confirmed in time.
func (l *watcherLink) disputeClaims() {
	if l.isDisputing {
		return
	}
	l.needsDispute = false
	claims := l.selectClaims(func(claim *unconfirmedClaim) bool {
		return claim.header != nil || l.host.Env.Elapsed()-claim.readAt >= l.interval/2
	})
	if l.isDisputing = len(claims) > 0; l.isDisputing {
		l.disputeChunks(claims)
	} else {
		l.recordResult(operationReadStatuses, nil)
	}
}

func (l *watcherLink) disputeChunks(claims []*unconfirmedClaim) {
	chunk := claims[:min(len(claims), optimistic.MaxCheckpoints)]
	checkpoints := make([]ir.Checkpoint, len(chunk))
	// Only headers from before the query count: a genuine claim whose height the sender has pruned is delivered by then.
	headers := make([]*linkquery.Header, len(chunk))
	for index, claim := range chunk {
		checkpoints[index], headers[index] = claim.checkpoint, claim.header
	}
	l.queryStatuses(checkpoints, func(response optimistic.StatusResponse, err *ir.Error) {
		l.recordResult(operationReadStatuses, err)
		for index, claim := range chunk {
			// Without an answer, any claim may be about to mature.
			if claim.status = (optimistic.Status{State: optimistic.StateStanding}); err == nil {
				claim.status = response.Claims[index]
			}
		}
		l.submitDisputes(chunk, headers)
		if len(chunk) < len(claims) {
			l.disputeChunks(claims[len(chunk):])
			return
		}
		wasFull := l.isFull()
		l.limitSuspects()
		l.dropFinished()
		if l.isDisputing = false; l.needsDispute {
			l.disputeClaims()
		}
		if wasFull {
			l.readLog()
		}
	})
}

// isOverdue reports whether half of the window of claim may have passed by the next tick.
func (l *watcherLink) isOverdue(claim *unconfirmedClaim) bool {
	window := l.getProfile().Link.ChallengeWindow
	// A claim's own time can put its maturity far ahead, and its log entry may be pruned by then.
	return l.host.Env.Elapsed()-claim.readAt+l.interval >= window.Std()/2 || l.isFull() ||
		claim.status.MaturesAt.Sub(l.receiver.GetBlockTime()) <= window/2+ir.Duration(l.interval.Milliseconds())
}

// submitDisputes challenges claims, and proves one false if its element of headers shows another checkpoint.
func (l *watcherLink) submitDisputes(claims []*unconfirmedClaim, headers []*linkquery.Header) {
	var challenged []ir.Checkpoint
	var proof *linkquery.Header
	for index, claim := range claims {
		header, state := headers[index], claim.status.State
		if claim.isFinished || state != optimistic.StateStanding && state != optimistic.StateChallenged {
			claim.isFinished = true
			continue
		}
		if state == optimistic.StateStanding && (header != nil || l.isOverdue(claim)) {
			challenged = append(challenged, claim.checkpoint)
		}
		// One proof removes the proposer and voids its other claims.
		isPresent := header != nil && header.Presence == linkquery.Present
		if proof == nil && isPresent && header.Checkpoint.Ledger == l.sender.ID {
			proof = header
		}
		claim.isFinished = state == optimistic.StateChallenged && header != nil && header.Presence == linkquery.Pruned
	}
	if len(challenged) > 0 {
		l.host.Env.Logger().Warn("challenging claims that the sender has not confirmed",
			"link", l.host.Registry().FormatLink(l.id), "count", len(challenged), "first_height", challenged[0].Height)
		l.submitSigned(optimistic.RoleWatcher, l.memberIndex, optimistic.NewChallenge(challenged), l.handleRefusal)
	}
	if proof != nil {
		l.submitCertificate(proof.Checkpoint, l.handleRefusal)
	}
}

// limitSuspects finishes each proposer's challenged claims beyond maxSuspectCount.
func (l *watcherLink) limitSuspects() {
	suspects := l.selectClaims(func(claim *unconfirmedClaim) bool {
		return !claim.isFinished && claim.status.State == optimistic.StateChallenged
	})
	slices.SortStableFunc(suspects, func(a, b *unconfirmedClaim) int {
		return cmp.Compare(a.checkpoint.Height, b.checkpoint.Height)
	})
	countsByProposer := map[int]int{}
	for _, suspect := range suspects {
		countsByProposer[suspect.status.Proposer]++
		if countsByProposer[suspect.status.Proposer] > maxSuspectCount {
			suspect.isFinished, l.hasDroppedUncompared = true, l.hasDroppedUncompared || suspect.header == nil
		}
	}
}
