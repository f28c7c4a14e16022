package relayer

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// standbyReleaseDelay is how long, after the sender's finality delay, consumed batches stay in the
// outbox before a standby releases them.
const standbyReleaseDelay = 2 * releaseInterval

// release brings the receiver's certified cursor back to the sender, which then frees its outbox.
type release struct {
	isReleaseDue bool
	// releasableSince is when the outbox's first batch was found consumed, or 0.
	releasableSince time.Duration
	// releasedCursor is not submitted again before releaseRetryAt.
	releasedCursor uint64
	releaseRetryAt time.Duration
}

// startRelease adds the link to the receiver's next poll, whose answer leads to finishRelease. The cursors of that
// receiver then share their requests for signatures.
func (l *link) startRelease() {
	if l.first < l.next && l.isServed() {
		l.isReleaseDue, l.isPollDue = true, true
	}
}

// submitOutboxStart makes the receiver skip the batches that a false cursor has released.
func (l *link) submitOutboxStart() {
	start := ir.OutboxStart{Link: l.id, Sequence: l.first}
	l.sender.ledger.Certify(start, func(certificate ir.Quorum, err *ir.Error) {
		if err == nil {
			l.receiver.ledger.Submit(&ir.SkipTransaction{Start: start, Certificate: certificate}, nil)
		}
	})
}

func (l *link) finishRelease() {
	if !l.isReleaseDue {
		return
	}
	l.isReleaseDue = false
	now := l.host.Env.Elapsed()
	finalityDelay := l.sender.getFinalityDelay()
	if l.final+1 < l.first {
		l.submitOutboxStart()
	}
	if l.final == 0 || l.final < l.first {
		return
	}
	if l.releasableSince == 0 {
		l.releasableSince = now
	}
	if !l.isActive && now-l.releasableSince < finalityDelay+standbyReleaseDelay || l.final == l.releasedCursor && now < l.releaseRetryAt {
		return
	}
	cursor := ir.Cursor{Link: l.id, Sequence: l.final}
	l.releasedCursor = l.final
	l.releaseRetryAt = now + finalityDelay + releaseInterval/2
	l.receiver.ledger.Certify(cursor, func(certificate ir.Quorum, err *ir.Error) {
		if err == nil {
			l.sender.ledger.Submit(&ir.CursorTransaction{Cursor: cursor, Certificate: certificate}, nil)
		}
	})
}
