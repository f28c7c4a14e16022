package gateway

import (
	"math"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/producers"
	"github.com/fallowmere/hopgate/internal/gateway/routegroup"
	"github.com/fallowmere/hopgate/internal/inspect"
)

// SetProducerLimits sets the limits until the end of t, which must not be parallel.
func SetProducerLimits(t *testing.T, producerCount, responseBytes uint64) {
	previousCount, previousBytes := producers.MaxProducers, producers.MaxResponseBytes
	producers.MaxProducers, producers.MaxResponseBytes = producerCount, responseBytes
	t.Cleanup(func() { producers.MaxProducers, producers.MaxResponseBytes = previousCount, previousBytes })
}

// CountHeldShares returns the number of shares that unsettled or waiting messages and deferred callbacks hold.
func (g *Gateway) CountHeldShares() int {
	shares := &g.state.Shares
	count := shares.Backlog.Owners.Used.Len() + shares.Groups.Used.Len() + g.state.Retry.Groups.Used.Len()
	for _, quota := range shares.Backlog.Destinations {
		count += quota.Used.Len()
	}
	for _, quota := range g.state.EarlyBytes {
		count += quota.Used.Len()
	}
	for _, application := range g.state.Applications {
		count += application.Deferrals.Bytes.Used.Len() + application.Deferrals.CallbackBytes.Used.Len()
	}
	for _, link := range g.state.Outbound {
		count += link.Reserve.Charges.Used.Len()
	}
	// A closed channel counts until it is deleted.
	if g.state.OwnedChannels.Total != uint64(len(persist.AppendKeys(nil, g.block.Store, []byte{persist.PrefixClosedChannel}, math.MaxInt))) {
		count++
	}
	return count
}

// EarnRetryCredits returns the credits of owner after more settled resends than it is rewarded for.
func (g *Gateway) EarnRetryCredits(owner string) uint64 {
	retry := routegroup.NewScheduler(g.block, g.links, &g.state.routeGroupState, &g.state.Shares.RetryShares)
	group := &routegroup.Group{Group: backlog.Group{Key: backlog.Key{Owner: owner}}}
	for range 32_000 {
		retry.RewardRetry(group, &backlog.Message{First: inspect.AttemptStatus{Number: 2}}, 2)
	}
	return g.state.Shares.RetryCredits.Used.Get(owner)
}
