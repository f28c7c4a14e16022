// Package routing finds the allowed paths between two ledgers. Its results depend only on the
// registry, so all replicas of a source choose the same path.
package routing

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Request describes the paths that a message may take.
type Request struct {
	Source, Destination ir.LedgerID
	// Policies must all accept the path.
	Policies []*ir.Policy
	// Via, unless empty, pins the path's ledgers, both ends included.
	Via []ir.LedgerID
	// CountSteps, unless nil, is called after each search with the number of links that it examined.
	CountSteps func(stepCount int)
}

// Route is a path with its floor.
type Route struct {
	Path ir.Path
	// Floor is the finality delays of the path's ledgers, both ends included, plus its windows.
	Floor ir.Duration
}

// GetFloor returns the floor of a path of known links.
func GetFloor(current *registry.Registry, path ir.Path) (floor ir.Duration) {
	for index, link := range path.Links() {
		profile := current.GetProfile(link)
		if index == 0 {
			floor = profile.From.FinalityDelay
		}
		floor += getHopDelay(profile)
	}
	return floor
}

// SumFinalityDelays returns the floor of path without its challenge windows.
func SumFinalityDelays(current *registry.Registry, path ir.Path) ir.Duration {
	sum := GetFloor(current, path)
	for _, link := range path.Links() {
		sum -= current.GetProfile(link).Link.ChallengeWindow
	}
	return sum
}

func getHopDelay(profile *registry.Profile) ir.Duration {
	return profile.Link.ChallengeWindow + profile.To.FinalityDelay
}

// Find returns the allowed path with the lowest floor, and among those the one with the fewest
// hops. It returns a path through a paused link or ledger only if there is no other.
func Find(current *registry.Registry, request Request) (Route, *ir.Error) {
	if err := request.check(current); err != nil {
		return Route{}, err
	}
	for _, allowPaused := range []bool{false, true} {
		var best Route
		search := newSearch(current, request, allowPaused, ir.MaxTime)
		search.run(func(route Route) {
			if best.Path.Len() == 0 || isFaster(route, best) {
				best, search.maxFloor = route, route.Floor
			}
		})
		if best.Path.Len() > 0 {
			return best, nil
		}
	}
	from := current.GetLedgerName(request.Source)
	to := current.GetLedgerName(request.Destination)
	switch {
	case len(request.Via) > 0:
		return Route{}, ir.Errorf(ir.CodeNoPath, "the given path from %s to %s lacks a link, or a policy or transit rule forbids it; `hopgate route` shows an allowed path", from, to)
	case len(request.Policies) > 0:
		request.Policies = nil
		if _, err := Find(current, request); err == nil {
			return Route{}, ir.Errorf(ir.CodeNoPath, "the policy accepts none of the paths from %s to %s; relax it or add a link", from, to)
		}
	}
	return Route{}, ir.Errorf(ir.CodeNoPath, "no path of at most %d hops leads from %s to %s; add a link", ir.MaxHops, from, to)
}

func isFaster(a, b Route) bool {
	return a.Floor < b.Floor || a.Floor == b.Floor && a.Path.Len() < b.Path.Len()
}

// FindAlternate returns the allowed, unpaused path with a floor of at most maxFloor that has the
// lowest penalty, and among those the fastest.
func FindAlternate(current *registry.Registry, request Request, maxFloor ir.Duration, getPenalty func(Route) int) (best Route, ok bool) {
	bestPenalty := 0
	search := newSearch(current, request, false, maxFloor)
	search.run(func(route Route) {
		if penalty := getPenalty(route); !ok || penalty < bestPenalty || penalty == bestPenalty && isFaster(route, best) {
			best, bestPenalty, ok = route, penalty, true
			if penalty == 0 {
				search.maxFloor = route.Floor
			}
		}
	})
	return best, ok
}

// IsAllowed reports whether request allows path and nothing on it is paused.
func IsAllowed(current *registry.Registry, request Request, path ir.Path) bool {
	search := search{current: current, request: request}
	for index, link := range path.Links() {
		if !search.allowsHop(current.GetProfile(link), index) {
			return false
		}
	}
	return path.Len() > 0 && path.Len() <= request.getMaxHops()
}

func (r *Request) check(current *registry.Registry) *ir.Error {
	for _, ledger := range append([]ir.LedgerID{r.Source, r.Destination}, r.Via...) {
		if current.GetLedger(ledger) == nil {
			return ir.Errorf(ir.CodeUnknownLedger, "ledger %d is unknown at registry revision %d", ledger, current.Revision())
		}
	}
	if r.Source == r.Destination {
		return ir.Errorf(ir.CodeInvalidArgument, "the source and the destination are both %s", current.GetLedgerName(r.Source))
	}
	if count := len(r.Via); count > 0 && (count > ir.MaxHops+1 || r.Via[0] != r.Source || r.Via[count-1] != r.Destination) {
		return ir.Errorf(ir.CodeInvalidArgument, "a path lists 2 to %d ledgers, from the source to the destination", ir.MaxHops+1)
	}
	return nil
}

func (r *Request) getMaxHops() int {
	maxHops := ir.MaxHops
	for _, policy := range r.Policies {
		for !policy.AcceptsHopCount(maxHops) {
			maxHops--
		}
	}
	return maxHops
}

// search enumerates paths depth first. It prunes by floor and by the hops left to the destination.
type search struct {
	current     *registry.Registry
	request     Request
	allowPaused bool
	maxFloor    ir.Duration
	maxHops     int
	distances   distanceTable
	stepCount   int
}

// unreachable is the distance of a ledger that is too far from the destination to be on any path.
const unreachable = ir.MaxHops

// distanceTable has, by ledger ID, unreachable minus the hops to the destination. It grows with the IDs that it gets.
type distanceTable []uint8

func (t distanceTable) getDistance(id ir.LedgerID) int {
	if int(id) >= len(t) {
		return unreachable
	}
	return unreachable - int(t[id])
}

func (t *distanceTable) setDistance(id ir.LedgerID, distance int) {
	*t = append(*t, make([]uint8, max(int(id)+1-len(*t), 0))...)
	(*t)[id] = uint8(unreachable - distance)
}

func newSearch(current *registry.Registry, request Request, allowPaused bool, maxFloor ir.Duration) *search {
	s := &search{
		current:     current,
		request:     request,
		allowPaused: allowPaused,
		maxFloor:    maxFloor,
		maxHops:     request.getMaxHops(),
		distances:   make(distanceTable, len(current.Records().Ledgers)+1),
	}
	s.distances.setDistance(request.Destination, 0)
	queue := append(make([]ir.LedgerID, 0, len(s.distances)), request.Destination)
	for distance := 1; distance < s.maxHops; distance++ {
		frontier := queue
		queue = queue[len(queue):]
		for _, ledger := range frontier {
			for _, profile := range current.GetOutbound(ledger) { // every link has both directions
				s.stepCount++
				if s.distances.getDistance(profile.To.ID) == unreachable {
					s.distances.setDistance(profile.To.ID, distance)
					queue = append(queue, profile.To.ID)
				}
			}
		}
	}
	return s
}

func (s *search) run(visit func(Route)) {
	visited := append(make([]ir.LedgerID, 0, ir.MaxHops+1), s.request.Source)
	s.extend(Route{Floor: s.current.GetLedger(s.request.Source).FinalityDelay}, visited, visit)
	if s.request.CountSteps != nil {
		s.request.CountSteps(s.stepCount)
	}
}

func (s *search) extend(prefix Route, visited []ir.LedgerID, visit func(Route)) {
	index := len(visited) - 1
	for _, profile := range s.current.GetOutbound(visited[index]) {
		s.stepCount++
		next := profile.To.ID
		if index+1+s.distances.getDistance(next) > s.maxHops {
			continue
		}
		route := prefix
		route.Path[index], route.Floor = profile.ID, prefix.Floor+getHopDelay(profile)
		if route.Floor > s.maxFloor || slices.Contains(visited, next) || !s.allowsHop(profile, index) {
			continue
		}
		if next == s.request.Destination {
			visit(route)
		} else {
			s.extend(route, append(visited, next), visit)
		}
	}
}

func (s *search) allowsHop(profile *registry.Profile, index int) bool {
	link := profile.Link
	via := s.request.Via
	isLast := profile.To.ID == s.request.Destination
	forbidsTransit := profile.To.NoTransit || profile.To.Phase != registry.PhaseActive
	if link.Removed || link.Pending || !isLast && forbidsTransit || !s.allowPaused && (link.Paused || profile.To.Paused) {
		return false
	}
	if len(via) > 0 && (index+1 >= len(via) || via[index+1] != profile.To.ID || isLast != (index+2 == len(via))) {
		return false
	}
	for _, policy := range s.request.Policies {
		threshold := 0
		if policy.MinThreshold > 0 { // acknowledgements take the reverse direction under the same policy
			threshold = min(profile.GetThreshold(), s.current.GetProfile(profile.ID.Reverse()).GetThreshold())
		}
		if !policy.AcceptsProfile(link.Protocol, threshold) || !isLast && !policy.AcceptsTransit(profile.To.ID) {
			return false
		}
	}
	return true
}
