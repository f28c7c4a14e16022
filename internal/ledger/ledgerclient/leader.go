package ledgerclient

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
)

const (
	// A client that expects a frame asks for the leader's status at the last tick before maxSilentTickCount.
	connectedTickInterval = 400 * time.Millisecond
	maxSilentTickCount    = 3
	// A subscription, which the leader forgets after 12 s, is renewed with the first query after minRenewalInterval.
	// The renewal and the status then need no socket writes of their own.
	minRenewalInterval = 400 * time.Millisecond
	maxRenewalInterval = 4 * time.Second
	// The search interval grows by minSearchInterval with every second pass over the replicas.
	minSearchInterval = 50 * time.Millisecond
	maxSearchInterval = 400 * time.Millisecond
	// releaseDelay is how long a leader must last before the followers' connections are closed, so
	// that repeated searches do not cost an overloaded ledger new handshakes.
	releaseDelay = 15 * time.Second
)

// leaderSearch is a client's view of who leads. The client asks one replica at a time, and keeps
// only the leader's connection from releaseDelay after the search.
type leaderSearch struct {
	// target is the index of the leader or, without hasLeader, of the replica that was asked last.
	target          int
	hasLeader       bool
	term            uint64
	attemptCount    int
	hasFollowedHint bool
	silentTickCount int
	renewedAt       time.Duration
	// isStatusDue is set from a renewal until the target's next status.
	isStatusDue bool
	// searchStartedAt is the monotonic time of the current search's first attempt.
	searchStartedAt time.Duration
	// proxy names the replica through which the leader is reached, or is empty. It applies only with hasLeader.
	proxy string
	// timer is nil while the client is idle.
	timer        actor.Timer
	releaseTimer actor.Timer
}

// Disconnect is the hint that the connection to peer broke.
func (c *Client) Disconnect(peer string) {
	if c.hasLeader && peer == c.getNextHop() {
		c.startSearch()
	}
}

// activate starts the keep-alive of an idle client and reports whether the client was idle. A search that has found no
// leader starts a new pass over the replicas at its last interval.
func (c *Client) activate() bool {
	if c.timer != nil || c.isClosed {
		return false
	}
	c.silentTickCount, c.searchStartedAt = 0, c.env.Elapsed()
	c.attemptCount -= c.attemptCount % len(c.replicas)
	c.sendSubscription()
	c.scheduleTick()
	return true
}

func (c *Client) stopTimer() {
	if c.timer != nil {
		c.timer.Stop()
		c.timer = nil
	}
}

func (c *Client) scheduleTick() {
	c.stopTimer()
	interval := actor.GetDelayToPhase(c.env, connectedTickInterval, 0)
	if !c.hasLeader {
		interval = min(minSearchInterval*time.Duration(1+c.attemptCount/(2*len(c.replicas))), maxSearchInterval)
	}
	c.timer = c.env.After(interval, c.handleTick)
}

func (c *Client) handleTick() {
	c.expireRequests()
	if c.isClosed || len(c.requests) == 0 && len(c.subscriptions) == 0 {
		c.timer = nil
		return
	}
	c.silentTickCount++
	if !c.expectsFrame() {
		c.silentTickCount = 0
	}
	switch {
	case !c.hasLeader || c.silentTickCount >= maxSilentTickCount:
		c.askNextReplica()
	case c.silentTickCount == maxSilentTickCount-1 || c.env.Elapsed()-c.renewedAt >= maxRenewalInterval:
		c.sendSubscription()
	}
	c.scheduleTick()
}

// expectsFrame reports whether the leader's silence is a sign of its failure.
func (c *Client) expectsFrame() bool {
	return c.isStatusDue || c.queuedBytes > 0 || c.needsKeepAlives()
}

// needsKeepAlives reports whether the client waits for publications. The leader then sends a frame at least every
// 600 ms.
func (c *Client) needsKeepAlives() bool {
	return slices.ContainsFunc(c.subscriptions, func(s *subscription) bool { return !s.topic.IsDeferred() })
}

func (c *Client) startSearch() {
	c.hasLeader = false
	if c.timer != nil {
		c.askNextReplica()
		c.scheduleTick()
	}
}

// askNextReplica rotates by attemptCount, so that hints to a dead leader cannot trap the search.
func (c *Client) askNextReplica() {
	c.hasLeader, c.hasFollowedHint = false, false
	if c.attemptCount == 0 {
		c.searchStartedAt = c.env.Elapsed()
	}
	c.attemptCount++
	if next := c.attemptCount % len(c.replicas); next != c.target {
		c.target = next
	} else {
		c.attemptCount++
		c.target = c.attemptCount % len(c.replicas)
	}
	c.sendSubscription()
}

// sendSubscription sends the current topics to the target, which answers with its status.
func (c *Client) sendSubscription() {
	if c.isClosed {
		return
	}
	var topics []byte
	for _, subscriber := range c.subscriptions {
		if !slices.Contains(topics, byte(subscriber.topic)) {
			topics = append(topics, byte(subscriber.topic))
		}
	}
	c.renewedAt, c.isStatusDue = c.env.Elapsed(), true
	renewal := clientwire.Request{Kind: clientwire.KindSubscribe, Ledger: c.ledger, Payload: topics}
	if !c.needsKeepAlives() {
		renewal.ID = clientwire.NoKeepAlivesID
	}
	c.sendToTarget(renewal.Encode())
	if c.hasProxy() {
		// An answer ends the use of the proxy.
		c.env.Send(c.replicas[c.target], c.encodeProbe())
	}
}

func (c *Client) handleStatus(replicaIndex int, proxy string, status clientwire.Status) {
	leaderIndex := int(status.Leader) - 1
	c.isStatusDue = c.isStatusDue && replicaIndex != c.target
	isSearchLate := c.attemptCount > 0 && c.env.Elapsed()-c.searchStartedAt >= proxyDelay
	if isSearchLate && leaderIndex >= 0 && leaderIndex != replicaIndex && proxy == "" {
		c.sendThroughProxy(c.replicas[replicaIndex], leaderIndex, c.encodeProbe())
	}
	switch {
	case leaderIndex == replicaIndex:
		c.clock.addSample(status.Time, c.env.Elapsed())
		if status.Term > c.term || !c.hasLeader || status.Term == c.term && c.hasProxy() && proxy == "" {
			c.adoptLeader(leaderIndex, proxy, status.Term)
		}
	case replicaIndex != c.target:
	case leaderIndex >= 0 && !c.hasFollowedHint && c.timer != nil:
		c.hasLeader = false
		c.hasFollowedHint = true
		c.target = leaderIndex
		c.sendSubscription()
		c.scheduleTick()
	case c.hasLeader:
		c.startSearch()
	}
}

// scheduleRelease closes, after releaseDelay, the connections that a finished search has opened. A
// search that lasts for an election reaches every replica.
func (c *Client) scheduleRelease() {
	if c.releaseTimer != nil {
		c.releaseTimer.Stop()
	}
	c.releaseTimer = c.env.After(releaseDelay, func() {
		for index, replica := range c.replicas {
			if c.hasLeader && index != c.target && replica != c.proxy {
				c.env.ReleaseConnection(replica)
			}
		}
	})
}

func (c *Client) adoptLeader(leaderIndex int, proxy string, term uint64) {
	c.target, c.proxy, c.term, c.hasLeader = leaderIndex, proxy, term, true
	c.attemptCount = 0
	c.silentTickCount = 0
	c.hasFollowedHint = false
	c.scheduleRelease()
	if c.timer != nil {
		// A new leader also sends its status unasked, without having the subscription.
		c.sendSubscription()
		c.scheduleTick()
	}
	for _, pending := range c.requests {
		c.sendRequest(pending)
	}
	for _, changed := range c.watchers {
		if !c.isClosed {
			changed()
		}
	}
}
