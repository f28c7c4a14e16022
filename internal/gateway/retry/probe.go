package retry

import (
	"math"
	"slices"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

// A probe is an extra attempt of one message, which changes no state of that message and so delays none. Its answer
// shows that a path works again, and that the path's earlier attempts without an answer are lost.

const (
	probeInterval, maxBackoff = 4 * ir.Second, 30 * ir.Second
	// maxSearchedPaths bounds the paths that one round probes in the search for a working one.
	maxSearchedPaths = 4
)

// probe is the number and the time of an attempt.
type probe struct {
	Number uint64
	Time   ir.Time
}

// probeState schedules a group's rounds of probes.
type probeState struct {
	// RoundAt is the time of the last round. RoundCount counts the rounds since the last send or loss.
	RoundAt    ir.Time `json:",omitempty"`
	RoundCount int     `json:",omitempty"`
	// Sequence and Attempt are those of the last probe.
	Sequence uint64                `json:",omitempty"`
	Attempt  inspect.AttemptStatus `json:",omitzero"`
}

// getBackoff returns what a timer adds to its interval after roundCount rounds.
func getBackoff(roundCount int) ir.Duration {
	if roundCount <= 2 {
		return 0
	}
	return min(ir.Second<<min(roundCount-3, 16), maxBackoff)
}

// recordProbeAnswer applies an acknowledgement of attempts up to number. Numbers rise with time within a stream.
func (r *pathRecord) recordProbeAnswer(number uint64) {
	switch {
	case r.FirstProbe.Number == 0 || number < r.FirstProbe.Number:
	case number < r.LastProbe.Number:
		r.AnsweredThrough, r.FirstProbe = max(r.AnsweredThrough, r.FirstProbe.Time), r.LastProbe
	default:
		r.AnsweredThrough, r.FirstProbe = max(r.AnsweredThrough, r.LastProbe.Time), probe{}
	}
}

func (s *Scheduler) getProbeTime(group *Group) ir.Time {
	return s.block.ScheduleAt(group.Probes.RoundAt.Add(probeInterval + getBackoff(group.Probes.RoundCount)))
}

// isWaitingForAnswer reports whether only an answer over the path of f, a flight of the group, lets it continue.
func isWaitingForAnswer(f *flight) bool {
	return (f.State == stateHeld || f.State == stateOverdue) && !f.HasBetterRoute
}

// needsEvidence reports whether an answer over path could improve its rank. None ends the report of a slow link.
func (s *Scheduler) needsEvidence(stream *Stream, path ir.Path) bool {
	links, record := s.summarizeLinks(path), stream.findPath(path)
	return links.stoppedAt != 0 || links.failureCount > 0 || record != nil && record.Condition != conditionWorking
}

// scheduleProbes sets ProbeAt at the end of a check.
func (s *Scheduler) scheduleProbes(stream *Stream, group *Group) {
	if group.NoPath == nil && (group.Route != group.Preferred && s.needsEvidence(stream, group.Preferred.Path) ||
		slices.ContainsFunc(group.Flights, isWaitingForAnswer) || !s.getCondition(stream, group.Route.Path).isUsable()) {
		group.ProbeAt = s.getProbeTime(group)
	} else {
		group.ProbeAt, group.Probes.RoundCount = ir.Never, 0
	}
}

// probePaths makes one round of probes. They alternate between the group's oldest and newest message, because the
// destination may refuse a single one for good.
func (s *Scheduler) probePaths(stream *Stream, group *Group) {
	if s.scheduleProbes(stream, group); group.ProbeAt > s.block.Time {
		return
	}
	sequence := group.Unsettled.Minimum()
	if group.Probes.Sequence == sequence {
		sequence = group.Unsettled.Maximum()
	}
	if group.Route != group.Preferred || !s.getCondition(stream, group.Route.Path).isUsable() {
		s.probePath(stream, group, group.Preferred.Path, sequence)
	}
	for _, f := range group.Flights {
		if isWaitingForAnswer(f) {
			s.probePath(stream, group, f.Attempt.Path, sequence)
			s.probeRoute(stream, group, sequence)
		}
	}
	s.searchPaths(stream, group, sequence)
	group.Probes.RoundAt = s.block.Time
	group.Probes.RoundCount++
	group.ProbeAt = s.getProbeTime(group)
}

// probeRoute probes the group's usable route, unless it has a recent answer, while a flight waits on another path. An idle
// link reports no stop, so the flight would otherwise wait once more on each dead path. It needs rules version 5.
func (s *Scheduler) probeRoute(stream *Stream, group *Group, sequence uint64) {
	path := group.Route.Path
	if s.block.HasRulesV5() && s.getCondition(stream, path).isUsable() && !s.hasRecentAnswer(stream.findPath(path)) {
		s.probePath(stream, group, path, sequence)
	}
}

// searchPaths probes the paths that were probed longest ago, unless the group is on a near path that is known to work.
// It probes one for each path that has failed, so the time of the search grows with the logarithm of their number.
func (s *Scheduler) searchPaths(stream *Stream, group *Group, sequence uint64) {
	failedCount := 0
	for _, record := range stream.Paths {
		if record.Condition != conditionWorking && !record.Path[0].IsSettlement() {
			failedCount++
		}
	}
	maxFloor, routePath := group.getMaxFloor(), group.Route.Path
	isUsable := s.getCondition(stream, routePath).isUsable()
	switch {
	case group.IsSettlement:
		return
	case group.Detour != routing.Route{}:
		maxFloor = group.Detour.Floor - 1
	case !isUsable:
	case failedCount < 2 || group.OverdueSince == 0 || s.hasRecentAnswer(stream.findPath(routePath)):
		return
	default:
		maxFloor = group.Route.Floor + nearFloorMargin
	}
	getPenalty := func(route routing.Route) int {
		record := stream.findPath(route.Path)
		switch {
		case route.Path == routePath && isUsable || !s.canProbe(record):
			return math.MaxInt
		case record == nil:
			return int(s.summarizeLinks(route.Path).condition)
		}
		return int(record.LastProbe.Time)
	}
	request := group.NewRouteRequest(s.block, stream.id)
	for range min(max(failedCount, 1), maxSearchedPaths) {
		route, ok := routing.FindAlternate(s.block.Registry, request, maxFloor, getPenalty)
		if !ok || getPenalty(route) == math.MaxInt {
			return
		}
		s.probePath(stream, group, route.Path, sequence)
	}
}

// canProbe reports whether the last probe of record, which may be nil, has had the time for an answer. A stream's
// groups thus share their probes.
func (s *Scheduler) canProbe(record *pathRecord) bool {
	return record == nil ||
		s.block.Time.Sub(record.LastProbe.Time) >= max(probeInterval-ir.Second, 2*routing.GetFloor(s.block.Registry, record.Path))
}

// probePath takes no tokens: the debt of probes of a dead path would grow without bound and stop all resends.
func (s *Scheduler) probePath(stream *Stream, group *Group, path ir.Path, sequence uint64) {
	record := stream.openPath(path)
	if !s.canProbe(record) {
		return
	}
	attempt := stream.messages.StartAttempt(path)
	if record.LastProbe = (probe{Number: attempt.Number, Time: attempt.Time}); record.FirstProbe.Number == 0 {
		record.FirstProbe = record.LastProbe
	}
	group.closeFlights()
	if stream.messages.RepeatMessage(group.Owner, stream.messages.LoadMessage(sequence), attempt) == nil {
		group.Probes.Sequence, group.Probes.Attempt = sequence, attempt
	}
}
