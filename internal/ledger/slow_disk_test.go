package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/ledger/reads"
	"github.com/fallowmere/hopgate/ir"
)

// slowDiskEnvironment delays each log write of replica.
type slowDiskEnvironment struct {
	actor.Environment
	replica   *Replica
	delay     time.Duration
	syncCount uint64
}

func (e *slowDiskEnvironment) Offload(work, done func()) {
	if e.syncCount == e.replica.counters.LogSyncs {
		e.Environment.Offload(work, done)
		return
	}
	e.syncCount = e.replica.counters.LogSyncs
	e.After(e.delay, func() { e.Environment.Offload(work, done) })
}

func delayLogWrites(delay time.Duration, replicas ...*testReplica) {
	for _, replica := range replicas {
		replica.env.Environment = &slowDiskEnvironment{replica.env.Environment, replica.Replica, delay, replica.counters.LogSyncs}
	}
}

// newGroupWithBarriers returns a group of five whose leader was elected with two members down.
func newGroupWithBarriers(t *testing.T, seed uint64) (g *testGroup, leader, follower *testReplica) {
	g = newTestGroup(t, seed, 5, nil)
	g.witness = &testWitness{}
	g.start(g.replicas...)
	g.waitForService()
	stopped := []*testReplica{g.findLeader(), g.getOthers(g.findLeader())[0]}
	for _, replica := range stopped {
		g.world.Crash(replica.name)
	}
	g.waitForService()
	return g, g.findLeader(), g.getOthers(append(stopped, g.findLeader())...)[0]
}

func TestLeaderThatWaitsForABarrierDoesNotHandOver(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g, leader, follower := newGroupWithBarriers(t, seed)
		term := leader.node.GetTerm()
		delayLogWrites(time.Second+time.Duration(seed)*300*time.Millisecond, follower)
		g.startLoad(50 * time.Millisecond)
		if g.world.RunFor(30 * time.Second); leader.node.GetTerm() != term {
			t.Fatalf("the term is %d, expected %d", leader.node.GetTerm(), term)
		}
	})
}

func TestWaitForABarrierIsNoOverload(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g, leader, follower := newGroupWithBarriers(t, seed)
		delayLogWrites(1300*time.Millisecond, follower)
		g.submitNext(leader)
		g.waitUntil("late block", 3*time.Second, func() bool { return leader.getApplyLag() > maxClientApplyLag })
		g.expectCode(g.submitNext(leader), "")
		g.startLoad(50 * time.Millisecond)
		g.world.RunFor(10 * time.Second)
		if _, interval := leader.GetNextTick(); interval != leader.config.BlockInterval.Std() {
			t.Fatalf("the interval is %s, expected %s", interval, leader.config.BlockInterval.Std())
		}
	})
}

func startSlowBarriers(t *testing.T, seed uint64) (*testGroup, *testReplica) {
	g, leader, follower := newGroupWithBarriers(t, seed)
	delayLogWrites(1300*time.Millisecond, follower)
	g.startLoad(50 * time.Millisecond)
	g.world.RunFor(10 * time.Second)
	return g, leader
}

func TestWaitForABarrierFailsNoRead(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g, leader := startSlowBarriers(t, seed)
		var results []*outcome
		stop := g.repeat(500*time.Millisecond, func() { results = append(results, g.read(leader)) })
		g.world.RunFor(10 * time.Second)
		stop()
		for _, result := range results {
			g.expectCode(result, "")
		}
	})
}

func TestKnownIssueVerySlowBarrierFailsReads(t *testing.T) {
	t.Parallel()
	g, leader, follower := newGroupWithBarriers(t, 1)
	delayLogWrites(4*time.Second, follower)
	g.startLoad(50 * time.Millisecond)
	g.world.RunFor(20 * time.Second)
	var results []*outcome
	g.repeat(500*time.Millisecond, func() { results = append(results, g.read(leader)) })
	g.world.RunFor(30 * time.Second)
	knownissue.Expect(t, slices.ContainsFunc(results, func(result *outcome) bool { return result.err != nil }),
		"a leader's read fails behind a barrier whose log writes take 4 s")
}

func TestWaitForABarrierFailsNoAgentQuery(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g, _ := startSlowBarriers(t, seed)
		agent := g.startAgent()
		for range 8 {
			result := &outcome{}
			g.world.Post(agent.env.Name(), func() {
				agent.Query([]byte(g.confirmed[0]), func(_ []byte, err *ir.Error) { g.finishOutcome(result, err) })
			})
			g.expectCode(result, "")
		}
	})
}

// stallBarrier returns a leader with a committed block whose barrier the needed follower does not write.
func stallBarrier(t *testing.T) (g *testGroup, leader, follower *testReplica) {
	g, leader, follower = newGroupWithBarriers(t, 1)
	g.commitNext()
	lastIndex := leader.log.GetLast().Index
	g.submitNext(leader)
	g.waitUntil("commit", time.Second, func() bool { return leader.node.GetCommitIndex() > lastIndex })
	delayLogWrites(time.Minute, follower)
	g.waitUntil("late block", time.Second, func() bool { return leader.getApplyLag() > 0 })
	return g, leader, follower
}

func TestStalledBarrierFailsReadsAndShowsInTheStatus(t *testing.T) {
	t.Parallel()
	g, leader, _ := stallBarrier(t)
	g.expectCode(g.read(leader), ir.CodeUnavailable)
	g.waitUntil("reported lag", 2*time.Second, func() bool { return leader.GetStatus().ApplyLag > 3*ir.Second })
}

func TestReadsBehindABarrierEndWithoutAMajority(t *testing.T) {
	t.Parallel()
	g, leader, follower := stallBarrier(t)
	confirmed := g.read(leader)
	g.world.RunFor(reads.Timeout + time.Second)
	g.world.PowerOff(follower.name)
	unconfirmed := g.read(leader)
	g.waitUntil("end of both reads", reads.Timeout+10*time.Millisecond, func() bool {
		return confirmed.isDone && unconfirmed.isDone
	})
	g.expectCode(unconfirmed, ir.CodeUnavailable)
}

// `health` calls a ledger stuck if its leader's lag exceeds 3 s.
func TestWaitForABarrierIsNotTheLeadersLag(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g, leader := startSlowBarriers(t, seed)
		if g.world.RunUntil(func() bool { return leader.GetStatus().ApplyLag > 3*ir.Second }, 10*time.Second) {
			t.Fatalf("ApplyLag is %d ms, expected at most 3000", leader.GetStatus().ApplyLag)
		}
	})
}

func TestMajorityWithSlowDisksElectsALeader(t *testing.T) {
	runSeeds(t, 48, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		g.checkConvergence()
		leader := g.findLeader()
		running := g.getOthers(leader)[:leader.group.Majority]
		delay := []time.Duration{300 * time.Millisecond, 1100 * time.Millisecond, 3 * time.Second}[seed%3]
		if seed&4 == 0 {
			delayLogWrites(delay, running[g.world.Random().IntN(len(running))])
		} else {
			delayLogWrites(delay, running...)
		}
		if seed&8 != 0 { // The pre-votes wait for this block's write, which may split the first vote.
			g.submitNext(leader)
			g.world.RunFor(100 * time.Millisecond)
		}
		for _, replica := range g.getOthers(running...) {
			g.world.Crash(replica.name)
		}
		successor := g.waitForSuccessor(leader, 2*time.Second+4*delay)
		g.waitUntil("applied backlog", time.Second, func() bool { return successor.getApplyLag() == 0 })
		if g.commitNext(); successor.node.GetTerm() > leader.node.GetTerm()+2 {
			t.Fatalf("term %d follows term %d, expected at most 2 elections",
				successor.node.GetTerm(), leader.node.GetTerm())
		}
	})
}

// crashLeaderBeforeFollower kills the leader, and returns the follower that campaigns first.
func crashLeaderBeforeFollower(t *testing.T, seed uint64, size int) (g *testGroup, first *testReplica) {
	g = newWitnessedGroup(t, seed, size)
	g.waitForService()
	g.world.RunFor(5 * time.Second)
	leader := g.findLeader()
	g.world.Crash(leader.name)
	return g, g.replicas[(leader.group.Self.Index+1)%len(g.replicas)]
}

func TestFollowerWithAStalledDiskLosesTheElection(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		g, stalled := crashLeaderBeforeFollower(t, seed, 5+int(seed%3))
		delayLogWrites(time.Minute, stalled)
		g.waitUntil("serving leader", 100*time.Millisecond, func() bool { return g.findLeader() != nil && g.findLeader().isLeading() })
		if g.commitNext(); g.findLeader() == stalled {
			t.Fatalf("%s leads", stalled.name)
		}
	})
}

func TestLeaderWithAnUnwrittenVoteHandsOverEarly(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		g, stalled := crashLeaderBeforeFollower(t, seed, 5+int(seed%3))
		electionCount := stalled.counters.Elections
		g.waitUntil("campaign", 100*time.Millisecond, func() bool { return stalled.counters.Elections > electionCount })
		delayLogWrites(time.Minute, stalled)
		g.waitUntil("serving leader", 700*time.Millisecond, func() bool {
			successor := g.findLeader()
			return successor != nil && successor != stalled && successor.isLeading()
		})
		g.commitNext()
	})
}
