package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

func TestDueTransactionClosesItsBlockEarly(t *testing.T) {
	t.Parallel()
	for transaction, expected := range map[string]ir.Duration{"not due": 50, "due in 90": 50, "due in 30": 32, "due in -50": 20} {
		g := newTestGroup(t, 1, 4, func(config *Config) { config.BlockInterval = 0 })
		leader := g.waitForLeader()
		g.world.RunFor(time.Second)
		g.submitNext(leader)
		g.world.RunFor(2 * time.Millisecond)
		g.expectCode(g.submit(leader, transaction), "")
		if interval := g.blocks[len(g.blocks)-1].time.Sub(g.blocks[len(g.blocks)-2].time); interval < expected-1 || interval > expected+1 {
			t.Errorf("%q: the blocks are %d ms apart, expected %d", transaction, interval, expected)
		}
	}
}
