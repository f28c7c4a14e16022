package clock

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/group"
)

// After a reboot of all machines, clocks that are ahead look like a longer outage, and would expire messages early. A
// time service corrects them soon. So if no ledger has measured the outage, the leader's check of the time also waits
// until a majority of the members no longer report Config.AwaitsSync.

// unsynchronizedPeriod is how long one report counts. It outlasts the arrival of the corrected clock's samples.
const unsynchronizedPeriod = 5 * group.HeartbeatInterval

// ReportUnsynchronizedClock repeats this replica's report until its clock is synchronized.
func (c *Clock) ReportUnsynchronizedClock() {
	if c.awaitsSync == nil || !c.awaitsSync() {
		return
	}
	c.RecordUnsynchronizedClock(c.group.Self)
	for _, peer := range c.group.Peers {
		c.SendUnsynchronizedClock(peer)
	}
	c.env.After(group.HeartbeatInterval, func() { c.env.RunEvent(c.ReportUnsynchronizedClock) })
}

// RecordUnsynchronizedClock notes a report of m.
func (c *Clock) RecordUnsynchronizedClock(m *group.Member) {
	c.unsynchronizedUntil[m.Index] = c.env.Elapsed() + unsynchronizedPeriod
}

func (c *Clock) isUnsynchronized(m *group.Member) bool {
	return c.env.Elapsed() < c.unsynchronizedUntil[m.Index]
}

// SendUnsynchronizedClock also precedes the first answer to a peer that has started, which may soon lead.
func (c *Clock) SendUnsynchronizedClock(peer *group.Member) {
	if c.isUnsynchronized(c.group.Self) {
		c.env.Send(peer.Name, c.group.StartFrame(peer, group.FrameUnsynchronized, 0))
	}
}

// allowSyncStep lets a time that no block has yet follow the synchronization of clocks that were behind.
func (c *Clock) allowSyncStep(leader *LeaderState, low, now time.Duration) {
	if step := low - c.stampOffset; step > MaxClockStep && leader.IsCheckingTime &&
		slices.ContainsFunc(c.group.Members, c.isUnsynchronized) {
		c.limit.allowStep(step, now)
	}
}

// HasSynchronizedMajority reports whether a majority of the members do not await a time service.
func (c *Clock) HasSynchronizedMajority() bool {
	synchronizedCount := 0
	for _, m := range c.group.Members {
		if !c.isUnsynchronized(m) {
			synchronizedCount++
		}
	}
	return synchronizedCount >= c.group.Majority
}
