package optimisticagent

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

const (
	// auditInterval is the time between the queries that confirm a link's claims.
	auditInterval = 500 * time.Millisecond
	// outboxPollInterval is the time between the polls that find batches whose publication was missed.
	outboxPollInterval = 2 * time.Second
)

// proposer claims the checkpoints of its links' batches, as the primary or as a standby.
type proposer struct {
	host          *agent.Host
	checker       *agent.Checker
	links         []*proposerLink
	linksByID     map[ir.LinkID]*proposerLink
	subscriptions map[ir.LedgerID]subscription

	isFlushScheduled bool
}

type subscription struct {
	topic  statemachine.Topic
	cancel func()
}

func installProposer(host *agent.Host) {
	installed := &proposer{
		host: host, checker: agent.NewChecker(host),
		linksByID: map[ir.LinkID]*proposerLink{}, subscriptions: map[ir.LedgerID]subscription{},
	}
	serveAssignments(host, optimistic.RoleProposer, installed.checker, installed.addLink)
}

func (p *proposer) addLink(assignment agent.Assignment) {
	link := &proposerLink{
		endpoint:    newEndpoint(p.host, assignment.Profile),
		proposer:    p,
		memberIndex: assignment.MemberIndex,
		isActive:    assignment.MemberIndex == 0,
		race:        agent.NewRace(0),
	}
	if members := assignment.Profile.KeySets[optimistic.RoleProposer].Members; len(members) > 1 && link.memberIndex <= 1 {
		// The next audit notices an exchange, and the previous proposer claims until it sees a claim of the other.
		link.delegation = p.host.GetDelegation(agent.DelegationKey{Ledger: link.sender.ID, Primary: members[0], Standby: members[1]}, nil)
	}
	if sender := link.sender; !slices.ContainsFunc(p.links, func(other *proposerLink) bool { return other.sender == sender }) {
		poll := func() { p.pollOutboxes(sender) }
		sender.WatchLeader(poll)
		p.host.Repeat(outboxPollInterval, poll)
	}
	p.links, p.linksByID[link.id] = append(p.links, link), link
	p.updateSubscription(link.sender)
	link.receiver.WatchLeader(link.handleNewLeader)
	p.host.Repeat(auditInterval, link.handleTick)
}

// updateSubscription selects the deferred topic while the proposer is a standby on all links out of sender.
func (p *proposer) updateSubscription(sender *agent.Ledger) {
	topic := linkquery.TopicWindowedDeferred
	if slices.ContainsFunc(p.links, func(link *proposerLink) bool { return link.sender == sender && link.isActive }) {
		topic = linkquery.TopicWindowed
	}
	previous, isSubscribed := p.subscriptions[sender.ID]
	if previous.topic == topic {
		return
	}
	if isSubscribed {
		previous.cancel()
	}
	p.subscriptions[sender.ID] = subscription{topic: topic, cancel: sender.Subscribe(topic, p.handlePublication)}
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
			link.delegation.RecordWork()
			isNeeded = isNeeded || link.isActive
		}
	}
	if isNeeded {
		p.checker.Observe(publication.Checkpoint, publication.Certificate)
		p.scheduleFlush()
	}
}

// scheduleFlush claims after the current burst of events, whose certificates are verified in one batch.
func (p *proposer) scheduleFlush() {
	if p.isFlushScheduled {
		return
	}
	p.isFlushScheduled = true
	p.host.Env.After(0, func() {
		p.isFlushScheduled = false
		p.checker.Flush()
		for _, link := range p.links {
			link.submitClaims()
		}
	})
}
