package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clock"
	"github.com/fallowmere/hopgate/internal/ledger/eventloop"
	"github.com/fallowmere/hopgate/internal/ledger/group"
)

// resumeSuspended resumes a paused replica whose monotonic clock has not counted the time since pausedAt.
func (g *testGroup) resumeSuspended(replica *testReplica, pausedAt time.Duration) {
	replica.env.Environment = suspendedEnvironment{Environment: replica.env.Environment, suspendedTime: g.world.Elapsed() - pausedAt}
	g.world.Resume(replica.name)
}

// The followers elect a leader before the next heartbeat, so the previous leader has only answered their polls.
func TestRestartedFollowersTakeTheTimeOfTheirLeader(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		g.commitNext()
		for range len(g.replicas) - 1 {
			g.start(g.waitForLeader())
			g.world.RunFor(time.Second + time.Duration(seed)*5*time.Millisecond)
		}
		followers := g.getOthers(g.waitForLeader())
		g.start(followers...)
		g.setClocks(48*time.Hour, followers...)
		g.world.RunFor(time.Second)
		g.checkOffsets(0, 48*time.Hour)
	})
}

func TestLeaderFailsDuringClockStep(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		step := []time.Duration{4 * time.Second, -48 * time.Hour, 48 * time.Hour}[seed%3]
		g.commitNext()
		stopLoad := g.startLoad(30 * time.Millisecond)
		for _, replica := range g.replicas {
			g.world.After(time.Duration(g.world.Random().Int64N(int64(2*time.Second))), func() {
				g.setClocks(step, replica)
			})
		}
		leader := g.waitForLeader()
		g.world.PowerOff(leader.name)
		g.world.RunFor(3 * time.Second)
		for _, replica := range append([]*testReplica{leader}, g.replicas...) {
			g.start(replica)
			g.world.RunFor(time.Duration(seed%5)*200*time.Millisecond + 100*time.Millisecond)
		}
		stopLoad()
		g.checkOffsets(0, step)
		g.checkWindows()
	})
}

// NTP corrects a clock by a slew, which changes the rate of the monotonic clock too.
func TestSlewOfTheLeadersClockNeedsNoOperator(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		g.commitNext()
		leader := g.waitForLeader()
		const stepCount = 2000
		step, env := []time.Duration{1, -1}[seed/5]*time.Millisecond, leader.env.Environment
		for index := range time.Duration(stepCount + 1) {
			g.setClocks((stepCount-index)*step, leader)
			leader.env.Environment = suspendedEnvironment{Environment: env, suspendedTime: index * step}
			g.world.RunFor([]time.Duration{12, 300}[seed%2] * time.Millisecond)
		}
		g.checkOffsets(0, 0)
	})
}

func TestDriftOfAllClocksIsFollowed(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4, nil)
		g.commitNext()
		// 150 parts per million, corrected in steps.
		step, offset := []time.Duration{90, -90}[seed%2]*time.Millisecond, time.Duration(0)
		for range 12 {
			g.world.RunFor(10 * time.Minute)
			offset += step
			g.setClocks(offset, g.replicas...)
			g.start(g.waitForLeader())
		}
		g.world.RunFor(time.Second)
		g.checkOffsets(offset, 0)
	})
}

// runOutage stops replicas for duration. Those in keepingTime then have a saved time, as if their machines had
// kept running.
func (g *testGroup) runOutage(duration time.Duration, replicas, keepingTime []*testReplica) {
	for _, replica := range keepingTime {
		bounds, _ := replica.GetTimeBounds()
		replica.savedTime = new(bounds.Advance(duration))
	}
	for _, replica := range replicas {
		g.world.PowerOff(replica.name)
	}
	g.world.RunFor(duration)
}

func TestClocksSetDuringOutageAreNotFollowed(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		for _, test := range []struct{ beforeStop, afterStop time.Duration }{
			{0, 4 * time.Second}, {0, 48 * time.Hour}, {0, -4 * time.Second}, {0, -48 * time.Hour},
			{4 * time.Second, 0}, {-4 * time.Second, -4 * time.Second}, {-48 * time.Hour, -time.Hour}, {0, 0},
		} {
			g := newTestGroup(t, seed, 4+int(seed%4), nil)
			g.commitNext()
			g.setClocks(test.beforeStop, g.replicas...)
			g.world.RunFor(2 * time.Second)
			keepingTime := g.replicas
			if seed > 4 {
				keepingTime = keepingTime[len(keepingTime)-1:]
			}
			g.runOutage(5*time.Second, g.replicas, keepingTime)
			g.setClocks(test.afterStop, g.replicas...)
			g.start(g.replicas...)
			g.world.RunFor(time.Second)
			g.checkOffsets(0, test.afterStop)
		}
	})
}

func TestOnlyAMeasuredOutageCountsForWindows(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed/2%4), nil)
		g.commitNext()
		last, nextIndex := g.blocks[len(g.blocks)-1], len(g.blocks)
		keepingTime := g.replicas[:seed%2]
		g.runOutage(5*time.Second, g.replicas, keepingTime)
		g.setClocks(time.Hour, g.replicas...)
		g.start(g.replicas...)
		g.world.RunFor(time.Second)
		g.commitNext()
		next, expectedStep := g.blocks[nextIndex], time.Duration(0)
		if len(keepingTime) == 0 {
			expectedStep = time.Hour
		}
		counted := (next.time.Sub(last.time) - next.clockStep).Std()
		elapsed := g.blocks[len(g.blocks)-1].admission.admittedAt.Sub(last.admission.admittedAt)
		if counted > elapsed+maxWindowShortening || next.clockStep.Std().Round(time.Minute) != expectedStep {
			t.Fatalf("a window counts %s within %s; the ClockStep is %s, expected about %s",
				counted, elapsed, next.clockStep.Std(), expectedStep)
		}
		if expectedStep == 0 && next.clockStep != 0 {
			t.Fatalf("a measured outage has a ClockStep of %s, expected 0", next.clockStep.Std())
		}
	})
}

func TestSmallStepsDuringOutagesDoNotAccumulate(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		g.commitNext()
		const step = 200 * time.Millisecond
		for offset := step; offset <= 10*step; offset += step {
			g.runOutage(time.Second, g.replicas, g.replicas)
			g.setClocks(offset, g.replicas...)
			g.start(g.replicas...)
			g.world.RunFor(time.Second)
			g.commitNext()
		}
		last := g.blocks[len(g.blocks)-1]
		if gain := last.time.Std().Sub(last.admission.admittedAt); gain.Abs() > clock.MaxClockStep {
			t.Fatalf("block time has gained %s, expected at most %s", gain, clock.MaxClockStep)
		}
	})
}

func TestSuspendedMemberDoesNotSetTheTimeOfARestartedGroup(t *testing.T) {
	runSeeds(t, 16, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), nil)
		g.commitNext()
		suspended, pausedAt := g.getOthers(g.waitForLeader())[seed%3], g.world.Elapsed()
		others := g.getOthers(suspended)
		g.world.Pause(suspended.name)
		if seed > 8 {
			g.runOutage(time.Hour, others, others[:1])
		} else {
			g.world.Partition(getNames(suspended), getNames(others...))
			g.world.RunFor(3 * time.Second)
			g.commitNext() // This block proves that the suspended member's time is outdated.
			g.runOutage(time.Hour, others, nil)
			g.world.Heal()
		}
		g.start(others...)
		g.resumeSuspended(suspended, pausedAt)
		g.world.RunFor(time.Second)
		g.checkOffsets(0, 0)
	})
}

// In even seeds the leader fails after its followers have its new time, and before they have its next block.
func TestFirstBlockAfterAcceptedStepHasItsSize(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed/2%4), nil)
		g.commitNext()
		g.setClocks(time.Hour, g.replicas...)
		g.checkOffsets(0, time.Hour)
		leader, firstIndex := g.waitForLeader(), len(g.blocks)
		if seed%2 == 0 {
			leader.proposer.scheduler.RecordBlock(eventloop.Never/2, false) // no further block is due
			g.world.After(2*group.HeartbeatInterval, func() { g.world.PowerOff(leader.name) })
		}
		g.acceptClockOffset()
		g.world.RunFor(3 * time.Second)
		g.checkOffsets(time.Hour, 0)
		g.commitNext()
		expected := time.Hour
		for index, block := range g.blocks[firstIndex:] {
			if excess := block.clockStep.Std() - expected; excess < 0 || excess > maxWindowShortening {
				t.Fatalf("block %d after the step has a ClockStep of %s, expected %s",
					index+1, block.clockStep.Std(), expected)
			}
			expected = 0
		}
	})
}

// The leader closes a block with its stopped clock before it hears from a peer, and then catches up.
func TestStepAfterSuspensionShortensNoWindow(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4, nil)
		g.commitNext()
		leader := g.waitForLeader()
		g.world.PowerOff(g.getOthers(leader)[0].name) // The other two cannot elect a leader.
		g.world.RunFor(time.Second)
		pausedAt, firstIndex := g.world.Elapsed(), len(g.blocks)
		g.world.Pause(leader.name)
		queued := g.submitNext(leader)
		g.world.RunFor(time.Minute)
		g.resumeSuspended(leader, pausedAt)
		g.expectCode(queued, "")
		g.checkOffsets(0, 0)
		first, last := g.blocks[firstIndex], g.blocks[len(g.blocks)-1]
		gain := last.time.Sub(first.time).Std() - last.admission.admittedAt.Sub(first.admission.admittedAt)
		for _, block := range g.blocks[firstIndex+1:] {
			gain -= block.clockStep.Std()
		}
		if gain > maxWindowShortening {
			t.Fatalf("a window that starts with the queued transaction is %s shorter in true time", gain)
		}
	})
}

func TestLateFrameOfTheLeadersPreviousIncarnationKeepsTheTime(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4, nil)
		g.commitNext()
		leader := g.waitForLeader()
		follower := g.getOthers(leader)[0]
		var lateFrame []byte
		g.world.Filter = func(from, to string, frame []byte) bool {
			if lateFrame == nil && from == leader.name && to == follower.name {
				lateFrame = frame
			}
			return from == leader.name || to == leader.name // No successor is elected.
		}
		g.world.RunFor(time.Second)
		g.corruptDisk(leader)
		g.waitUntil("frame of the new incarnation", time.Second, func() bool {
			return follower.group.Members[leader.group.Self.Index].Incarnation == leader.group.Self.Incarnation
		})
		g.world.Post(follower.name, func() { follower.Receive(leader.name, lateFrame) })
		g.world.RunFor(time.Millisecond)
		g.setClocks(-4*time.Second, g.replicas...) // The successor then has only the time that it inherits.
		if bounds, _ := follower.GetTimeBounds(); bounds.High-bounds.Low > maxWindowShortening {
			t.Fatalf("the follower knows the time only to within %s", bounds.High-bounds.Low)
		}
		g.world.Filter = nil
		g.checkOffsets(0, -4*time.Second)
	})
}

// Followers exchange no frames, so the first ones after a leader's failure still show a follower's earlier suspension.
func TestEarlierSuspensionOfTheNextLeaderPermitsNoStep(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		const step = 4 * time.Second
		g := newTestGroup(t, seed, 5, nil)
		g.commitNext()
		leader := g.waitForLeader()
		successor, pausedAt := g.replicas[(leader.group.Self.Index+1)%len(g.replicas)], g.world.Elapsed()
		g.world.Pause(successor.name)
		g.world.RunFor(2 * step)
		g.resumeSuspended(successor, pausedAt)
		g.world.RunFor(10 * time.Second)
		g.setClocks(step, g.replicas...)
		g.checkOffsets(0, step)
		g.world.Crash(leader.name)
		if g.waitForSuccessor(leader, 3*time.Second) != successor {
			t.Fatal("another replica leads, so the suspension had no effect")
		}
		g.checkOffsets(0, step)
	})
}
