package relayer

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// releaseInterval is the time between the rounds in which a sender's outboxes are released.
	// A release costs a certificate and a transaction, and only frees disk space, so no message waits for it.
	releaseInterval = 5 * time.Second
	// revisionDelay is how long, after its finality delay, a ledger may lack a revision per preceding
	// relayer before this one submits it. Normally the operator's command submits it first.
	revisionDelay = 2 * time.Second
)

// sender is a ledger whose outbound links the relayer serves.
type sender struct {
	relayer *relayer
	ledger  *agent.Ledger
	record  *registry.Ledger
	// rank is the relayer's index in the ledger's Relayers, or -1 if it is no longer listed.
	rank int
	// shard is the shard of the links whose primary the relayer is, or -1.
	shard int
	links []*link
	// unsubscribe is by shard, and nil without a subscription.
	unsubscribe [registry.MaxRelayerShards]func()
	// hasListing is set once the outboxes were listed: an unknown link's outbox was empty then.
	hasListing, isListing bool
	listingDurations      agent.RecentDurations
	tickCount             int

	// submittedRevision is the last revision that was submitted, and revisionDueAt the time of the
	// next submission, or 0 while the ledger is up to date.
	submittedRevision uint64
	revisionDueAt     time.Duration

	witnessFeed *witnessFeed
	restoreFeed restoreFeed
	// delegations is by shard, and nil where the relayer is in no pair.
	delegations [registry.MaxRelayerShards]*agent.Delegation
}

func newSender(r *relayer, id ir.LedgerID) *sender {
	created := &sender{relayer: r, ledger: r.host.Connect(id), rank: -1, shard: -1}
	created.witnessFeed = newWitnessFeed(r, created.ledger)
	created.restoreFeed = restoreFeed{host: r.host, restored: created.ledger}
	created.ledger.WatchLeader(func() { created.witnessFeed.resubmit(created.ledger) })
	created.ledger.WatchLeader(created.restoreFeed.handleNewLeader)
	created.ledger.WatchLeader(created.listOutboxes)
	r.host.Repeat(tickInterval, created.handleTick)
	r.host.Repeat(releaseInterval, func() {
		for _, served := range created.links {
			served.startRelease()
		}
	})
	return created
}

func (s *sender) getFinalityDelay() time.Duration {
	return s.relayer.host.Registry().GetLedger(s.ledger.ID).FinalityDelay.Std()
}

// applyRecord applies the ledger's record in a new registry.
func (s *sender) applyRecord(record *registry.Ledger) {
	name := s.relayer.host.Env.Name()
	s.record = record
	s.rank, s.shard = slices.Index(record.Relayers, name), slices.Index(record.GetPrimaryRelayers(), name)
	clear(s.delegations[:])
	for shard := range record.GetPrimaryRelayers() {
		if pair := record.GetShardRelayers(shard); len(pair) == 2 && slices.Contains(pair, name) {
			key := agent.DelegationKey{Ledger: record.ID, Primary: pair[0], Standby: pair[1]}
			s.delegations[shard] = s.relayer.host.GetDelegation(key, s.updateRanks)
		}
	}
	for _, served := range s.links {
		served.profile = s.relayer.host.Registry().GetProfile(served.id)
		if !served.isServed() {
			served.setActive(false)
		}
	}
	s.updateRanks()
}

// getRank returns 0 if the relayer delivers the links of shard, 1 if it watches them, and otherwise -1.
func (s *sender) getRank(shard int) int {
	return s.delegations[shard].GetRank(slices.Index(s.record.GetShardRelayers(shard), s.relayer.host.Env.Name()))
}

// updateRanks follows a change of the registry or of the delegation.
func (s *sender) updateRanks() {
	for _, served := range s.links {
		if rank := s.getRank(served.profile.GetRelayerShard()); rank != served.rank {
			served.setRank(rank)
		}
	}
	s.updateSubscription()
}

func (l *link) isWatched() bool { return !l.isActive && l.isServed() }

// updateSubscription subscribes to the shards in which the relayer has an active link, or is the primary and has yielded none.
func (s *sender) updateSubscription() {
	var isNeeded [registry.MaxRelayerShards]bool
	for shard := range s.record.GetPrimaryRelayers() {
		isNeeded[shard] = s.getRank(shard) == 0 && !slices.ContainsFunc(s.links, func(l *link) bool {
			return l.isWatched() && l.profile.GetRelayerShard() == shard
		})
	}
	for _, served := range s.links {
		if served.isActive && !served.isTentative {
			isNeeded[served.profile.GetRelayerShard()] = true
		}
	}
	for shard, unsubscribe := range s.unsubscribe {
		switch {
		case isNeeded[shard] && unsubscribe == nil:
			s.unsubscribe[shard] = s.ledger.Subscribe(linkquery.GetBatchTopic(shard), s.handlePublication)
		case !isNeeded[shard] && unsubscribe != nil:
			unsubscribe()
			s.unsubscribe[shard] = nil
		}
	}
}

// getLink returns the state of an outbound link, or nil if the relayer does not or cannot serve it.
func (s *sender) getLink(id ir.LinkID) (served *link, isNew bool) {
	r := s.relayer
	served = r.links[id]
	if served != nil && served.sender == s {
		return served, false
	}
	profile := r.host.Registry().GetProfile(id)
	if profile == nil || profile.From.ID != s.ledger.ID || r.sources[profile.Link.Protocol] == nil || s.getRank(profile.GetRelayerShard()) < 0 {
		return nil, false
	}
	served = &link{
		id:       id,
		profile:  profile,
		host:     r.host,
		sender:   s,
		receiver: r.getReceiver(profile.To.ID),
		source:   r.sources[profile.Link.Protocol],
		rank:     s.getRank(profile.GetRelayerShard()),
		window:   maxWindow,
		failover: failover{race: agent.NewRace(agent.MaxRaceScore), activatedAt: r.host.Env.Elapsed()},
	}
	served.isActive = served.rank == 0 && served.isServed()
	r.links[id], s.links, served.receiver.links = served, append(s.links, served), append(served.receiver.links, served)
	s.updateSubscription()
	return served, true
}

func (s *sender) handlePublication(publication linkquery.Publication) {
	for _, batch := range publication.Batches {
		served, isNew := s.getLink(batch.Link)
		if served == nil {
			continue
		}
		if isNew && s.hasListing {
			// If a publication was missed since the listing, the receiver reports the gap.
			served.first = batch.Sequence
			served.base = batch.Sequence
			served.isSynced = true
		}
		served.addPublished(batch)
		s.delegations[served.profile.GetRelayerShard()].RecordWork()
	}
	s.witnessFeed.addPublication(publication)
}

func (s *sender) handleTick() {
	if s.rank < 0 {
		return
	}
	for _, served := range s.links {
		served.returnIfDue()
	}
	// A primary that delivers on all of its links polls only for a missed publication.
	s.tickCount++
	if s.shard < 0 || s.getRank(s.shard) > 0 || s.tickCount%2 == 0 || slices.ContainsFunc(s.links, (*link).isWatched) {
		s.listOutboxes()
		s.restoreFeed.pollPendingSources()
	}
	if s.tickCount%standbyHeadTickCount == 0 || s.shard >= 0 && s.tickCount%primaryHeadTickCount == 0 {
		s.witnessFeed.pollHead()
	}
}

func (s *sender) listOutboxes() {
	if s.isListing || s.rank < 0 {
		return
	}
	s.isListing = true
	sentAt := s.relayer.host.Env.Elapsed()
	s.ledger.ListOutboxes(func(outboxes []linkquery.Outbox, err *ir.Error) {
		s.isListing = false
		s.listingDurations.AddSample(s.relayer.host.Env.Elapsed() - sentAt)
		if err != nil && err.Code == ir.CodeRolledBack {
			// A stopped ledger answers only for its revisions, one of which may end the stop.
			s.ledger.FetchRevision()
			s.submitRevision()
		}
		if err != nil {
			return
		}
		s.hasListing = true
		isListed := make(map[ir.LinkID]bool, len(outboxes))
		for _, outbox := range outboxes {
			if served, _ := s.getLink(outbox.Link); served != nil {
				isListed[outbox.Link] = true
				served.setOutbox(outbox.First, outbox.Next)
			}
		}
		for _, served := range s.links {
			if !isListed[served.id] {
				served.first = served.next
			}
		}
		s.submitRevision()
	})
}

// submitRevision resumes a rollout that has left the ledger behind.
func (s *sender) submitRevision() {
	host, installed := s.relayer.host, s.ledger.Revision
	now := host.Env.Elapsed()
	delay := s.getFinalityDelay() + time.Duration(s.rank+1)*revisionDelay
	switch {
	case installed >= host.Registry().Revision():
		s.submittedRevision, s.revisionDueAt = 0, 0
	case s.revisionDueAt == 0:
		s.revisionDueAt = now + delay
	case now >= s.revisionDueAt || installed > 0 && installed == s.submittedRevision:
		s.submittedRevision = installed + 1
		s.revisionDueAt = now + delay
		s.ledger.Submit(&ir.RevisionTransaction{Revision: host.Registry().Revisions()[installed]}, nil)
	}
}
