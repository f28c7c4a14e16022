package api

import (
	"net/http"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// advancingReplica applies a block at the end of Inspect, as a replica does if one has become final.
type advancingReplica struct {
	Replica
	changed   func()
	isInEvent bool
}

func (r *advancingReplica) WatchBlocks(changed func()) (cancel func()) {
	r.changed = changed
	return func() {}
}

// emptyGateway has only a registry, which has no records.
type emptyGateway struct{ *gateway.Gateway }

func (emptyGateway) GetRegistry() *registry.Registry { return &registry.Registry{} }
func (emptyGateway) CheckRollback() *ir.Error        { return nil }

func (r *advancingReplica) Inspect(visit func(statemachine.Machine)) bool {
	visit(emptyGateway{})
	if !r.isInEvent {
		r.isInEvent = true
		r.changed()
		r.isInEvent = false
	}
	return true
}

// A second update would overtake the first, and block the actor on the channel of a real stream.
func TestSubscriptionDeliversOneUpdatePerWait(t *testing.T) {
	pollCount := 0
	s := newServer(Config{Replica: &advancingReplica{}})
	u := &subscription[int]{
		server: s, caller: s.newCaller(keys.Identity{Kind: keys.KindProcess}, procedure{}, &http.Request{}),
		updates: make(chan result[int], 8),
		poll: func(inspect.Gateway) (int, bool, *ir.Error) {
			pollCount++
			return pollCount, true, nil
		},
	}
	u.wait()
	u.wait()
	var delivered []int
	for len(u.updates) > 0 {
		delivered = append(delivered, (<-u.updates).value)
	}
	if expected := []int{1, 2}; !slices.Equal(delivered, expected) {
		t.Errorf("the updates are %v, expected %v", delivered, expected)
	}
}
