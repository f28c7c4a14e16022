package retry

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// maxGroups bounds one owner's groups in a stream.
	maxGroups = 256
	// freeGroups of them are free, unless their policy is large. The others share a ledger's groupPoolSize,
	// and count one plus one per policyBytesPerGroup.
	freeGroups, groupPoolSize, policyBytesPerGroup = 8, 4096, 256
)

// Group is messages with the same send options. It holds no memory of failures, so an empty one can be dropped.
type Group struct {
	backlog.Group
	// Flights divide Unsettled, unless NeedsResolution is set. None is empty.
	Flights []*flight `json:",omitempty"`
	// Deferred has the messages that the destination has reported as deferred.
	Deferred seqset.Set `json:",omitzero"`

	// Detour is a slower path with a better condition than any that is about as fast as Preferred, or zero.
	Detour routing.Route `json:",omitzero"`
	// ResendRoute is Route or Detour, or zero while neither may get resends.
	ResendRoute routing.Route `json:",omitzero"`
	// Route and Detour are valid before RouteExpiresAt, while TableVersion is State.Version.
	RouteExpiresAt ir.Time
	TableVersion   uint64
	Search         searchState `json:",omitzero"`

	// CheckAt and ProbeAt are when checkGroup and probePaths next have work, or ir.Never.
	CheckAt, ProbeAt ir.Time
	// OverdueSince is since when the group has had messages whose first attempt timed out, or 0.
	OverdueSince ir.Time      `json:",omitempty"`
	Window       resendWindow `json:",omitzero"`
	Probes       probeState   `json:",omitzero"`
	Parked       parkedState  `json:",omitzero"`
	Expiry       expiryState
	Requests     []*attemptRequest `json:",omitempty"`
	// QueriedAt is the time of the last storage query, or since when the group has parked messages, or 0.
	QueriedAt   ir.Time          `json:",omitempty"`
	Inheritance inheritanceState `json:",omitzero"`
	// IsUrgent marks the group to which the messages with its key move when they inherit an earlier deadline.
	IsUrgent bool `json:",omitempty"`
}

func newGroup(key backlog.Key) *Group {
	group := &Group{Group: backlog.Group{Key: key, IsRouteStale: true}}
	group.resetTimers()
	return group
}

func (group *Group) resetTimers() {
	group.CheckAt, group.ProbeAt, group.OverdueSince = ir.Never, ir.Never, 0
	group.Probes, group.Parked, group.Expiry, group.Requests = probeState{}, parkedState{}, newExpiryState(), nil
	group.QueriedAt, group.Inheritance = 0, inheritanceState{}
}

// FindGroup returns the group of sequence, or nil if it is not unsettled.
func (stream *Stream) FindGroup(sequence uint64) *Group {
	for _, group := range stream.Groups {
		if group.Unsettled.Contains(sequence) {
			return group
		}
	}
	return nil
}

// matchGroup returns the stream's group with key. Without one, it returns nil and the number of the owner's groups.
func (s *Scheduler) matchGroup(stream *Stream, key *backlog.Key) (_ *Group, ownedCount int) {
	for _, group := range stream.Groups {
		if group.Owner == key.Owner && !group.IsUrgent {
			ownedCount++
			s.block.Work.AddWork(2 * len(key.Policy.Protocols))
			if group.IsEqual(key) {
				return group, 0
			}
		}
	}
	return nil, ownedCount
}

// getPoolCost returns the PoolCost of a group with key whose owner has ownedCount others in the stream.
func getPoolCost(key *backlog.Key, ownedCount int) uint64 {
	policyCost := uint64(backlog.GetPolicySize(&key.Policy) / policyBytesPerGroup)
	if ownedCount < freeGroups && policyCost == 0 {
		return 0
	}
	return 1 + policyCost
}

func (s *Scheduler) addGroup(stream *Stream, group *Group, poolCost uint64) {
	group.PoolCost, stream.Groups = poolCost, append(stream.Groups, group)
	s.state.Groups.Add(group.Owner, poolCost)
}

// OpenGroup returns the group with key, with a current route. It fails if there is no path, or at a limit.
func (s *Scheduler) OpenGroup(stream *Stream, key *backlog.Key) (*Group, *ir.Error) {
	group, ownedCount := s.matchGroup(stream, key)
	if group != nil {
		s.UpdateRoute(stream, group)
		return group, group.NoPath
	}
	poolCost := getPoolCost(key, ownedCount)
	switch {
	case ownedCount >= maxGroups:
		return nil, ir.Errorf(ir.CodeBacklogFull, "the stream has unsettled messages with %d different policies, "+
			"paths and timeouts; reuse one or retry later", maxGroups)
	case poolCost > 0 && !s.state.Groups.Allows(key.Owner, poolCost, groupPoolSize):
		return nil, ir.Errorf(ir.CodeBacklogFull, "%q has used its share of the ledger's %d different policies, "+
			"paths and timeouts; reuse one or retry later", key.Owner, groupPoolSize)
	}
	group = newGroup(*key)
	if s.UpdateRoute(stream, group); group.NoPath == nil {
		s.addGroup(stream, group, poolCost)
	}
	return group, group.NoPath
}

// openOwnerGroup returns the settlement group of the owner of key, or else its group that needs resolution.
func (s *Scheduler) openOwnerGroup(stream *Stream, key *backlog.Key, isSettlement bool) *Group {
	for _, group := range stream.Groups {
		if group.IsSettlement == isSettlement && group.NeedsResolution != isSettlement && group.HasSameOwner(key) {
			return group
		}
	}
	group := newGroup(key.GetOwnerKey())
	group.IsSettlement, group.NeedsResolution = isSettlement, !isSettlement
	s.addGroup(stream, group, 0)
	return group
}

// dropIdleGroups drops the stream's empty groups. It keeps free ones while the stream has few, to save their searches.
func (s *Scheduler) dropIdleGroups(stream *Stream) {
	hasMany := len(stream.Groups) > freeGroups
	stream.Groups = slices.DeleteFunc(stream.Groups, func(group *Group) bool {
		if group.PoolCost == 0 && !hasMany || !group.Unsettled.IsEmpty() {
			return false
		}
		s.state.Groups.Release(group.Owner, group.PoolCost)
		return true
	})
}

// Remove takes sequence out of the group, and stops the timers once the group is empty.
func (group *Group) Remove(sequence uint64) {
	group.Unsettled.Remove(sequence)
	if f := group.findFlight(sequence); f != nil {
		group.removeFromFlight(f, sequence)
	}
	if !group.Deferred.IsEmpty() {
		group.Deferred.Remove(sequence)
	}
	if len(group.Flights) == 0 {
		group.resetTimers()
	}
}

// SuspendMessage moves a message whose outcome is unknown to its owner's group without timers. It may have executed,
// so neither its deadline nor a client may fail it.
func (s *Scheduler) SuspendMessage(stream *Stream, group *Group, sequence uint64) {
	group.Remove(sequence)
	s.openOwnerGroup(stream, &group.Key, false).Unsettled.Add(sequence)
}

// GetLastAttempt returns the last attempt of message that was not requested. Its number, height and time may be those
// of a later attempt in the same flight.
func (group *Group) GetLastAttempt(message *backlog.Message) inspect.AttemptStatus {
	last := message.First
	if f := group.findFlight(message.Sequence); f != nil && !f.isFirst() {
		last = f.Attempt
	}
	if probes := &group.Probes; probes.Sequence == message.Sequence && probes.Attempt.Number > last.Number {
		return probes.Attempt
	}
	return last
}
