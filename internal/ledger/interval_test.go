package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

func TestDueTransactionClosesItsBlockEarly(t *testing.T) {
	t.Parallel()
	for transaction, expected := range map[string]ir.Duration{"not due": 50, "due in 90": 50, "due in 30": 32, "due in -50": 20} {
		g := newTestGroup(t, 1, 4, nil)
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

// The second step counts for finality only after the first, and then makes many blocks final at once.
func TestForwardClockStepDoesNotStretchTheInterval(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), func(config *Config) { config.FinalityDelay = 2 * ir.Second })
		leader := g.waitForLeader()
		defer g.startLoad(20 * time.Millisecond)()
		g.world.RunFor(3 * time.Second)
		g.skewClocks(time.Second, time.Millisecond)
		g.world.RunFor(time.Second)
		g.skewClocks(time.Hour, time.Millisecond)
		for range 80 {
			if g.world.RunFor(100 * time.Millisecond); leader.getStretch() > 0 {
				t.Fatalf("the stretch is %s with idle CPUs, expected 0", leader.getStretch())
			}
		}
	})
}
