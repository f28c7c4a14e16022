package relayer

import (
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// maxWindow bounds the batches that are submitted and not confirmed as admitted.
	maxWindow = 128
	// lossWindow bounds the window after a loss or a takeover, when the receiver may drop every batch. It also lets
	// the oldest batches of all links reach a new leader before the rest of any one backlog.
	lossWindow = 12
	// pollThreshold is the number of such batches at which the receiver is polled before the next tick.
	pollThreshold = 48
	// finalityPollTickCount is the number of ticks between polls while every batch is admitted, but not final.
	finalityPollTickCount = 4

	// After a refusal a link waits between these bounds: briefly at first, because most refusals are
	// transient, and longer if they repeat, so that a lasting one costs the receiver little.
	minBackoff = 10 * time.Millisecond
	maxBackoff = time.Second
)

// link is the relayer's state for one direction of a link.
type link struct {
	id       ir.LinkID
	profile  *registry.Profile
	host     *agent.Host
	sender   *sender
	receiver *receiver
	source   agent.Source
	// rank is the result of sender.getRank.
	rank int
	// isActive is false while the relayer only watches the link.
	isActive bool

	// The outbox is [first, next).
	first, next uint64
	// final is the receiver's last reported Final.
	final uint64

	queue
	// isSynced is set while base is believed to be the receiver's next sequence.
	isSynced bool
	// sentCount entries at the front of the queue are submitted; window bounds it.
	sentCount, window int
	// resumedWindow is the window to which the link returns once the receiver admits a batch after a refusal.
	resumedWindow int
	// round increases when the submitted entries are taken back, which voids their refusals.
	round uint64
	// highestSent is the highest sequence that was ever submitted.
	highestSent             uint64
	backoff                 time.Duration
	isBackingOff, isPollDue bool
	// hasLostSubmissions is set once submissions vanished without a refusal, until the receiver advances.
	hasLostSubmissions bool

	lastFailure agent.Failure
	failover
	release
}

func (l *link) isServed() bool { return l.rank >= 0 && !l.profile.Link.Removed }

func (l *link) setActive(isActive bool) {
	l.clearQueue()
	l.isActive, l.isSynced, l.isScoring = isActive, false, false
	l.sender.updateSubscription()
	if isActive {
		l.sender.witnessFeed.compareAgain(l.profile.To.ID)
	}
}

func (l *link) setOutbox(first, next uint64) {
	if first != l.first {
		l.releasableSince = 0
	}
	if next > l.next {
		l.sender.delegations[l.profile.GetRelayerShard()].RecordWork()
	}
	now := l.host.Env.Elapsed()
	l.history.addSample(outboxSample{end: next, listedAt: now}, now-l.getDeliveryDelay()-historyMargin)
	l.first, l.next = first, max(l.next, next)
	l.advance()
}

func (l *link) addPublished(batch linkquery.Batch) {
	l.next = max(l.next, batch.Sequence+1)
	if l.isActive && batch.Delivery != nil && batch.Sequence == l.getQueueEnd() && l.hasRoomWithin(maxLinkPublishedBytes) {
		l.enqueue(batch.Delivery)
	}
	l.advance()
}

func (l *link) requestPoll() {
	l.isPollDue = true
	l.receiver.pollLinks()
}

// needsPolling reports whether the receiver's progress matters at this tick.
func (l *link) needsPolling() bool {
	switch {
	case l.isBackingOff:
		return false
	case l.isOnTrial():
		return true
	case l.final+1 >= l.next:
		return false
	case l.isSynced && l.base >= l.next:
		return l.receiver.tickCount%finalityPollTickCount == 0
	case !l.isSynced || len(l.entries) == 0:
		return true
	default:
		return l.final+1 < l.base+uint64(l.sentCount)
	}
}

// advance submits the batches that are ready, in order, and refills the queue.
func (l *link) advance() {
	if l.isBackingOff || !l.isServed() {
		return
	}
	if !l.isSynced {
		if l.isActive && l.final+1 < l.next {
			l.requestPoll()
		}
		return
	}
	sentCount := l.sentCount
	for l.isActive && l.sentCount < min(len(l.entries), l.window) && l.entries[l.sentCount].isReady {
		l.submit(l.entries[l.sentCount])
		l.sentCount++
	}
	if l.sentCount > sentCount && (l.sentCount >= min(l.window, pollThreshold) || !l.hasRoom() || l.isTentative) {
		l.requestPoll()
	} else if l.sentCount > sentCount {
		l.receiver.pollEarly()
	}
	l.readOutbox()
}

func (l *link) submit(submitted *entry) {
	round, delivery := l.round, submitted.delivery
	submitted.submissionCount++
	isRepeat := delivery.Sequence <= l.highestSent
	l.highestSent = max(l.highestSent, delivery.Sequence)
	l.receiver.submitRevisions()
	l.receiver.ledger.Submit(delivery, func(err *ir.Error) {
		submitted.refusalCount++
		switch {
		case round != l.round:
		case err.Code != ir.CodeDuplicateBatch:
			l.handleRefusal(err)
		case !isRepeat:
			l.sender.witnessFeed.compareAgain(l.profile.To.ID)
			l.handleLostRace()
		}
	})
}

// takeBackSubmissions makes every entry of the queue due for submission again.
func (l *link) takeBackSubmissions() {
	l.round++
	l.sentCount = 0
}

func (l *link) handleRefusal(err *ir.Error) {
	l.lastFailure.RecordError(err, true, l.host.Env.Elapsed())
	l.takeBackSubmissions()
	backoff := min(max(2*l.backoff, minBackoff), maxBackoff)
	// An overloaded receiver answers a poll late, so a window that doubled from 1 would not reach the link's rate.
	switch {
	case err.RetryAfter > 0: // The whole window would upload the batches behind the link's share again and again.
		l.resumedWindow, backoff = max(l.resumedWindow, l.window/2), err.RetryAfter.Std()
	case err.Code == ir.CodeNotLeader:
		l.resumedWindow = max(l.resumedWindow, l.window)
	default:
		l.resumedWindow = 0
	}
	l.isSynced, l.isBackingOff, l.window = false, true, 1
	if backoff == maxBackoff && l.backoff < maxBackoff {
		l.host.Env.Logger().Warn("the receiver keeps refusing batches", "link", l.host.Registry().FormatLink(l.id), "error", err)
	}
	l.backoff = backoff
	l.host.Env.After(backoff, func() {
		l.isBackingOff = false
		if needsNewEvidence(err.Code) {
			l.host.DiscardEvidence(err.Code)
			l.clearQueue()
		} else if err.Code == ir.CodeWindowOpen && backoff > minBackoff {
			l.clearQueue() // an outage of the receiver has extended the window of every queued batch
		}
		l.requestPoll()
	})
}

// handleLoss submits lost batches again: at once the first time, which follows every leader change,
// and then with backoff.
func (l *link) handleLoss() {
	if l.hasLostSubmissions {
		l.handleRefusal(ir.Errorf(ir.CodeUnavailable, "the leader neither admits nor refuses batch %d", l.base))
	} else {
		l.takeBackSubmissions()
		l.window = min(l.window, lossWindow)
	}
	l.hasLostSubmissions = true
}

// needsNewEvidence reports whether the same delivery would be refused again however long it waits.
func needsNewEvidence(code ir.Code) bool {
	switch code {
	case ir.CodeSequenceGap, ir.CodePaused, ir.CodeRateLimited, ir.CodeOverloaded, ir.CodeBacklogFull, ir.CodeWindowOpen,
		ir.CodeLinkFrozen, ir.CodeUnknownLink, ir.CodeNotLeader, ir.CodeUnavailable:
		return false
	}
	return true
}

// handleProgress aligns the queue with the receiver's answer to polled.
func (l *link) handleProgress(progress linkquery.Inbound, polled poll) {
	head := progress.Admitted + 1
	advancedCount, shouldYield := max(head, l.base)-l.base, l.scoreRaces(head, polled)
	switch {
	case head < l.base:
		// Admitted batches were lost with a leader, or a block refused them.
		l.clearQueue()
		l.window = min(l.window, lossWindow)
	case advancedCount > 0:
		l.dropEntries(int(min(advancedCount, uint64(len(l.entries)))))
		l.backoff = 0
		l.window, l.resumedWindow = min(max(2*l.window, l.resumedWindow), maxWindow), 0
		l.hasLostSubmissions, l.lastFailure = false, agent.Failure{}
	}
	l.base, l.final, l.isSynced = head, progress.Final, true
	if polled.round == l.round && head < polled.sentEnd {
		l.handleLoss()
	}
	l.finishRelease()
	if l.updateLateness(advancedCount, polled); shouldYield {
		l.yield()
	} else {
		l.takeOverIfLate(polled)
		l.sampleHead(advancedCount > 0)
	}
	l.advance()
}
