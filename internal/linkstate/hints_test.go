package linkstate

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func TestBacklogOfAStopEndsWhenItDrainsOrGrowsAgain(t *testing.T) {
	for name, delays := range map[string][]ir.Duration{
		"drains": {30_000, 31_000, 12_000, 14_000, 900}, "grows": {30_000, 12_000, 16_000, 17_500},
	} {
		link := outboundLink{backlogDelay: ir.Duration(ir.Never)}
		for index, delay := range delays {
			link.sample[deliveryQueue].delay = delay
			if link.updateBacklog(); (link.backlogDelay == 0) != (index == len(delays)-1) {
				t.Errorf("a backlog that %s has backlogDelay %d after sample %d, expected 0 only after the last", name, link.backlogDelay, index)
			}
		}
	}
}
