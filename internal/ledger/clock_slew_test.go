package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/monotonic"
)

// slewedEnvironment has the runtime's monotonic clock, on a machine whose system clock has gained *offset.
type slewedEnvironment struct {
	actor.Environment
	clock *monotonic.Clock
	start time.Duration
}

func newSlewedEnvironment(env actor.Environment, offset *time.Duration) slewedEnvironment {
	readSystem := func() time.Duration { return env.Elapsed() + *offset }
	return slewedEnvironment{Environment: env, clock: monotonic.NewClock(readSystem, env.Elapsed), start: env.Elapsed()}
}

func (e slewedEnvironment) Elapsed() time.Duration { return e.start + e.clock.Elapsed() }

// A slew changes the rate of a machine's wall clock and monotonic clock alike, here by 1/12.
func TestSlewOfMostClocksIsReportedAsAStep(t *testing.T) {
	const stepCount, step = 2000, time.Millisecond
	g := newTestGroup(t, 1, 4, nil)
	g.commitNext()
	var offset time.Duration
	for _, replica := range g.replicas {
		replica.env.Environment = newSlewedEnvironment(replica.env.Environment, &offset)
	}
	for range stepCount {
		offset += step
		g.setClocks(offset, g.replicas...)
		g.world.RunFor(12 * step)
	}
	g.commitNext()
	block := g.blocks[len(g.blocks)-1]
	gain, reported := block.time.Std().Sub(block.admission.admittedAt), g.waitForLeader().GetStatus().ClockOffset.Std()
	if gain > 370*time.Millisecond || (gain+reported-offset).Abs() > 50*time.Millisecond {
		t.Fatalf("of a slew by %s, block time gains %s and the leader reports %s", offset, gain, reported)
	}
}
