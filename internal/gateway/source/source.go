// Package source saves the messages that start at a ledger and settles their outcomes. It owns the streams, the
// ordered channels and the backlog's shares. Package retry, or up to rules version 3 package routegroup, decides its
// retries.
package source

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/arena"
	"github.com/fallowmere/hopgate/internal/gateway/apphost"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/internal/gateway/retry"
	"github.com/fallowmere/hopgate/internal/gateway/routegroup"
	"github.com/fallowmere/hopgate/internal/outcomelog"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/ir"
)

// State is the saved state of a Source. The names of its fields, and of theirs, are a disk format.
type State struct {
	OutStreams []*outStream
	// OwnedChannels counts the outChannel records.
	OwnedChannels              share.Quota
	BacklogBytes, ChannelCount uint64
	// SendBudget applies under rules version 1.
	SendBudget quota.TokenBucket
	// StreamEnds maps each restored destination to what this ledger certifies for it.
	StreamEnds map[ir.LedgerID]ir.StreamEnds
	// HasRetryState is set from the first block of rules version 4, which moves all groups into package retry.
	HasRetryState bool        `json:",omitempty"`
	Retry         retry.State `json:",omitzero"`
}

// SendShares is each owner's part of the limits that a Source enforces. The names of its fields are a disk format.
type SendShares struct {
	Backlog quota.Backlog `json:",omitzero"`
	// Sends divides the ledger's RateLimit.
	Sends quota.SharedRate `json:",omitzero"`
	// Links divides the getLinkRate of each link that is or was a bottleneck.
	Links map[ir.LinkID]*quota.SharedRate `json:",omitempty"`
}

// Source is a ledger's side of the streams that start at it.
type Source struct {
	block   *block.Context
	restore *restore.Tracker
	links   *links.Table
	host    *apphost.Host
	state   *State
	shares  *SendShares
	// OnOutcome gets each outcome that is settled under rules version 4 or later.
	OnOutcome func(outcomelog.Entry)
	// scheduler uses retry if State.HasRetryState is set, and otherwise groupsV3.
	scheduler scheduler
	retry     *retry.Scheduler
	groupsV3  *routegroup.Scheduler
	// outStreams indexes state.
	outStreams collections.StreamIndex[outStream]

	// clientSends is the memory of the plan of a client's send.
	clientSends [1]plannedSend
	// sentIDs and sentDigests are the memory of the results of the current block's sends.
	sentIDs     arena.Arena[ir.MessageID]
	sentDigests arena.Arena[ir.Hash]
	bottlenecks bottleneckCache
	predictions pathCache
}

// Open returns the Source of state, and makes it the sender of host. groupsV3 must have no stream yet.
func Open(
	context *block.Context, tracker *restore.Tracker, table *links.Table, host *apphost.Host,
	groupsV3 *routegroup.Scheduler,
	state *State, shares *SendShares,
) *Source {
	s := &Source{
		block: context, restore: tracker, links: table, host: host, state: state, shares: shares,
		retry: retry.NewScheduler(context, &state.Retry), groupsV3: groupsV3,
	}
	if s.scheduler = (schedulerV3{s}); state.HasRetryState {
		s.scheduler = retryScheduler{s}
	}
	for _, stream := range s.state.OutStreams {
		s.attachOutStream(stream)
	}
	host.SetSender(&handlerSender{source: s})
	return s
}

// StartBlock precedes a block's transactions.
func (s *Source) StartBlock() {
	s.sentIDs.Reset()
	s.sentDigests.Reset()
	if !s.state.HasRetryState && s.block.HasRulesV4() && !s.block.HasRulesV1() {
		s.migrateGroups()
	}
	s.groupsV3.StartBlock()
}

// RunTimers makes the attempts that are due.
func (s *Source) RunTimers() { s.scheduler.runTimers() }

// RefreshRoutes adapts the routes to a revision that has come into force.
func (s *Source) RefreshRoutes() { s.scheduler.refreshRoutes() }

// GetNextWake returns when RunTimers next has work, or ir.Never.
func (s *Source) GetNextWake() ir.Time { return s.scheduler.getNextWake() }

// HasPendingWork reports whether ContinueSettlement needs another block at once.
func (s *Source) HasPendingWork() bool {
	return slices.ContainsFunc(s.state.OutStreams, func(stream *outStream) bool { return stream.IsSettling() || stream.IsSpilling })
}
