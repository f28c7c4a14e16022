package relayer

import (
	"math"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// This file applies the rule of agent.Race to the relayers of a link.
const (
	// claimAllowance is added to a challenge window, which starts only when the receiver has the batch's claim.
	claimAllowance = 100 * time.Millisecond
	// Whatever the race tolerates, a late link is taken over after stallTimeout without an admitted batch, or after
	// lagTimeout without catching up.
	stallTimeout, lagTimeout = 900 * time.Millisecond, 4500 * time.Millisecond
	// returnScore is the score with which a primary starts to race again.
	returnScore = 8
	// maxDelayedScore bounds what earlier races count for a standby that is late itself.
	maxDelayedScore = 2
	// standbyHandicap delays a standby's batches for handicapPeriod after a race, so that an equally fast primary wins.
	standbyHandicap, handicapPeriod = 40 * time.Millisecond, time.Second
	// noticeInterval is the least time between a primary's notices of a race for one link.
	noticeInterval = 500 * time.Millisecond
	// A primary that has yielded races again after a delay, which doubles unless it then keeps the link for maxReturnDelay.
	minReturnDelay, maxReturnDelay = 2 * time.Second, 16 * time.Second
)

// takeoverCause is logged with each takeover.
type takeoverCause string

const (
	causeLate    takeoverCause = "late"
	causeStalled takeoverCause = "stalled"
	causeLagging takeoverCause = "lagging"
	causeReturn  takeoverCause = "return"
	causeRank    takeoverCause = "rank"
)

// failover decides whether the relayer delivers on a link. Its times are monotonic.
type failover struct {
	history outboxHistory
	// headSample is of one batch that precedes history. The next is read at headSampleDueAt, or after a stall.
	headSample      outboxSample
	headSampleDueAt time.Duration
	race            agent.Race
	// isLatenessExpected makes the next poll tolerate the late batches that it finds.
	isLatenessExpected bool
	// isStallExpected is set from a futile takeover of a stalled link until it is on time. Its batches may each take seconds.
	isStallExpected bool
	// lowestLateCount is the least number of late batches since the last yield, first reached at caughtUpAt.
	lowestLateCount        int
	advancedAt, caughtUpAt time.Duration

	cause       takeoverCause
	activatedAt time.Duration
	// isTentative is set from a takeover of a late link until its first won race. The relayer reads only a few batches
	// meanwhile and does not subscribe, because the sender may be what is late.
	isTentative bool
	// A tentative relayer does not yield before the receiver has the batches below lateEnd, for which it took over.
	lateEnd uint64
	// isScoring is set once a poll has given an active relayer the receiver's position.
	isScoring bool
	// duplicateCount is the number of lost races since the last poll.
	duplicateCount int

	nextNoticeAt, handicapUntil, returnAt, returnDelay time.Duration
}

// getDeliveryDelay returns the time from a batch's creation until it is expected to be deliverable.
func (l *link) getDeliveryDelay() time.Duration {
	if window := l.profile.Link.ChallengeWindow; window > 0 {
		return window.Std() + claimAllowance
	}
	return 0
}

// countLateBatches returns the number of batches that the receiver lacks and that were deliverable at deliverableAt.
func (l *link) countLateBatches(deliverableAt time.Duration) int {
	createdAt := deliverableAt - l.getDeliveryDelay()
	end := max(l.history.getOutboxEnd(createdAt), l.base)
	if l.headSample.listedAt <= createdAt {
		end = max(end, l.headSample.end)
	}
	return int(min(end-l.base, math.MaxInt32))
}

// sampleHead reads the time of the receiver's next batch on a link with a window, if the relayer has not listed its creation.
func (l *link) sampleHead(hasAdvanced bool) {
	now, head := l.host.Env.Elapsed(), l.base
	if !l.isWatched() || l.getDeliveryDelay() == 0 || len(l.history) == 0 || head >= l.history[0].end || head+1 == l.headSample.end ||
		l.history[0].listedAt <= now-l.getDeliveryDelay() || hasAdvanced && now < l.headSampleDueAt {
		return
	}
	l.headSampleDueAt = now + lagTimeout
	l.sender.ledger.ReadPositions(l.id, head, 1, func(positions []ir.Checkpoint, _ *ir.Error) {
		if len(positions) == 0 {
			return
		}
		age := l.sender.ledger.GetBlockTime().Sub(positions[0].Time).Std() - l.sender.getFinalityDelay()
		l.headSample = outboxSample{end: head + 1, listedAt: l.host.Env.Elapsed() - age}
		// A link that advances has passed the sample by the next poll.
		if l.isWatched() && age >= l.getDeliveryDelay()+stallTimeout {
			l.takeOver(causeLagging)
			l.requestPoll()
		}
	})
}

// countRaces counts who has delivered the batches from base to head, which the receiver has admitted.
func (l *link) countRaces(head uint64, polled poll) (winCount, lossCount int, isLastLost bool) {
	for _, admitted := range l.entries[:min(head-l.base, uint64(len(l.entries)))] {
		switch {
		case admitted.submissionCount == 0:
		case admitted.refusalCount == admitted.submissionCount:
			lossCount, isLastLost = lossCount+1, true
		case admitted.delivery.Sequence <= polled.highestSent: // The refusal of a later submission may follow the answer.
			winCount, isLastLost = winCount+1, false
		}
	}
	lossCount = max(lossCount, l.duplicateCount)
	// The receiver may also have skipped sequences that precede the outbox.
	if unsentFirst := max(l.base, l.first, l.highestSent+1); unsentFirst < head {
		lossCount, isLastLost = lossCount+int(min(head-unsentFirst, 2*agent.MaxRaceScore)), true
	}
	return winCount, lossCount, isLastLost || winCount == 0 && lossCount > 0
}

// scoreRaces accounts for the batches from base to head before they leave the queue, and reports whether to yield.
func (l *link) scoreRaces(head uint64, polled poll) (shouldYield bool) {
	defer func() { l.isScoring, l.duplicateCount = l.isActive, 0 }()
	if !l.isScoring || head < l.base || len(l.profile.GetRelayers()) < 2 {
		return false
	}
	winCount, lossCount, isLastLost := l.countRaces(head, polled)
	if l.isTentative && winCount > 0 {
		l.isTentative = false
		l.sender.updateSubscription()
		l.sender.listOutboxes()
	}
	isLastLost = isLastLost && (!l.isTentative || head >= l.lateEnd)
	// While a ledger bounds the link, each relayer wins about half of the races, and the second only adds load.
	switch {
	case l.backoff > 0:
		return l.rank > 0 && lossCount > 0
	case l.rank > 0 && l.isDelayed(head):
		l.race.Score = min(l.race.Score, maxDelayedScore)
		return l.race.AddScore(winCount-agent.RaceWeight*lossCount, isLastLost)
	default:
		return l.race.AddScore(agent.RaceWeight*winCount-lossCount, isLastLost)
	}
}

// isDelayed reports whether this relayer is late too: a leader answers it slowly, or the batch head has waited here.
func (l *link) isDelayed(head uint64) bool {
	remaining := l.entries[min(head-l.base, uint64(len(l.entries))):]
	return l.getLedgerDelay() > 2*agent.LateThreshold ||
		len(remaining) > 0 && remaining[0].isReady && l.host.Env.Elapsed()-remaining[0].readyAt > agent.LateThreshold
}

// getLedgerDelay returns the sum of the last two round trips to each of the link's leaders.
func (l *link) getLedgerDelay() time.Duration {
	return l.sender.listingDurations.GetSum() + l.receiver.pollDurations.GetSum()
}

// updateLateness follows the answer to polled, by which the receiver has admitted advancedCount further batches.
func (l *link) updateLateness(advancedCount uint64, polled poll) {
	threshold := agent.LateThreshold + l.getLedgerDelay()
	l.race.RecordPoll(l.countLateBatches(polled.sentAt-threshold), int(min(advancedCount, math.MaxInt32)))
	if l.isLatenessExpected {
		l.race.Tolerate(l.countLateBatches(polled.sentAt))
	}
	if advancedCount > 0 || l.isLatenessExpected {
		l.advancedAt = l.host.Env.Elapsed()
	}
	if l.race.LateCount == 0 || l.race.LateCount < l.lowestLateCount || l.isLatenessExpected {
		l.lowestLateCount, l.caughtUpAt = l.race.LateCount, l.host.Env.Elapsed()
	}
	l.isLatenessExpected, l.isStallExpected = false, l.isStallExpected && l.race.LateCount > 0
}

// takeOverIfLate activates a passive relayer whose poll has found too many late batches.
func (l *link) takeOverIfLate(polled poll) {
	isOverdue := func(improvedAt, timeout time.Duration) bool {
		since := polled.sentAt - l.host.ScaleTakeoverDelay(timeout)
		return improvedAt <= since && l.countLateBatches(since) > 0
	}
	switch {
	case l.isActive || !l.isServed() || l.race.LateCount == 0 || l.sender.ledger.HasNewLeader():
		return
	case l.race.IsTooLate(l.host):
		l.takeOver(causeLate)
	case !l.isStallExpected && isOverdue(l.advancedAt, stallTimeout):
		l.takeOver(causeStalled)
	case isOverdue(l.caughtUpAt, lagTimeout):
		l.takeOver(causeLagging)
	default:
		return
	}
	l.isSynced, l.isScoring = true, true
}

// returnIfDue lets a primary that has yielded race again.
func (l *link) returnIfDue() {
	if l.rank == 0 && !l.isActive && l.isServed() && l.host.Env.Elapsed() >= l.returnAt {
		l.takeOver(causeReturn)
		l.requestPoll()
	}
}

// isOnTrial reports whether a primary has just returned. It then polls even if no publication reaches it.
func (l *link) isOnTrial() bool {
	return l.isActive && l.cause == causeReturn && l.host.Env.Elapsed() < l.activatedAt+minReturnDelay
}

// setRank follows a change of the registry or of the delegation.
func (l *link) setRank(rank int) {
	l.rank = rank
	switch {
	case !l.isServed() || rank > 0 && l.first >= l.next:
		l.setActive(false)
	case rank > 0: // The other relayer may need time to start, or be stalled, so this one stays until it loses a race.
		l.race.Score, l.isScoring = 0, false
	case !l.isActive || l.isTentative:
		l.takeOver(causeRank)
	}
	l.requestPoll()
}

func (l *link) takeOver(cause takeoverCause) {
	l.host.Env.Logger().Info("taking over a link", "link", l.host.Registry().FormatLink(l.id), "cause", cause,
		"sequence", l.base, "late_batches", l.race.LateCount)
	l.cause, l.race.Score, l.activatedAt = cause, returnScore, l.host.Env.Elapsed()
	if l.isTentative = cause != causeReturn && cause != causeRank; l.isTentative {
		l.race.Score, l.lateEnd = 0, l.base+uint64(min(l.race.LateCount, lossWindow))
	}
	l.window = min(l.window, lossWindow)
	l.setActive(true)
}

func (l *link) yield() {
	now := l.host.Env.Elapsed()
	l.host.Env.Logger().Info("yielding a link to the faster relayer", "link", l.host.Registry().FormatLink(l.id),
		"active_ms", (now - l.activatedAt).Milliseconds(), "late_batches", l.race.LateCount)
	l.race.RecordYield()
	l.isStallExpected = l.isStallExpected || l.cause == causeStalled && l.race.LateCount > 0
	l.lowestLateCount, l.caughtUpAt = l.race.LateCount, now
	if now-l.activatedAt >= maxReturnDelay {
		l.returnDelay = 0
	}
	l.returnDelay = min(max(2*l.returnDelay, minReturnDelay), maxReturnDelay)
	// The links of a shard return together, because each of them needs the publications of all.
	l.returnAt = (now + l.returnDelay*3/2).Truncate(l.returnDelay)
	l.setActive(false)
}

// handleLostRace runs when the other relayer has delivered a batch first. A primary tells the standby, because one that
// wins every race notices none.
func (l *link) handleLostRace() {
	now := l.host.Env.Elapsed()
	l.handicapUntil = now + handicapPeriod
	if l.duplicateCount++; l.duplicateCount > l.race.Score {
		l.requestPoll()
	}
	if l.rank == 0 && now >= l.nextNoticeAt {
		l.nextNoticeAt = now + noticeInterval
		frame := wire.AppendUint(agent.StartFrame(agent.FrameYield), l.id)
		for _, name := range l.profile.GetRelayers() {
			if name != l.host.Env.Name() {
				l.host.Env.Send(name, frame)
			}
		}
	}
}

func (l *link) handleRaceNotice(from string) {
	if slices.Contains(l.profile.GetRelayers(), from) {
		l.handicapUntil = l.host.Env.Elapsed() + handicapPeriod
	}
}

// getHandicap returns the delay of a batch that becomes deliverable now.
func (l *link) getHandicap() time.Duration {
	if l.rank == 0 || l.host.Env.Elapsed() >= l.handicapUntil {
		return 0
	}
	return l.host.ScaleTakeoverDelay(standbyHandicap)
}
