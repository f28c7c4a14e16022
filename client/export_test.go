package client

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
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

// ReviseLedger installs a copy of the registry in which change has edited the ledger called name.
// An edit in place would race with the goroutines of a client that has been used.
func (c *Client) ReviseLedger(name string, change func(*registry.Ledger)) error {
	records := *c.Registry().Records()
	records.Ledgers = slices.Clone(records.Ledgers)
	change(&records.Ledgers[slices.IndexFunc(records.Ledgers, func(ledger registry.Ledger) bool { return ledger.Name == name })])
	next, err := registry.New(&registry.Manifest{Version: registry.Version, Network: c.Registry().Network(), Records: records})
	if err == nil {
		c.registry.Store(next)
	}
	return err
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

// AddKeyedWrites makes the client count count further keyed writes to ledger as in flight.
func (c *Client) AddKeyedWrites(ledger ir.LedgerID, count int64) {
	c.getKeyedLimit(ledger).writeCount.Add(count)
}

// CountWaiters returns the number of sequences for which a streamWatch has a waiter.
func (c *Client) CountWaiters() (count int) {
	c.watches.mutex.Lock()
	defer c.watches.mutex.Unlock()
	for _, watch := range c.watches.byStream {
		count += len(watch.waiters)
	}
	return count
}

// SetDialer makes every client open its connections with dial.
func SetDialer(dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	dialContext = dial
}
