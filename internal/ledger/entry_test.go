package ledger

import (
	"reflect"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

func TestEntryKeepsItsBlocks(t *testing.T) {
	expected := []statemachine.Block{
		{Height: 5, Time: 100, Transactions: [][]byte{{1}, {2, 3}}, PrecedesService: true},
		{Height: 6, Time: 100, Transactions: [][]byte{}, ClockStep: 70},
		{Height: 7, Time: 130, Transactions: [][]byte{{4}}, IsInterim: true},
	}
	blocks, _, err := decodeEntry(4, encodeEntry(expected, nil, 0))
	if err != nil || !reflect.DeepEqual(blocks, expected) {
		t.Fatalf("decoded %+v with error %v, expected %+v", blocks, err, expected)
	}
	if _, _, err := decodeEntry(0, encodeEntry(make([]statemachine.Block, maxEntryBlockCount+1), nil, 0)); err == nil {
		t.Fatalf("an entry of %d blocks is accepted", maxEntryBlockCount+1)
	}
}

func TestRestartInsideEntry(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4, func(config *Config) {
			useSmallLimits(config)
			config.FinalityDelay = 2 * ir.Second
		})
		restarted := g.waitForLeader()
		if seed%2 == 0 {
			restarted = g.getOthers(restarted)[0]
		}
		stop := g.startLoad(20 * time.Millisecond)
		g.waitUntil("state commit inside an entry", 20*time.Second, func() bool {
			state, err := decodeAppliedState(restarted.disk.State().GetPosition())
			return err == nil && state.entryOffset > 1
		})
		g.start(restarted)
		g.world.RunFor(5 * time.Second)
		stop()
		g.checkConvergence()
	})
}
