package bench

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// route is the preferred path of a pair of ledgers, or a path that a sender pinned.
type route struct {
	index               uint32
	source, destination *registry.Ledger
	// via is the pinned path, or nil.
	via []string
	// hops is empty if there is no allowed path.
	hops []*registry.Profile
	// floor is the lowest of all allowed paths, so what load spreading adds counts as overhead.
	floor time.Duration
	// stream is set by the first send.
	stream *streamTracker
}

func (r *route) getStream() ir.Stream {
	return ir.Stream{Source: r.source.ID, Destination: r.destination.ID, Application: inbox.Name}
}

type routeKey struct {
	source, destination ir.LedgerID
	via                 [ir.MaxHops + 1]ir.LedgerID
}

// routeTable caches routes.
type routeTable struct {
	registry *registry.Registry
	byKey    map[routeKey]*route
	routes   []*route
}

func newRouteTable(current *registry.Registry) *routeTable {
	return &routeTable{registry: current, byKey: map[routeKey]*route{}}
}

// findRoute returns the route between the named ledgers. A pair without a path is no error.
func (t *routeTable) findRoute(source, destination string, via []string) (*route, error) {
	if len(via) > ir.MaxHops+1 {
		return nil, ir.Errorf(ir.CodeInvalidArgument, "path has %d ledgers, and the limit is %d", len(via), ir.MaxHops+1)
	}
	ids, err := t.registry.ResolveLedgers(append([]string{source, destination}, via...))
	if err != nil {
		return nil, err
	}
	key := routeKey{source: ids[0], destination: ids[1]}
	copy(key.via[:], ids[2:])
	if cached := t.byKey[key]; cached != nil {
		return cached, nil
	}
	r := &route{
		index:       uint32(len(t.routes)),
		source:      t.registry.GetLedger(key.source),
		destination: t.registry.GetLedger(key.destination),
		via:         slices.Clone(via),
	}
	request := routing.Request{Source: key.source, Destination: key.destination, Via: ids[2:]}
	if application := t.registry.GetApplication(inbox.Name); application != nil {
		request.Policies = []*ir.Policy{&application.Policy}
	}
	if best, noPath := routing.Find(t.registry, request); noPath == nil {
		r.floor = best.Floor.Std()
		for _, link := range routing.SelectPreferred(t.registry, request, best).Path.Links() {
			r.hops = append(r.hops, t.registry.GetProfile(link))
		}
	}
	t.byKey[key], t.routes = r, append(t.routes, r)
	return r, nil
}

// getMaxFloor returns the highest floor of the routes, in the table's registry or in newest.
func (t *routeTable) getMaxFloor(newest *registry.Registry) (floor time.Duration) {
	revised := t
	if newest.Revision() > t.registry.Revision() {
		revised = newRouteTable(newest)
	}
	for _, r := range t.routes {
		floor = max(floor, r.floor)
		if rerouted, err := revised.findRoute(r.source.Name, r.destination.Name, r.via); err == nil {
			floor = max(floor, rerouted.floor)
		}
	}
	return floor
}
