package ledger

import (
	"testing"
	"time"
)

func TestStalledLogWritesShowInTheStatus(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 4, nil)
	leader := g.waitForLeader()
	g.commitNext()
	for _, replica := range g.replicas {
		if replica != leader {
			replica.env.Environment = &stalledEnvironment{Environment: replica.env.Environment, isStalled: true}
		}
	}
	g.submitNext(leader)
	g.world.RunFor(20 * time.Second)
	for _, replica := range g.replicas {
		if lag := replica.GetStatus().ApplyLag.Std(); lag < 15*time.Second {
			t.Errorf("%s has an apply lag of %v, expected at least 15s", replica.name, lag)
		}
	}
}
