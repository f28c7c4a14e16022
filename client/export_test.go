package client

import "time"

// BackdatePolls makes the client's revision polls older by age.
func (c *Client) BackdatePolls(age time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ledger, poll := range c.polls {
		poll.startedAt = poll.startedAt.Add(-age)
		c.polls[ledger] = poll
	}
}
