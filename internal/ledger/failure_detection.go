package ledger

import "time"

// A short election timeout would depose the leaders of idle or overloaded ledgers for every stall. It therefore applies
// only to a busy ledger whose log grows without pauses: there a stall is rare, and a failover is urgent.
// The leader and its followers see the same appends, so they need no frame to agree on it.
const (
	// The log is steady once it has grown by Config.BusyLogRate for minSteadyDuration, with no gap above maxSteadyGap.
	minSteadyDuration = 10 * time.Second
	maxSteadyGap      = 330 * time.Millisecond
	// A busy leader plans its appends at most maxBusyGap apart.
	maxBusyGap = maxSteadyGap - 20*time.Millisecond
	// Each rateWindow must have that rate, because a burst, which may stall the leader, can give it to the mean.
	rateWindow = 2 * time.Second
	// A timer that is maxSteadyLateness late shows that the machine is short of CPU, and counts as a gap.
	maxSteadyLateness = 60 * time.Millisecond
	// The leader of a steady log skips no heartbeat, so only a stall of 300 ms or more can depose it.
	shortElectionTimeout = heartbeatInterval + 300*time.Millisecond
	shortLeaderLease     = shortElectionTimeout - 2*campaignStagger
	shortSilentTickCount = 2
)

// A leader hands over after maxLateTickCount consecutive heartbeat ticks that are each a whole interval late. If all
// members are short of CPU that does not help, so it does so in only one term per lateHandoverInterval.
const (
	maxLateTickCount     = 5
	lateHandoverInterval = 30 * time.Second
)

// logGrowth measures the appends.
type logGrowth struct {
	// startedAt is the end of the last gap, or of the last window below the busy rate.
	startedAt, lastAt, windowStartedAt time.Duration
	windowByteCount                    int
	// isNearlyBusy is set if the last window had half of the busy rate, so that a growing load finds the gaps short.
	isNearlyBusy bool
}

func (g *logGrowth) recordAppend(byteCount, busyRate int, now time.Duration) {
	if window := now - g.windowStartedAt; window >= rateWindow {
		rate := float64(g.windowByteCount) / window.Seconds()
		if g.isNearlyBusy = 2*rate >= float64(busyRate); rate < float64(busyRate) {
			g.startedAt = now
		}
		g.windowStartedAt, g.windowByteCount = now, 0
	}
	if now-g.lastAt > maxSteadyGap {
		g.startedAt = now
	}
	g.lastAt, g.windowByteCount = now, g.windowByteCount+byteCount
}

// getEntrySpan returns the span of the next entry. That of a busy log is short whatever the finality delay, so that the
// log can be steady, and a failover loses few blocks. Such an entry is still large enough to share its fixed costs.
func (p *proposer) getEntrySpan() time.Duration {
	span := p.replica.config.EntrySpan
	if p.replica.election.growth.isNearlyBusy {
		return min(span, maxBusyGap-p.scheduler.GetInterval())
	}
	return span
}

func (r *Replica) isLogSteady() bool {
	g, now := &r.election.growth, r.env.Elapsed()
	return now-g.lastAt <= maxSteadyGap && now-g.startedAt >= minSteadyDuration
}

func (r *Replica) recordLeaderContact() {
	e, now := &r.election, r.env.Elapsed()
	timeout, lease := e.timeout, leaderLease
	if r.leader != nil && r.isLogSteady() {
		timeout, lease = shortElectionTimeout+r.getCampaignStagger(), shortLeaderLease
	}
	e.campaignAt, e.leaseEnd, e.campaignCount, e.probe = now+timeout, now+lease, 0, diskProbe{}
	if e.campaignAt < e.timer.at {
		r.scheduleCampaign(timeout)
	}
	e.hasShortTimeout = lease == shortLeaderLease
}

// recordTimerLateness restores the long timeouts of a replica that has stalled itself: its leader may only have done so too.
func (r *Replica) recordTimerLateness(lateness time.Duration) {
	e := &r.election
	if lateness < maxSteadyLateness {
		return
	}
	if e.growth.startedAt = r.env.Elapsed(); e.hasShortTimeout {
		e.campaignAt, e.leaseEnd = e.campaignAt+e.timeout-shortElectionTimeout, e.leaseEnd+leaderLease-shortLeaderLease
		e.hasShortTimeout = false
	}
}

// getCampaignStagger returns this follower's delay among those that lose the leader at the same time.
func (r *Replica) getCampaignStagger() time.Duration {
	rank := (r.self.index - r.leader.index - 1 + len(r.members)) % len(r.members)
	return time.Duration(rank) * campaignStagger
}

// getMaxSilentTickCount returns the number of ticks without a quorum after which this leader steps down, so that its
// clients look for the successor that the followers have elected by then.
func (r *Replica) getMaxSilentTickCount() int {
	if r.isLogSteady() {
		return shortSilentTickCount
	}
	return maxSilentTickCount
}

// checkTickLateness hands over if this leader's process runs too seldom to serve, and too often to be deposed.
func (r *Replica) checkTickLateness(lateness time.Duration) {
	e, now := &r.election, r.env.Elapsed()
	if e.lateTickCount++; lateness < heartbeatInterval {
		e.lateTickCount = 0
	} else if e.lateTickCount%maxLateTickCount == 0 && (e.lateTerm == r.hardState.Term || now >= e.nextLateHandoverAt) {
		e.lateTerm, e.nextLateHandoverAt = r.hardState.Term, now+lateHandoverInterval
		r.handOverAfterStall("its process")
	}
}
