// Package retry decides over which path a source sends each message, and when it makes another attempt. It applies
// from rules version 4 on (journal/decisions/routing-by-link-state.md).
//
// Its inputs are events: a saved message, an acknowledgement, a report, a revision and the block's time. Its
// actions are attempts, which it makes through Messages. It uses no store. It has three kinds of state:
//
//   - The ledger's table of links, and each stream's records of its paths, give every path a condition.
//   - A Group takes the path with the best condition.
//   - Each unsettled message is in one flight of its group, whose state says whether it needs another attempt.
//
// The names of all exported fields are a disk format.
package retry

import (
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/ir"
)

// timerRate bounds the work of checks, probes, requested attempts and expiry. Resends have their own rates.
var timerRate = quota.RateLimit{PerSecond: 32 << 20, Burst: 32 << 20}

// State is the saved state of a Scheduler, without its streams.
type State struct {
	// Links has the links that have had a report or a timeout.
	Links map[ir.LinkID]*linkRecord `json:",omitempty"`
	// Version counts the changes that may affect a group's route or its flights.
	Version uint64
	// DelayChangedAt is when Version last counted a report that only changed the delay of a slow link.
	DelayChangedAt ir.Time `json:",omitempty"`
	// Groups counts the PoolCost of each owner's groups.
	Groups share.Quota `json:",omitzero"`
	// Timers divides timerRate.
	Timers quota.SharedRate `json:",omitzero"`
	Budget resendBudget     `json:",omitzero"`
	// Load is the last report of the network's load.
	Load ir.LoadReport `json:",omitzero"`
	// LateAt is when the reports before that one last had each ledger as late.
	LateAt map[ir.LedgerID]ir.Time `json:",omitempty"`
	// ResendAt is when the resends that wait need a block at the latest, or 0 if none waits.
	ResendAt ir.Time `json:",omitempty"`
	// FullOutboxes has the shares of outboxes that a resend waits for.
	FullOutboxes []outboxShare `json:",omitempty"`
}

// Messages is the saved messages of a stream. *backlog.SavedStream implements it.
type Messages interface {
	LoadMessage(sequence uint64) *backlog.Message
	StartAttempt(path ir.Path) inspect.AttemptStatus
	RepeatMessage(owner string, message *backlog.Message, attempt inspect.AttemptStatus) *ir.Error
	SendWithheldMessage(owner string, message *backlog.Message, attempt inspect.AttemptStatus) *ir.Error
	MakeRequestedAttempt(owner string, sequence uint64, path ir.Path) (inspect.AttemptStatus, *ir.Error)
	SendControl(payload []byte, path ir.Path)
	IsSettling() bool
}

// Stream is the state of one stream.
type Stream struct {
	Groups []*Group      `json:",omitempty"`
	Paths  []*pathRecord `json:",omitempty"`
	// ProgressAt is when a stored or resent message last settled, which may have freed quota at the destination.
	ProgressAt ir.Time `json:",omitempty"`

	id       ir.Stream
	messages Messages
}

// Scheduler routes and repeats the messages of a ledger's streams.
type Scheduler struct {
	// ObserveResend, if set, gets each resend. It must change no replicated state.
	ObserveResend func(path ir.Path, payloadSize int)

	block *block.Context
	state *State
	// streams is in order of creation.
	streams []*Stream
	// withheldWork is the work of sending the messages whose first attempt the block has withheld.
	withheldWork int
	// summaries caches the results of summarizeLinks. Each change of the table clears it.
	summaries map[ir.Path]linkSummary
}

// NewScheduler returns a Scheduler without streams.
func NewScheduler(context *block.Context, state *State) *Scheduler {
	return &Scheduler{block: context, state: state, summaries: map[ir.Path]linkSummary{}}
}

// AddStream adds a new or decoded stream. The order of the calls must be that of the streams' creation.
func (s *Scheduler) AddStream(stream *Stream, id ir.Stream, messages Messages) {
	stream.id, stream.messages = id, messages
	s.streams = append(s.streams, stream)
}

// GetNextWake returns when RunTimers next has work, or ir.Never.
func (s *Scheduler) GetNextWake() ir.Time {
	wake := ir.Never
	if s.state.ResendAt != 0 {
		wake = s.state.ResendAt
	}
	for _, stream := range s.streams {
		for _, group := range stream.Groups {
			wake = min(wake, s.getWakeTime(stream, group))
		}
	}
	return wake
}

func (s *Scheduler) getWakeTime(stream *Stream, group *Group) ir.Time {
	switch {
	case len(group.Flights) == 0:
		return ir.Never
	case len(group.Requests) > 0 || group.Inheritance.isPending() || s.isOutdated(group) || s.isEndedByRetirement(stream, group):
		return s.block.Time
	}
	return min(group.CheckAt, group.ProbeAt, group.Expiry.At)
}

// RunTimers runs the timers that are due and makes the resends, as far as the budgets allow. The others stay due.
func (s *Scheduler) RunTimers() {
	defer s.block.Work.SetClass(s.block.Work.SetClass(block.WorkTimers))
	s.block.Work.BorrowBudget(block.WorkClients, s.withheldWork)
	s.withheldWork = 0
	s.serviceGroups()
	if s.state.ResendAt != 0 {
		s.resendMessages()
	}
	for _, stream := range s.streams {
		s.dropIdleGroups(stream)
	}
}

// streamGroup is a group with its stream.
type streamGroup struct {
	stream *Stream
	group  *Group
}

// serviceGroups rotates the first owner from block to block, and each owner's first group, so none is starved.
func (s *Scheduler) serviceGroups() {
	dueByOwner := map[string][]streamGroup{}
	for _, stream := range s.streams {
		for _, group := range stream.Groups {
			if s.getWakeTime(stream, group) <= s.block.Time {
				dueByOwner[group.Owner] = append(dueByOwner[group.Owner], streamGroup{stream, group})
			}
		}
	}
	owners, now, height := slices.Sorted(maps.Keys(dueByOwner)), s.block.Time, s.block.Height
	for index := range owners {
		owner := collections.GetRotated(owners, index, height)
		for position := range dueByOwner[owner] {
			if s.block.Work.IsSpent() || !s.state.Timers.HasTokens(owner, now, timerRate) {
				break
			}
			start := s.block.Work.GetUsed()
			due := collections.GetRotated(dueByOwner[owner], position, height/uint64(len(owners)))
			s.serviceGroup(due.stream, due.group)
			s.state.Timers.TakeTokens(owner, int64(s.block.Work.GetUsed()-start), now, timerRate)
		}
	}
}

func (s *Scheduler) serviceGroup(stream *Stream, group *Group) {
	if s.isEndedByRetirement(stream, group) {
		s.endMessages(stream, group)
		return
	}
	s.UpdateRoute(stream, group)
	s.makeRequestedAttempts(stream, group)
	s.propagateDeadlines(stream, group)
	if stream.messages.IsSettling() { // A message whose acknowledgement only waits for a budget is not overdue.
		return
	}
	if group.Expiry.At <= s.block.Time {
		s.sweepExpired(stream, group)
	}
	s.checkIfDue(stream, group)
	if group.ProbeAt <= s.block.Time {
		s.probePaths(stream, group)
	}
}
