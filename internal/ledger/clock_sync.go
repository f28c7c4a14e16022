package ledger

import (
	"slices"
	"time"
)

// After a reboot of all machines, clocks that are ahead look like a longer outage, and would expire messages early. A
// time service corrects them soon. So if no ledger has measured the outage, the leader's check of the time also waits
// until a majority of the members no longer report Config.AwaitsClockSync.

// unsynchronizedPeriod is how long one report counts. It outlasts the arrival of the corrected clock's samples.
const unsynchronizedPeriod = 5 * heartbeatInterval

// reportUnsynchronizedClock repeats this replica's report until its clock is synchronized.
func (r *Replica) reportUnsynchronizedClock() {
	if r.config.AwaitsClockSync == nil || !r.config.AwaitsClockSync() {
		return
	}
	r.recordUnsynchronizedClock(r.self)
	for _, peer := range r.peers {
		r.sendUnsynchronizedClock(peer)
	}
	r.env.After(heartbeatInterval, func() { r.runEvent(r.reportUnsynchronizedClock) })
}

func (r *Replica) recordUnsynchronizedClock(m *member) {
	m.unsynchronizedUntil = r.env.Elapsed() + unsynchronizedPeriod
}

func (r *Replica) isUnsynchronized(m *member) bool { return r.env.Elapsed() < m.unsynchronizedUntil }

// sendUnsynchronizedClock also precedes the first answer to a peer that has started, which may soon lead.
func (r *Replica) sendUnsynchronizedClock(peer *member) {
	if r.isUnsynchronized(r.self) {
		r.env.Send(peer.name, r.startPeerFrame(peer, frameUnsynchronized, 0))
	}
}

// awaitsClockSync reports whether a leader that checks its time has neither a synchronized majority nor a witness
// whose time is checked.
func (p *witnessPoll) awaitsClockSync() bool {
	r, synchronizedCount := p.replica, 0
	for _, m := range r.members {
		if !r.isUnsynchronized(m) {
			synchronizedCount++
		}
	}
	return p.isCheckingTime() && synchronizedCount < r.majority &&
		!slices.Contains(p.wait.timeSkipped, r.config.Ledger) &&
		!slices.ContainsFunc(p.witnesses, func(w *polledWitness) bool { return w.hasTimeAtStage(stageTimeAgreed) })
}

// allowSyncStep lets a time that no block has yet follow the synchronization of clocks that were behind.
func (r *Replica) allowSyncStep(low, now time.Duration) {
	if step := low - r.clock.stampOffset; step > maxClockStep && r.proposer.witnesses.isCheckingTime() &&
		slices.ContainsFunc(r.members, r.isUnsynchronized) {
		r.clock.limit.allowStep(step, now)
	}
}
