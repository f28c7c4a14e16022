package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

func startSlowBarriers(t *testing.T) (*testGroup, *testReplica) {
	g, leader, follower := newGroupWithBarriers(t, 1)
	delayLogWrites(1300*time.Millisecond, follower)
	g.startLoad(50 * time.Millisecond)
	g.world.RunFor(10 * time.Second)
	return g, leader
}

func TestKnownIssueWaitForABarrierFailsTheLeadersReads(t *testing.T) {
	g, leader := startSlowBarriers(t)
	failureCount := 0
	g.repeat(500*time.Millisecond, func() {
		g.world.Post(leader.name, func() {
			leader.Read(func(_ statemachine.Machine, err *ir.Error) {
				if err != nil {
					failureCount++
				}
			})
		})
	})
	g.world.RunFor(10 * time.Second)
	knownissue.Expect(t, failureCount > 0, "reads of a leader with a majority time out behind a barrier")
}

func TestKnownIssueWaitForABarrierIsReportedAsTheLeadersLag(t *testing.T) {
	g, leader := startSlowBarriers(t)
	isReported := g.world.RunUntil(func() bool { return leader.GetStatus().ApplyLag > 3*ir.Second }, 10*time.Second)
	knownissue.Expect(t, isReported, "a healthy leader reports the lag at which `health` calls its ledger stuck")
}

func TestKnownIssueFollowerWithAStalledDiskWinsTheElection(t *testing.T) {
	g := newWitnessedGroup(t, 1, 5)
	g.waitForService()
	g.world.RunFor(5 * time.Second)
	leader := g.findLeader()
	stalled := g.replicas[(leader.self.index+1)%len(g.replicas)]
	delayLogWrites(time.Minute, stalled)
	g.world.Crash(leader.name)
	isElected := g.world.RunUntil(func() bool { return stalled.leader == stalled.self }, time.Second)
	knownissue.Expect(t, isElected, "a member leads before its own vote is written")
}
