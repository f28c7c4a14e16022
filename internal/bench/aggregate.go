package bench

import (
	"math"
	"slices"
	"strconv"
	"sync"
	"time"
)

// Names of groups, or their prefixes.
const (
	groupAll      = "all"
	groupHops     = "hops/"
	groupProtocol = "protocol/"
	groupWindow   = "window/"
)

// listGroups returns the names of the groups that the route's messages belong to.
func listGroups(r *route) []string {
	if len(r.hops) == 0 {
		return []string{groupAll}
	}
	names := []string{groupAll, groupHops + strconv.Itoa(len(r.hops))}
	window := "without"
	for _, hop := range r.hops {
		if name := groupProtocol + hop.Link.Protocol; !slices.Contains(names, name) {
			names = append(names, name)
		}
		if hop.Link.ChallengeWindow > 0 {
			window = "with"
		}
	}
	return append(names, groupWindow+window)
}

// aggregator turns a run's samples into histograms.
type aggregator struct {
	start   time.Time
	warmup  time.Duration
	routes  []*route
	samples [][]sample
}

func (a *aggregator) visitSamples(from time.Duration, visit func(*sample)) {
	for _, chunk := range a.samples {
		for index := range chunk {
			if int64(chunk[index].scheduledAt) >= from.Milliseconds() {
				visit(&chunk[index])
			}
		}
	}
}

// fillMeasurements sets the groups, the timeline and the faults of m.
func (a *aggregator) fillMeasurements(m *Measurements, faults []Fault) {
	var running sync.WaitGroup
	running.Go(func() { a.measureGroups(m.Groups) })
	running.Go(func() { a.measureTimeline(m.Timeline) })
	m.Faults = make([]faultMeasurement, len(faults))
	for index, fault := range faults {
		running.Go(func() { m.Faults[index] = a.measureFault(fault) })
	}
	a.visitSamples(a.warmup, func(s *sample) {
		if s.fate == FateRefused {
			m.RefusedAfterWarmup++
		}
	})
	running.Wait()
}

func (a *aggregator) measureGroups(result map[string]distribution) {
	groups := map[string]*distribution{}
	groupsByRoute := make([][]*distribution, len(a.routes))
	for index, r := range a.routes {
		for _, name := range listGroups(r) {
			if groups[name] == nil {
				groups[name] = &distribution{Overhead: newHistogram(fineDigits), Latency: newHistogram(fineDigits)}
			}
			groupsByRoute[index] = append(groupsByRoute[index], groups[name])
		}
	}
	a.visitSamples(a.warmup, func(s *sample) {
		for _, group := range groupsByRoute[s.routeIndex] {
			group.Overhead.recordValue(float64(s.overhead))
			group.Latency.recordValue(float64(s.overhead) + 1000*float64(s.floorEnd-s.scheduledAt))
		}
	})
	for name, group := range groups {
		if group.Overhead.getCount() > 0 {
			result[name] = *group
		}
	}
}

func (a *aggregator) measureTimeline(result map[int64]second) {
	seconds := map[int64]*second{}
	getSecond := func(milliseconds uint32) *second {
		unixTime := (a.start.UnixMilli() + int64(milliseconds)) / 1000
		if seconds[unixTime] == nil {
			seconds[unixTime] = &second{Overhead: newHistogram(coarseDigits)}
		}
		return seconds[unixTime]
	}
	a.visitSamples(0, func(s *sample) {
		getSecond(s.scheduledAt).Overhead.recordValue(float64(s.overhead))
		if s.fate == FateRefused {
			getSecond(s.scheduledAt).Refused++
		}
		if s.endedAt != neverEnded {
			getSecond(s.endedAt).Ended++
		}
	})
	for unixTime, measured := range seconds {
		result[unixTime] = *measured
	}
}

func (a *aggregator) measureFault(fault Fault) faultMeasurement {
	result := faultMeasurement{Fault: fault, Affected: newHistogram(fineDigits), Unaffected: newHistogram(fineDigits)}
	start := fault.Start.Sub(a.start).Milliseconds()
	end := int64(math.MaxInt64)
	if !fault.End.IsZero() {
		end = fault.End.Sub(a.start).Milliseconds()
	}
	isOnRoute := make([]bool, len(a.routes))
	for index, r := range a.routes {
		isOnRoute[index] = fault.isOnRoute(r)
	}
	a.visitSamples(a.warmup, func(s *sample) {
		switch {
		case int64(s.scheduledAt) > end || int64(s.floorEnd) < start:
		case isOnRoute[s.routeIndex]:
			result.Affected.recordValue(float64(s.overhead))
		default:
			result.Unaffected.recordValue(float64(s.overhead))
		}
	})
	return result
}
