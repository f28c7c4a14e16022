package client

import (
	"maps"
	"slices"
	"time"
)

// BackdatePolls makes the client's revision polls older by age.
func (c *Client) BackdatePolls(age time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ledger, poll := range c.polls {
		poll.startedAt = poll.startedAt.Add(-age)
		c.polls[ledger] = poll
	}
}

// WaitForGaps returns once only its gap keeps each barrier active.
func (c *Client) WaitForGaps() {
	c.waitForBarriers(func(barrier *channelBarrier) bool {
		return barrier.referenceCount.Load() == 1 && barrier.gap.Load() != nil
	})
}

// WaitForBlockedSends returns once a write waits at each active barrier.
func (c *Client) WaitForBlockedSends() {
	c.waitForBarriers(func(barrier *channelBarrier) bool {
		barrier.mutex.Lock()
		defer barrier.mutex.Unlock()
		return barrier.changed != nil
	})
}

func (c *Client) waitForBarriers(condition func(*channelBarrier) bool) {
	c.barriers.mutex.Lock()
	barriers := slices.Collect(maps.Values(c.barriers.active))
	c.barriers.mutex.Unlock()
	for _, barrier := range barriers {
		for barrier.isActive() && !condition(barrier) {
			time.Sleep(time.Millisecond)
		}
	}
}
