package optimisticagent

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

const (
	// claimInterval is the least time between two claim transactions on a link.
	// The checkpoints within it share one signature, and their windows start up to that much later.
	claimInterval = 60 * time.Millisecond
	// auditInterval is the time between the queries that confirm a link's claims.
	auditInterval = 500 * time.Millisecond
	// outboxPollInterval is the time between the polls that find batches whose publication was missed.
	outboxPollInterval = 2 * time.Second
)

// proposer claims the checkpoints of its links' batches, as the primary or as a standby.
type proposer struct {
	host      *agent.Host
	checker   *agent.Checker
	links     []*proposerLink
	linksByID map[ir.LinkID]*proposerLink

	isFlushScheduled bool
	nextFlushAt      time.Duration
}

func installProposer(host *agent.Host) {
	installed := &proposer{host: host, checker: agent.NewChecker(host), linksByID: map[ir.LinkID]*proposerLink{}}
	serveAssignments(host, optimistic.RoleProposer, installed.checker, installed.addLink)
}

func (p *proposer) addLink(assignment agent.Assignment) {
	link := &proposerLink{
		endpoint:    newEndpoint(p.host, assignment.Profile),
		proposer:    p,
		memberIndex: assignment.MemberIndex,
		isActive:    assignment.MemberIndex == 0,
	}
	if sender := link.sender; !slices.ContainsFunc(p.links, func(other *proposerLink) bool { return other.sender == sender }) {
		poll := func() { p.pollOutboxes(sender) }
		sender.Subscribe(linkquery.TopicWindowed, p.handlePublication)
		sender.WatchLeader(poll)
		p.host.Repeat(outboxPollInterval, poll)
	}
	p.links, p.linksByID[link.id] = append(p.links, link), link
	link.receiver.WatchLeader(link.rescanTail)
	p.host.Repeat(auditInterval, link.handleTick)
}

func (p *proposer) pollOutboxes(sender *agent.Ledger) {
	sender.ListOutboxes(func(outboxes []linkquery.Outbox, _ *ir.Error) {
		for _, outbox := range outboxes {
			if link := p.linksByID[outbox.Link]; link != nil && link.sender == sender {
				link.first = outbox.First
				link.advanceOutbox(outbox.Next)
			}
		}
	})
}

func (p *proposer) handlePublication(publication linkquery.Publication) {
	isNeeded := false
	for _, batch := range publication.Batches {
		if link := p.linksByID[batch.Link]; link != nil && link.sender.ID == publication.Checkpoint.Ledger {
			link.addPublished(batch.Sequence, publication.Checkpoint)
			isNeeded = isNeeded || link.isActive
		}
	}
	if isNeeded {
		p.checker.Observe(publication.Checkpoint, publication.Certificate)
		p.scheduleFlush()
	}
}

// scheduleFlush claims on all links at once, so that certificates are verified in one batch and
// claims share the receivers' blocks.
func (p *proposer) scheduleFlush() {
	if p.isFlushScheduled {
		return
	}
	p.isFlushScheduled = true
	p.host.Env.After(max(p.nextFlushAt-p.host.Env.Elapsed(), 0), func() {
		p.isFlushScheduled, p.nextFlushAt = false, p.host.Env.Elapsed()+claimInterval
		p.checker.Flush()
		for _, link := range p.links {
			link.submitClaims()
		}
	})
}
