package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/knownissue"
)

// A slew changes the rate of a machine's wall clock and monotonic clock alike, here by 1/12.
func TestKnownIssueSlewOfMostClocksAdvancesBlockTime(t *testing.T) {
	const stepCount, step = 2000, time.Millisecond
	g := newTestGroup(t, 1, 4, nil)
	g.commitNext()
	var environments []actor.Environment
	for _, replica := range g.replicas {
		environments = append(environments, replica.env)
	}
	for offset := step; offset <= stepCount*step; offset += step {
		g.setClocks(offset, g.replicas...)
		for index, replica := range g.replicas {
			replica.env = suspendedEnvironment{Environment: environments[index], suspendedTime: -offset}
		}
		g.world.RunFor(12 * step)
	}
	g.commitNext()
	block := g.blocks[len(g.blocks)-1]
	gain := block.time.Std().Sub(block.admission.admittedAt)
	knownissue.Expect(t, gain > 370*time.Millisecond, "block time gains "+gain.String()+" in 24 s")
}
