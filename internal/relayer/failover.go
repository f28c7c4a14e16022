package relayer

import (
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// takeoverDelay is how long a batch stays deliverable per preceding relayer before a standby
	// takes over. Finding the stall takes up to three ticks before that.
	takeoverDelay = 400 * time.Millisecond
	// lagTimeout is how long after a batch should be deliverable, per preceding relayer, a standby
	// takes over a link that advances but has not reached that batch.
	lagTimeout = 5 * time.Second
	// In the last speedCheckPeriod of that timeout, a standby compares positions that are speedSampleInterval apart.
	// It restarts the timeout if the link delivers at least minCatchUpSpeed times as fast as the batches were made.
	speedCheckPeriod, speedSampleInterval = 3 * time.Second, time.Second
	minCatchUpSpeed                       = 1.15
	// noticeInterval is the least time between a primary's yield notices for one link.
	noticeInterval = 500 * time.Millisecond
	// A standby that must take over again within falseNoticePeriod of yielding ignores contention and the primary's
	// notices for distrustPeriod. A takeover from a slow primary can take over two lagTimeouts, because the primary
	// may just meet the first deadline.
	falseNoticePeriod = 3 * lagTimeout
	distrustPeriod    = time.Minute
)

// failover decides which of a link's relayers delivers.
type failover struct {
	// wasBehind is set if the receiver lacked a batch at the last poll, and isStalled if it has
	// admitted nothing since.
	wasBehind, isStalled bool
	// readyAt is when a batch last became deliverable.
	readyAt time.Duration
	// The receiver should have admitted the batches below lagSequence at lagDeadline.
	lagSequence uint64
	lagDeadline time.Duration
	// sampledTime is the checkpoint time of the batch that the receiver lacked at sampledAt.
	sampledTime ir.Time
	sampledAt   time.Duration

	nextNoticeAt, falseNoticeUntil, distrustUntil time.Duration
}

// checkLag reports whether the link advances too slowly, and then restarts the timeout.
func (l *link) checkLag(hasAdvanced bool, now time.Duration) bool {
	timeout := l.host.ScaleTakeoverDelay(time.Duration(l.rank) * lagTimeout)
	if l.base >= l.lagSequence {
		// The admission of a batch may wait for its claim's finality and window.
		l.lagSequence, l.lagDeadline = l.next, now+timeout
		if window := l.profile.Link.ChallengeWindow; window > 0 {
			l.lagDeadline += (window + l.profile.To.FinalityDelay).Std()
		}
	}
	if !hasAdvanced || now < l.lagDeadline-speedCheckPeriod {
		return false
	}
	if now < l.lagDeadline {
		l.checkCatchUpSpeed(now, timeout)
		return false
	}
	l.lagDeadline = now + timeout
	return true
}

// checkCatchUpSpeed postpones lagDeadline to timeout after now if the primary is delivering a paced backlog.
func (l *link) checkCatchUpSpeed(now, timeout time.Duration) {
	l.sender.ledger.ReadPositions(l.id, l.base, 1, func(positions []ir.Checkpoint, _ *ir.Error) {
		elapsed := now - l.sampledAt
		if len(positions) == 0 || elapsed < speedSampleInterval {
			return
		}
		speed := float64(positions[0].Time.Sub(l.sampledTime).Std()) / float64(elapsed)
		if l.sampledTime != 0 && elapsed < speedCheckPeriod && speed >= minCatchUpSpeed {
			l.lagDeadline = max(l.lagDeadline, now+timeout)
		}
		l.sampledTime, l.sampledAt = positions[0].Time, now
	})
}

// watchProgress makes a standby take over once the link stalls behind a deliverable batch, or lags.
func (l *link) watchProgress(hasAdvanced bool) {
	isBehind, now := l.base < l.next, l.host.Env.Elapsed()
	l.isStalled = isBehind && l.wasBehind && !hasAdvanced
	l.wasBehind = isBehind
	isOverdue := l.isStalled && len(l.entries) > 0 && l.entries[0].isReady &&
		now-l.readyAt >= l.host.ScaleTakeoverDelay(time.Duration(l.rank)*takeoverDelay)
	if isLagging := l.checkLag(hasAdvanced, now); !l.isServed() || !isOverdue && !isLagging {
		return
	}
	if now < l.falseNoticeUntil {
		l.distrustUntil = now + distrustPeriod
	}
	l.host.Env.Logger().Info("taking over a stalled link", "link", l.host.Registry().FormatLink(l.id), "sequence", l.base)
	l.window = min(l.window, lossWindow)
	l.setActive(true)
}

// handleContention runs when another relayer delivered a batch first. A standby yields. The primary
// tells the standbys to, because one that always wins the race sees no contention itself.
func (l *link) handleContention() {
	now := l.host.Env.Elapsed()
	if l.rank > 0 {
		l.handleYieldNotice() // A slow primary wins a race now and then too.
		return
	}
	if now >= l.nextNoticeAt {
		l.nextNoticeAt = now + noticeInterval
		frame := wire.AppendUint(agent.StartFrame(agent.FrameYield), l.id)
		for _, name := range l.profile.GetRelayers() {
			if name != l.host.Env.Name() {
				l.host.Env.Send(name, frame)
			}
		}
		l.requestPoll()
	}
}

func (l *link) handleYieldNotice() {
	if now := l.host.Env.Elapsed(); l.isActive && now >= l.distrustUntil {
		l.falseNoticeUntil, l.lagDeadline = now+falseNoticePeriod, max(l.lagDeadline, now+speedCheckPeriod)
		l.yield()
	}
}

func (l *link) yield() {
	l.host.Env.Logger().Info("yielding a link to another relayer", "link", l.host.Registry().FormatLink(l.id))
	l.setActive(false)
}
