package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor/actortest"
	"github.com/fallowmere/hopgate/ir"
)

// Every disk is fast, except for 100 ms in every 730 ms, in which a write takes up to 120 ms.
func TestSlowLogWriteDelaysNoBlock(t *testing.T) {
	t.Parallel()
	for _, finalityDelay := range []ir.Duration{400, 800, 1500, 3000} {
		g := newTestGroup(t, 1, 5, func(config *Config) { config.FinalityDelay = finalityDelay })
		g.waitForLeader()
		g.startLoad(10 * time.Millisecond)
		g.world.RunFor(2*time.Second + finalityDelay.Std())
		firstIndex, options := len(g.blocks), g.world.GetOptions()
		slowOptions := options
		slowOptions.OffloadDelay = actortest.Range{Min: 60 * time.Millisecond, Max: 60 * time.Millisecond}
		for range 40 {
			g.world.SetOptions(slowOptions)
			g.world.RunFor(100 * time.Millisecond)
			g.world.SetOptions(options)
			g.world.RunFor(630 * time.Millisecond)
		}
		var maxLag time.Duration
		for _, block := range g.blocks[firstIndex:] {
			maxLag = max(maxLag, block.appliedAt.Sub(block.time.Add(finalityDelay).Std()))
		}
		if blockCount := len(g.blocks) - firstIndex; blockCount < 100 || maxLag > 2*time.Millisecond {
			t.Errorf("with a finality delay of %d ms, %d blocks were applied up to %s after finality", finalityDelay, blockCount, maxLag)
		}
	}
}
