package ledger

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A leader with much traffic sends heartbeats twice as often, which costs little because most are replaced by its
// appends. Its frames then permit the followers a short election timeout.
const (
	shortHeartbeatInterval = heartbeatInterval / 2
	shortElectionTimeout   = 400 * time.Millisecond
	shortLeaderLease       = 300 * time.Millisecond
	// An election does not help a ledger whose machines are all overloaded. So the long timeout applies for
	// newLeaderHoldoff after an election, and for stallHoldoff after a stall of the leader.
	newLeaderHoldoff = 3 * time.Second
	stallHoldoff     = 5 * time.Second
	logRateWindow    = time.Second

	// A stall adds extensionFactor times its excess over ordinaryStall to the election timeout, up to maxExtension.
	// The extension then shrinks by a second in each extensionDecayDivisor seconds.
	ordinaryStall         = 40 * time.Millisecond
	extensionFactor       = 5
	maxExtension          = 1500 * time.Millisecond
	extensionDecayDivisor = 5
)

// rateMeter measures bytes per second.
type rateMeter struct {
	rate, byteCount int
	windowStart     time.Duration
}

func (m *rateMeter) updateRate(now time.Duration) {
	if elapsed := now - m.windowStart; elapsed >= logRateWindow {
		*m = rateMeter{rate: int(float64(m.byteCount) / elapsed.Seconds()), windowStart: now}
	}
}

// updateFailureDetection runs at the heartbeat tick that was due at dueAt.
func (r *Replica) updateFailureDetection(dueAt time.Duration) {
	e, now := &r.election, r.env.Elapsed()
	r.consensus.logRate.updateRate(now)
	if now-dueAt > shortElectionTimeout/2 {
		e.longTimeoutUntil = now + stallHoldoff
	}
	r.self.permitsShortTimeout = r.consensus.logRate.rate >= r.config.BusyLogRate && now >= e.longTimeoutUntil
	if r.self.permitsShortTimeout {
		// The followers keep the short timeout until a frame ends it.
		e.shortHeartbeatsUntil = now + shortElectionTimeout
	}
	if now < e.shortHeartbeatsUntil {
		r.setDeadline(&e.extraHeartbeatTimer, now+shortHeartbeatInterval, func(r *Replica) {
			r.checkDeposition(now + shortHeartbeatInterval)
			r.stepLocal(pb.MsgBeat)
		})
	}
	r.checkDeposition(dueAt)
}

// checkDeposition notes whether the followers' election timeout had passed at dueAt. The leader then turns its clients
// away, which is cheap to undo, but steps down only later. A stall of its own does not count.
func (r *Replica) checkDeposition(dueAt time.Duration) {
	timeout := minElectionTimeout
	if dueAt < r.election.shortHeartbeatsUntil {
		timeout = shortElectionTimeout
	}
	r.election.mayBeDeposed = !r.hasHeardMajoritySince(dueAt - timeout)
}

func (r *Replica) hasHeardMajoritySince(since time.Duration) bool {
	heardCount := 1
	for _, peer := range r.peers {
		if peer.clock.monotonic.isSampledSince(since) {
			heardCount++
		}
	}
	return heardCount >= r.majority
}

// isHeartbeatDue reports whether a follower that got its last message at sentAt needs a heartbeat.
func (e *election) isHeartbeatDue(sentAt, now time.Duration) bool {
	if now < e.shortHeartbeatsUntil {
		return now-sentAt >= shortHeartbeatInterval*4/5
	}
	return now-sentAt >= heartbeatInterval*4/5
}

// timeoutExtension lengthens a follower's timeouts after short stalls of itself or its leader, which precede the long
// stalls of an overload. The zero value is valid.
type timeoutExtension struct{ peak, peakAt time.Duration }

func (x *timeoutExtension) getDuration(now time.Duration) time.Duration {
	return max(x.peak-(now-x.peakAt)/extensionDecayDivisor, 0)
}

func (x *timeoutExtension) recordStall(stall, now time.Duration) {
	if extension := min(extensionFactor*(stall-ordinaryStall), maxExtension); extension > x.getDuration(now) {
		x.peak, x.peakAt = extension, now
	}
}

func (r *Replica) recordLeaderContact() {
	e, now := &r.election, r.env.Elapsed()
	if e.contactTerm == r.hardState.Term {
		e.extension.recordStall(now-e.contactDueAt, now)
	}
	timeout, lease, interval := e.timeout, leaderLease, heartbeatInterval
	if r.leader.permitsShortTimeout {
		timeout, lease, interval = shortElectionTimeout+r.getCampaignStagger(), shortLeaderLease, shortHeartbeatInterval
	}
	// The leader skips a heartbeat that closely follows an append.
	e.contactTerm, e.contactDueAt = r.hardState.Term, now+interval*9/5
	extension := e.extension.getDuration(now)
	e.campaignAt, e.leaseEnd, e.campaignCount = now+timeout+extension, now+lease+extension, 0
	if e.campaignAt < e.timer.at {
		r.scheduleCampaign(e.campaignAt - now)
	}
}

// getCampaignStagger returns this follower's delay among those that lose the leader at the same time.
func (r *Replica) getCampaignStagger() time.Duration {
	rank := (r.self.index - r.leader.index - 1 + len(r.members)) % len(r.members)
	return time.Duration(rank) * campaignStagger
}
