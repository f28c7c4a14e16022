// Package routegroup decides when a source repeats a message and over which path: probes, resends, failover and expiry.
// It keeps that state per group of messages that are routed alike.
//
// It applies up to rules version 3, and package retry after that. Logs of those versions replay through it, so its
// behaviour is frozen. Package source reads a Group, and changes it only through this package.
package routegroup

import (
	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/ir"
)

// State is the saved state of a Scheduler. The names of its fields, and of theirs, are a disk format.
type State struct {
	// RetryBudget applies under rules version 1.
	RetryBudget quota.TokenBucket
}

// RetryShares is each owner's part of the limits that a Scheduler enforces. The names of its fields are a disk format.
type RetryShares struct {
	// Groups counts the Group.PoolCost of each owner's groups.
	Groups share.Quota `json:",omitzero"`
	// RetryCredits has the retry tokens that each owner has earned by resends that settled.
	RetryCredits share.Quota `json:",omitzero"`
	// Retries and Timers divide retryRate and timerRate.
	Retries, Timers quota.SharedRate `json:",omitzero"`
}

// GroupedStream is a stream whose unsettled messages are in groups. The names of its fields are a disk format.
type GroupedStream struct {
	backlog.SavedStream
	// Every unsettled message is in exactly one group.
	Groups []*Group `json:"Lanes,omitempty"`
	// IsUnreachable is set from the timeout of an expire attempt until the stream's next acknowledgement.
	IsUnreachable bool `json:",omitempty"`
}

// Scheduler routes and repeats the messages of a ledger's streams.
type Scheduler struct {
	block  *block.Context
	links  *links.Table
	state  *State
	shares *RetryShares
	// streams is in order of creation.
	streams []*GroupedStream
	// addedResendWork is the work of resending the messages that the block has added to resends.
	addedResendWork int
}

// NewScheduler returns a Scheduler without streams.
func NewScheduler(context *block.Context, table *links.Table, state *State, shares *RetryShares) *Scheduler {
	return &Scheduler{block: context, links: table, state: state, shares: shares}
}

// AddStream adds a new or decoded stream. The order of the calls must be that of the streams' creation.
func (s *Scheduler) AddStream(stream *GroupedStream) { s.streams = append(s.streams, stream) }

// StartBlock precedes a block's transactions.
func (s *Scheduler) StartBlock() { s.addedResendWork = 0 }

// GetNextWake returns when ServiceGroups next has work, or ir.Never.
func (s *Scheduler) GetNextWake() ir.Time {
	wake := ir.Never
	for _, stream := range s.streams {
		for _, group := range stream.Groups {
			wake = min(wake, group.getWakeTime(s.block.Time))
		}
	}
	return wake
}

// Reset clears the state and the shares, after the streams have given up their groups.
func (s *Scheduler) Reset() { *s.state, *s.shares = State{}, RetryShares{} }
