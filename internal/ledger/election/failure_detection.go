package election

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/group"
)

// A short election timeout would depose the leaders of idle or overloaded ledgers for every stall. It therefore applies
// only to a busy ledger whose log grows without pauses: there a stall is rare, and a failover is urgent.
// The leader and its followers see the same appends, so they need no frame to agree on it.
const (
	// A timer that is maxSteadyLateness late shows that the machine is short of CPU, and counts as a gap.
	maxSteadyLateness = 60 * time.Millisecond
	// The leader of a steady log skips no heartbeat, so only a stall of 300 ms or more can depose it.
	shortElectionTimeout = group.HeartbeatInterval + 300*time.Millisecond
	shortLeaderLease     = shortElectionTimeout - 2*campaignStagger
)

// RecordLeaderContact postpones the campaign and renews the lease.
func (e *Election) RecordLeaderContact() {
	now := e.env.Elapsed()
	timeout, lease := e.timeout, leaderLease
	if e.node.GetLeader() != nil && e.node.IsLogSteady() {
		timeout, lease = shortElectionTimeout+e.getCampaignStagger(), shortLeaderLease
	}
	e.campaignAt, e.leaseEnd, e.campaignCount, e.probeTimeoutAt = now+timeout, now+lease, 0, 0
	if e.campaignAt < e.timer.GetTime() {
		e.scheduleCampaign(timeout)
	}
	e.hasShortTimeout = lease == shortLeaderLease
}

// recordTimerLateness restores the long timeouts of a replica that has stalled itself: its leader may only have done so too.
func (e *Election) recordTimerLateness(lateness time.Duration) {
	if lateness < maxSteadyLateness {
		return
	}
	if e.node.RecordStall(); e.hasShortTimeout {
		e.campaignAt, e.leaseEnd = e.campaignAt+e.timeout-shortElectionTimeout, e.leaseEnd+leaderLease-shortLeaderLease
		e.hasShortTimeout = false
	}
}

// IsFirstToCampaign reports whether this follower of a known leader has the shortest timeout under a steady log.
func (e *Election) IsFirstToCampaign() bool { return e.getCampaignStagger() == 0 }

// getCampaignStagger returns this follower's delay among those that lose the leader at the same time.
func (e *Election) getCampaignStagger() time.Duration {
	rank := (e.group.Self.Index - e.node.GetLeader().Index - 1 + len(e.group.Members)) % len(e.group.Members)
	return time.Duration(rank) * campaignStagger
}
