package gateway

import "testing"

// SetProducerLimits sets the limits until the end of t, which must not be parallel.
func SetProducerLimits(t *testing.T, producerCount, responseBytes uint64) {
	previousCount, previousBytes := maxProducers, maxResponseBytes
	maxProducers, maxResponseBytes = producerCount, responseBytes
	t.Cleanup(func() { maxProducers, maxResponseBytes = previousCount, previousBytes })
}

// CountHeldShares returns the number of owners that hold a part of the backlog or of the pool of groups.
func (g *Gateway) CountHeldShares() int {
	shares := &g.state.Shares
	count := len(shares.Backlog.Owners.Used) + len(shares.Groups.Used)
	for _, quota := range shares.Backlog.Destinations {
		count += len(quota.Used)
	}
	return count
}
