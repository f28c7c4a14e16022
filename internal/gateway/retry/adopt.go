package retry

import (
	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// FormerGroup is a group of earlier rules.
type FormerGroup struct {
	*backlog.Group
	// MinTimeout is at most the timeout of each message.
	MinTimeout ir.Duration
	// IsOverdue is set if the group has made or is making attempts after the first.
	IsOverdue, IsDeferred bool
	// Dropped has the deferred messages that the destination has not stored.
	Dropped *seqset.Set
}

// AdoptGroup takes over the messages of former, and returns their new group. It reads no message.
// The limits of groups do not apply, because the stream has no more than before.
func (s *Scheduler) AdoptGroup(stream *Stream, former FormerGroup) *Group {
	key := former.Key
	key.Channel = ""
	group, ownedCount := s.matchGroup(stream, &key)
	if former.IsSettlement || former.NeedsResolution {
		group = s.openOwnerGroup(stream, &key, former.IsSettlement)
	} else if group == nil {
		group = newGroup(key)
		s.addGroup(stream, group, getPoolCost(&key, ownedCount))
	}
	if former.Route != former.Preferred {
		s.failPath(stream, stream.openPath(former.Preferred.Path), s.block.Time, conditionDown, minHoldDown)
	}
	if group.Unsettled.Or(&former.Unsettled); former.NeedsResolution || former.Unsettled.IsEmpty() {
		return group
	}
	state := stateSent
	switch {
	case former.IsDeferred:
		state = stateStored
		group.Deferred.Or(&former.Unsettled)
	case former.IsOverdue || former.IsSettlement || former.NoPath != nil:
		state = stateQueued
	}
	f := group.openFlight(state, inspect.AttemptStatus{Number: 1, Path: former.Route.Path})
	f.Sequences.Or(&former.Unsettled)
	former.Dropped.And(&former.Unsettled)
	if !former.Dropped.IsEmpty() {
		group.openFlight(stateDropped, f.Attempt).Sequences.Or(former.Dropped)
		f.Sequences.AndNot(former.Dropped)
		group.dropIfEmpty(f)
	}
	if !former.IsSettlement {
		group.Expiry.add(s.block.Time, former.MinTimeout)
	}
	return group
}

// AdoptRequest takes over the attempts of sequences that clients have requested under earlier rules.
func (group *Group) AdoptRequest(path ir.Path, sequences *seqset.Set) {
	group.openRequest(path).Sequences.Or(sequences)
}
