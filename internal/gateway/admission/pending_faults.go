package admission

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

// A send follows every link report that the leader has logged, but the leader's state has a report only one finality delay
// later. A prediction from that state alone would refuse sends for a queue which they no longer enter.

const (
	// maxAddedFloor is below the delay that a source accepts to avoid a link with any fault.
	maxAddedFloor ir.Duration = 750
	// alternateLifetime is the time for which a prediction ignores changes of the load.
	alternateLifetime = ir.Second
)

// pendingFaults is the links with a fault that is logged and not yet applied.
type pendingFaults struct {
	links []ir.LinkID
	// alternates has the results of predictPath since cachedAt.
	alternates map[alternateKey]ir.Path
	cachedAt   ir.Time
}

type alternateKey struct {
	client, application, policy string
	path                        ir.Path
}

// SetPendingFaults implements the method of linkstate.Gateway.
func (c *Controller) SetPendingFaults(links []ir.LinkID, now ir.Time) {
	if faults := &c.view.queues.faults; !slices.Equal(links, faults.links) || now.Sub(faults.cachedAt) >= alternateLifetime {
		*faults = pendingFaults{links: links, alternates: map[alternateKey]ir.Path{}, cachedAt: now}
	}
}

func (f *pendingFaults) hasLink(id ir.LinkID) bool { return slices.Contains(f.links, id) }

// predictPath returns the path that client's send takes after the pending faults. It assumes only the change that a
// source makes at any load: to a path with a similar floor, no more hops and no new queue.
func (c *Controller) predictPath(client string, send *ir.Send) ir.Path {
	view, current := &c.view.queues, c.parts.Block.Registry
	path := c.parts.Paths.PredictPath(client, send)
	if !slices.ContainsFunc(path.Links(), view.faults.hasLink) || len(send.Via) > 0 ||
		view.load.HasCommonDelay(len(current.Records().Ledgers)) {
		return path
	}
	key := alternateKey{client, send.Application, string(send.Policy.Append(nil)), path}
	if _, isKnown := view.faults.alternates[key]; !isKnown {
		isAvoided := func(id ir.LinkID) bool {
			profile := current.GetProfile(id)
			return view.faults.hasLink(id) ||
				!slices.Contains(path.Links(), id) && view.load.GetLinkLoad(id, profile.From.ID, profile.To.ID) == ir.LoadQueued
		}
		view.faults.alternates[key] = c.parts.Paths.PredictAlternate(client, send, routing.GetFloor(current, path)+maxAddedFloor,
			func(alternate ir.Path) bool {
				return alternate.Len() <= path.Len() && !slices.ContainsFunc(alternate.Links(), isAvoided)
			})
	}
	return cmp.Or(view.faults.alternates[key], path)
}
