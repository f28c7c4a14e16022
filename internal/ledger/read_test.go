package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// readByClock is read with ReadByClock, for a caller whose clock has callerOffset.
func (g *testGroup) readByClock(replica *testReplica, callerOffset time.Duration) *outcome {
	return g.readWith(replica, func(r *Replica, done func(statemachine.Machine, *ir.Error)) {
		r.ReadByClock(ir.Time(g.world.Now().Add(callerOffset).UnixMilli()), done)
	})
}

func TestReadByClockNeedsNoQuorumUntilTheLastCommittedBlockIsFinal(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 5, nil)
	leader := g.waitForLeader()
	defer g.startLoad(20 * time.Millisecond)()
	g.world.RunFor(2 * time.Second)
	g.world.Partition(getNames(leader), getNames(g.getOthers(leader)...))
	callerAhead := g.readByClock(leader, 50*time.Millisecond)
	g.expectCode(g.readByClock(leader, 0), "")
	g.world.RunFor(testFinalityDelay.Std())
	g.expectCode(g.readByClock(leader, 0), ir.CodeUnavailable)
	g.expectCode(callerAhead, ir.CodeUnavailable)
}

// The caller's clock is an hour behind, so that only the replica's clock protects the read.
func TestRandomFaultsWithClockReads(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSeeds(t, *chaosSeedCount, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), useSmallLimits)
		spread := []time.Duration{0, 0, 20, 100, 1000}[seed%5] * time.Millisecond
		if spread > 0 {
			g.skewClocks(0, spread)
		}
		defer g.repeat(7*time.Millisecond, func() {
			g.readByClock(g.replicas[g.world.Random().IntN(len(g.replicas))], -time.Hour)
		})()
		g.runRandomFaults(seed, spread == 0)
	})
}
