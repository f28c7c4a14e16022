package audit

import (
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

// windowKey identifies the checkpoint of a hop: sentAt is the sender's block time.
type windowKey struct {
	link   ir.LinkID
	sentAt ir.Time
}

// acceptedClaim has the receiver's block times of a claim's Claimed and Accepted events.
type acceptedClaim struct{ claimedAt, acceptedAt ir.Time }

// recordClaim follows a claim from its latest Claimed event to its first Accepted event.
func (log *ledgerLog) recordClaim(time ir.Time, e *event.Event) {
	if e.Kind == event.Claimed {
		log.claimTimes[*e.Claim] = time
		return
	}
	if claimedAt := log.claimTimes[*e.Claim]; claimedAt != 0 {
		key := windowKey{link: e.Claim.Link, sentAt: e.Claim.Time}
		log.windowStarts[key] = append(log.windowStarts[key], acceptedClaim{claimedAt: claimedAt, acceptedAt: time})
	}
	delete(log.claimTimes, *e.Claim)
}

// findWindowStart returns the time of the claim of a hop that arrived at receivedAt, or 0. Consecutive checkpoints
// may have one time, so it takes the latest claim among those that were accepted by then: each must have matured.
func (log *ledgerLog) findWindowStart(key windowKey, receivedAt ir.Time) (claimedAt ir.Time) {
	for index, claim := range log.windowStarts[key] {
		if index == 0 || claim.acceptedAt <= receivedAt {
			claimedAt = max(claimedAt, claim.claimedAt)
		}
	}
	return claimedAt
}

// checkWindow requires receivedAt to be one challenge window after sentAt, and one after the claim. The
// claim precedes the hop's event in the receiver's log, so it is recorded unless that part was not read.
func (a *Auditor) checkWindow(m message, attempt *event.Attempt, path *pathRecord, hop int, sentAt, receivedAt ir.Time) {
	link, window, log := attempt.Path[hop], path.windows[hop], a.getLog(path.ledgers[hop+1])
	switch claimedAt := log.findWindowStart(windowKey{link: link, sentAt: sentAt}, receivedAt); {
	case receivedAt.Sub(sentAt) < window:
		a.addViolation(RuleWindowShortened, m.id, "hop %d of attempt %d, %s, arrived %d ms after its checkpoint's time with a challenge window of %d ms",
			hop+1, attempt.Number, a.registry.FormatLink(link), receivedAt.Sub(sentAt), window)
	case claimedAt != 0:
		if elapsed := receivedAt.Sub(claimedAt); elapsed < window {
			a.addViolation(RuleWindowShortened, m.id, "hop %d of attempt %d, %s, arrived %d ms after its claim with a challenge window of %d ms",
				hop+1, attempt.Number, a.registry.FormatLink(link), elapsed, window)
		}
	case log.gapCount == 0 && sentAt > log.startTime:
		a.addViolation(RuleWindowShortened, m.id, "hop %d of attempt %d, %s, arrived without an accepted claim of the checkpoint with time %d",
			hop+1, attempt.Number, a.registry.FormatLink(link), sentAt)
	default:
		m.flags |= flagClaimUnread
	}
}
