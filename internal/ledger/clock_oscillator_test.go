package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/monotonic"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// useSlowOscillator gives replica a new monotonic.Clock, whose raw clock loses lossPPM. Its system clock stays right.
func useSlowOscillator(replica *testReplica, lossPPM time.Duration) {
	env := replica.env.Environment
	readRaw := func() time.Duration { return env.Elapsed() - env.Elapsed()*lossPPM/1_000_000 }
	replica.env.Environment = slewedEnvironment{Environment: env, clock: monotonic.NewClock(env.Elapsed, readRaw), start: env.Elapsed()}
}

// A follower's bounds of the leader's clock can be wrong by up to the delay of a frame. The group checks each read's height,
// and each block's finality delay in true time.
func TestSlowOscillatorOfALeaderCausesNoEarlyBlockAndNoStaleRead(t *testing.T) {
	for _, frameDelay := range []time.Duration{5 * time.Millisecond, 20 * time.Millisecond} {
		t.Run(frameDelay.String(), func(t *testing.T) {
			t.Parallel()
			g := newTestGroup(t, 1, 4, useMonotonicLead)
			for _, sender := range g.replicas {
				for _, receiver := range g.getOthers(sender) {
					g.world.SetLinkDelay(sender.name, receiver.name, frameDelay)
				}
			}
			g.commitNext()
			leader := g.waitForLeader()
			useSlowOscillator(leader, 500)
			g.startLoad(97 * time.Millisecond)
			g.repeat(7*time.Millisecond, func() {
				g.readWith(leader, func(replica *Replica, done func(statemachine.Machine, *ir.Error)) {
					replica.readByLease(0, done) // A caller whose clock is right could cause a Raft round.
				})
			})
			if g.world.RunFor(150 * time.Second); g.findLeader() != leader || len(g.blocks) < 1000 {
				t.Errorf("the log has %d blocks, expected at least 1000 under %s", len(g.blocks), leader.name)
			}
		})
	}
}
