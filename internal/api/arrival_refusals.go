package api

import (
	"sort"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// getLastRefusalHeight returns the height of the newest entry of the refusal log, or 0.
func getLastRefusalHeight(gateway inspect.Gateway) uint64 {
	if first, next := gateway.GetRefusalBounds(); first < next {
		return gateway.ListRefusals(next-2, 1)[0].Height
	}
	return 0
}

// listArrivalRefusals returns the refusals of messages on link that the block at height logged. It omits repeated
// attempts, whose messages have an outcome.
func listArrivalRefusals(gateway inspect.Gateway, link ir.LinkID, height uint64) (refusals []inspect.Refusal) {
	if height == 0 || height > getLastRefusalHeight(gateway) {
		return nil
	}
	first, next := gateway.GetRefusalBounds()
	countBelow := func(limit uint64) int {
		return sort.Search(int(next-first), func(offset int) bool {
			return gateway.ListRefusals(first+uint64(offset)-1, 1)[0].Height >= limit
		})
	}
	start := countBelow(height)
	for _, refusal := range gateway.ListRefusals(first+uint64(start)-1, countBelow(height+1)-start) {
		if refusal.Link == link && refusal.ID.Sequence > 0 && refusal.Err.Code != ir.CodeDuplicateMessage {
			refusals = append(refusals, refusal)
		}
	}
	return refusals
}
