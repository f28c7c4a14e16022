package ledger

import (
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/consensus"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/ir"
)

// A planned handover is an ordinary election that the leader asks one follower to start. So the recovery rule's floor
// applies to its votes, and the read lease, which assumes nothing about the time of an election, holds across it.

const (
	// A leader continues after handoverTimeout if its successor is silent or has not campaigned on request. Otherwise it
	// waits up to maxHandoverDuration, because a leader that lacks CPU needs that long to commit its log.
	handoverTimeout, maxHandoverDuration = 600 * time.Millisecond, 3 * time.Second
	// maxOwnWriteWait bounds the wait for the leader's own log write, without which its clients get an unknown result.
	maxOwnWriteWait = 100 * time.Millisecond
)

// handover is a leader's planned transfer of the leadership. While successor is set, the leader holds new transactions
// and adds no block to its log, because a voter with a longer log would refuse the successor.
type handover struct {
	successor           *group.Member
	startedAt           time.Duration
	isCampaignRequested bool
	timer               eventloop.Deadline
}

func (p *proposer) startHandover(successor *group.Member) {
	r, now := p.replica, p.replica.env.Elapsed()
	r.counters.Handovers++
	p.reportsDueAt = min(p.reportsDueAt, now)
	p.flushReports()
	p.flushProposals()
	p.handover = handover{successor: successor, startedAt: now}
	p.restartHandoverTimer()
}

func (p *proposer) restartHandoverTimer() {
	r, h := p.replica, &p.handover
	r.env.SetDeadline(&h.timer, r.env.Elapsed()+handoverTimeout, func() {
		isResponsive := r.node.GetFollower(h.successor).SilentTickCount < consensus.ShortSilentTickCount
		if isResponsive && !h.isCampaignRequested && r.env.Elapsed() < h.startedAt+maxHandoverDuration {
			p.restartHandoverTimer()
		} else {
			*h = handover{}
		}
	})
}

// advanceHandover makes the successor campaign once it has the whole log and that is committed.
func (p *proposer) advanceHandover() {
	r, h := p.replica, &p.handover
	if h.successor == nil || h.isCampaignRequested || r.node.GetCommitIndex() < r.node.GetProposedIndex() ||
		r.node.IsWriting() && r.env.Elapsed() < h.startedAt+maxOwnWriteWait {
		return
	}
	if match, _ := r.node.GetMatch(h.successor); match >= r.node.GetCommitIndex() {
		h.isCampaignRequested = true
		r.node.RequestCampaign(h.successor)
		// The clients then reach the successor while it campaigns.
		p.held.failClients(ir.Errorf(ir.CodeNotLeader, "replica %s hands ledger %d over; send the request to %s",
			r.group.Self.Name, r.config.Ledger, h.successor.Name))
		p.restartHandoverTimer()
	}
}
