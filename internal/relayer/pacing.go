package relayer

import (
	"time"

	"github.com/fallowmere/hopgate/internal/pacing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// A sublink that is paced renews its allowance after allowanceRenewalAge. It submits no backlog on one
	// that is older than allowanceLifetime, so a receiver that stops answering gets no more of it.
	allowanceRenewalAge = 100 * time.Millisecond
	allowanceLifetime   = 300 * time.Millisecond
	// backlogIdleTimeout is the time without a batch of a backlog after which the next one starts a new backlog.
	backlogIdleTimeout = 2 * time.Second

	// minCongestionDelay is the delay from which a batch that its receiver holds back is reported to the sender.
	minCongestionDelay = 200 * time.Millisecond
	// minReportedBacklog is the number of batches behind a late one from which new packets should avoid them.
	minReportedBacklog = 16
	// reportInterval is the least time between a sublink's reports. One report is enough unless it is lost.
	reportInterval = time.Second
)

// paceState keeps a sublink within its receiver's allowance. Its times are monotonic.
type paceState struct {
	pacing.Pacer
	// allowanceExpiresAt is 0 until the receiver has stated an allowance that counts the current backlog.
	allowanceExpiresAt, backlogEndsAt, nextReportAt time.Duration
	isWaiting                                       bool
}

// getDelay returns for how long delivery has been deliverable, by the sender's clock.
func (l *sublink) getDelay(delivery *ir.Delivery) ir.Duration {
	earliest := delivery.Checkpoint.Time.Add(l.profile.From.FinalityDelay + l.profile.Link.ChallengeWindow)
	return l.sender.ledger.GetBlockTime().Sub(earliest)
}

func (l *sublink) setAllowance(allowance pacing.Allowance) {
	l.pace.Allowance, l.pace.allowanceExpiresAt = allowance, l.host.Env.Elapsed()+allowanceLifetime
}

// acquirePacing reports whether next may be submitted now. If not, advance runs again later.
func (l *sublink) acquirePacing(next *entry) bool {
	pace, now := &l.pace, l.host.Env.Elapsed()
	next.delay = l.getDelay(next.delivery)
	isBacklog := pacing.IsBacklog(l.id, next.delay)
	isBacklogStart := isBacklog && now >= pace.backlogEndsAt
	needsRenewal := now >= pace.allowanceExpiresAt-allowanceLifetime+allowanceRenewalAge
	if isBacklog {
		pace.backlogEndsAt, l.isPollDue = now+backlogIdleTimeout, l.isPollDue || needsRenewal || isBacklogStart
	}
	if isBacklogStart {
		pace.allowanceExpiresAt = 0
	} else if isBacklog && now >= pace.allowanceExpiresAt {
		return false
	}
	wait := pace.Acquire(len(next.delivery.Body), isBacklog, now)
	if wait == 0 {
		return true
	}
	l.isPollDue = l.isPollDue || needsRenewal
	if !isBacklog && next.delay.Std()+wait >= minCongestionDelay {
		l.reportDelay(true)
	}
	if !pace.isWaiting {
		pace.isWaiting = true
		l.host.Env.After(min(wait, allowanceLifetime), func() {
			pace.isWaiting = false
			l.advance()
		})
	}
	return false
}

// reportDelay tells the sender that the sublink advances with a delay, so that new packets take another. It must
// not be called during an outage, when every sublink would fill in turn.
func (l *sublink) reportDelay(isCongested bool) {
	now, index := l.host.Env.Elapsed(), l.id.Index()
	if now < l.pace.nextReportAt || index == ir.LateSublink || index == ir.BulkSublink {
		return
	}
	l.pace.nextReportAt = now + reportInterval
	l.sender.ledger.Submit(&ir.DelayReport{Sublink: l.id, IsCongested: isCongested}, nil)
}
