package ledgerclient

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// maxWallLead is how far the wall clock may be ahead of block time before queries need a Raft round.
const maxWallLead = 250 * time.Millisecond

// clockPeriod is the least time for which a sample of the ledger's time is used. The greatest is twice that,
// unless no other sample arrives.
const clockPeriod = 5 * time.Second

// ledgerClock estimates a ledger's time minus the local monotonic time. Each sample is too low by its frame's
// delay, so the highest recent one is the best.
type ledgerClock struct {
	// offset is the maximum of the current and the previous period, and periodOffset that of the current one.
	offset, periodOffset time.Duration
	// periodEnd is 0 before the first sample.
	periodEnd time.Duration
}

func (c *ledgerClock) addSample(ledgerTime, now time.Duration) {
	sample := ledgerTime - now
	if c.periodEnd == 0 || now >= c.periodEnd+clockPeriod {
		c.periodOffset = sample
	}
	if now >= c.periodEnd {
		c.offset, c.periodOffset, c.periodEnd = c.periodOffset, sample, now+clockPeriod
	}
	c.offset, c.periodOffset = max(c.offset, sample), max(c.periodOffset, sample)
}

// GetTime returns the ledger's block time, which no step of the local wall clock affects. Until a leader has
// answered, it returns the wall clock.
func (c *Client) GetTime() time.Time {
	if c.clock.periodEnd == 0 {
		return c.env.Now()
	}
	return time.Unix(0, 0).Add(c.env.Elapsed() + c.clock.offset)
}

// getRequestTime returns clientwire.Request.Time. The wall clock counts too, because all samples may be from
// a leader whose clock has stopped.
func (c *Client) getRequestTime() ir.Time {
	milliseconds := max(c.env.Now().Add(-maxWallLead).UnixMilli(), 0)
	if c.clock.periodEnd != 0 {
		milliseconds = max(milliseconds, c.GetTime().UnixMilli())
	}
	return ir.Time(milliseconds)
}
