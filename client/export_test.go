package client

import (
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

// WaitForRecoveries returns once no channel has a recovery.
func (c *Client) WaitForRecoveries() {
	c.waitForChannels(func(entry *channelEntry) bool { return !entry.IsRecovering() })
}

// WaitForBlockedSends returns once a write waits at each channel with a recovery.
func (c *Client) WaitForBlockedSends() {
	c.waitForChannels(func(entry *channelEntry) bool { return !entry.IsRecovering() || entry.changed != nil })
}

// CountChannels returns the number of channels for which the client keeps state.
func (c *Client) CountChannels() int {
	c.channels.mutex.Lock()
	defer c.channels.mutex.Unlock()
	return len(c.channels.entries)
}

func (c *Client) waitForChannels(condition func(*channelEntry) bool) {
	for isDone := false; !isDone; time.Sleep(time.Millisecond) {
		c.channels.mutex.Lock()
		isDone = true
		for _, entry := range c.channels.entries {
			isDone = isDone && condition(entry)
		}
		c.channels.mutex.Unlock()
	}
}
