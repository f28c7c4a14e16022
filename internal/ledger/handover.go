package ledger

import "time"

// A planned handover is an ordinary election that the leader asks one follower to start. So the recovery rule's floor
// applies to its votes, and the read lease, which assumes nothing about the time of an election, holds across it.

const (
	// handoverTimeout is the time after which a leader whose successor has not campaigned continues.
	handoverTimeout = 600 * time.Millisecond
	// maxOwnWriteWait bounds the wait for the leader's own log write, without which its clients get an unknown result.
	maxOwnWriteWait = 100 * time.Millisecond
)

// handover is a leader's planned transfer of the leadership. While successor is set, the leader holds new transactions
// and adds no block to its log, because a voter with a longer log would refuse the successor.
type handover struct {
	successor           *member
	startedAt           time.Duration
	isCampaignRequested bool
	timer               deadline
}

func (p *proposer) startHandover(successor *member) {
	r, now := p.replica, p.replica.env.Elapsed()
	r.counters.Handovers++
	p.reportsDueAt = min(p.reportsDueAt, now)
	p.flushReports()
	p.flushProposals()
	p.handover = handover{successor: successor, startedAt: now}
	r.setDeadline(&p.handover.timer, now+handoverTimeout, func(*Replica) { p.handover = handover{} })
}

// advanceHandover makes the successor campaign once it has the whole log and that is committed.
func (p *proposer) advanceHandover() {
	r, h := p.replica, &p.handover
	if h.successor == nil || h.isCampaignRequested || r.hardState.Commit < r.consensus.proposedIndex ||
		r.consensus.isWriting && r.env.Elapsed() < h.startedAt+maxOwnWriteWait {
		return
	}
	if id := h.successor.getRaftID(); r.node.Status().Progress[id].Match >= r.hardState.Commit {
		h.isCampaignRequested = true
		r.requestCampaign(id)
	}
}
