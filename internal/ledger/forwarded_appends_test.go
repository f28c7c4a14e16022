package ledger

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor/actortest"
	"github.com/fallowmere/hopgate/internal/ledger/group"
)

// useForwarding makes the 50 KB/s of startBusyLoad a rate at which followers forward appends.
func useForwarding(config *Config) {
	useOwnHosts(config)
	config.BusyLogRate = 20_000
}

// appendTraffic is what a leader and its followers have sent.
type appendTraffic struct {
	leaderByteCount int
	// receivers is by the name of a forwarder.
	receivers map[string][]string
}

func (g *testGroup) measureAppends(leader *testReplica, duration time.Duration) appendTraffic {
	traffic := appendTraffic{receivers: map[string][]string{}}
	g.world.Filter = func(from, to string, frame []byte) bool {
		if from == leader.name && len(frame) > 1000 {
			traffic.leaderByteCount += len(frame)
		}
		if frame[0] == group.FrameForwardedAppend && !slices.Contains(traffic.receivers[from], to) {
			traffic.receivers[from] = append(traffic.receivers[from], to)
		}
		return true
	}
	g.world.RunFor(duration)
	g.world.Filter = nil
	return traffic
}

// newForwardingGroup returns a group of seven under load, with its two forwarders and their receivers.
func newForwardingGroup(t *testing.T, seed uint64) (g *testGroup, leader *testReplica, forwarders, receivers []*testReplica) {
	g = newTestGroup(t, seed, 7, useForwarding)
	leader = g.waitForLeader()
	g.startBusyLoad()
	g.world.RunFor(5*time.Second + time.Duration(seed)*37*time.Millisecond)
	traffic := g.measureAppends(leader, time.Second)
	for _, follower := range g.getOthers(leader) {
		if traffic.receivers[follower.name] != nil {
			forwarders = append(forwarders, follower)
		} else {
			receivers = append(receivers, follower)
		}
	}
	if len(forwarders) != 2 {
		t.Fatalf("the routes are %v, expected 2 forwarders", traffic.receivers)
	}
	return g, leader, forwarders, receivers
}

// measureApplyLag returns the highest time between the finality of a block and its Apply on leader.
func (g *testGroup) measureApplyLag(leader *testReplica, duration time.Duration) (maxLag time.Duration) {
	for range duration / (10 * time.Millisecond) {
		g.world.RunFor(10 * time.Millisecond)
		if g.findLeader() != leader {
			g.t.Fatalf("%s has stopped leading at %s", leader.name, g.world.Elapsed())
		}
		if proposals := leader.proposer.proposals; len(proposals) > 0 {
			maxLag = max(maxLag, leader.clock.GetQuorumTime()-proposals[0].finalAt)
		}
	}
	return maxLag
}

func TestBusyLeaderSendsAnEntryOncePerBranch(t *testing.T) {
	t.Parallel()
	useLongLatency := func(g *testGroup) {
		g.world.SetOptions(actortest.Options{Latency: actortest.Range{Min: 30 * time.Millisecond, Max: 31 * time.Millisecond}})
	}
	for name, test := range map[string]struct {
		size, expectedCopyCount int
		prepare                 func(*testGroup)
	}{
		"4 members": {4, 3, nil}, "5 members": {5, 2, nil}, "6 members": {6, 3, nil}, "7 members": {7, 2, nil},
		"a light load":    {7, 6, func(g *testGroup) { g.config.BusyLogRate = 60_000 }},
		"one host":        {7, 6, func(g *testGroup) { g.config.GetHost = nil }},
		"rules version 4": {7, 6, func(g *testGroup) { g.lacksRulesV5 = true }},
		"rules version 3": {7, 6, func(g *testGroup) { g.rulesV4Height = math.MaxUint64 }},
		"a round trip that grows with the load": {7, 2, func(g *testGroup) {
			g.world.After(2*time.Second, func() { useLongLatency(g) })
		}},
		"a long round trip": {7, 6, useLongLatency},
	} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t, 1, test.size, useForwarding)
			if test.prepare != nil {
				test.prepare(g)
				g.start(g.replicas...)
			}
			leader, stopLoad := g.waitForLeader(), g.startBusyLoad()
			g.world.RunFor(5 * time.Second)
			copyCount := float64(g.measureAppends(leader, 5*time.Second).leaderByteCount) / (5 * 50_000)
			if math.Abs(copyCount-float64(test.expectedCopyCount)) > 0.45 {
				t.Errorf("the leader sent each entry %.1f times, expected %d", copyCount, test.expectedCopyCount)
			}
			stopLoad()
			g.checkConvergence()
		})
	}
}

func TestFailuresOfForwardersDelayBlocksBriefly(t *testing.T) {
	blockRoutes := func(g *testGroup, forwarders, receivers []*testReplica) {
		g.world.PartitionOneWay(getNames(forwarders...), getNames(receivers...))
	}
	for name, fault := range map[string]struct {
		inject func(g *testGroup, forwarders, receivers []*testReplica)
		maxLag time.Duration
	}{
		"one is paused":  {func(g *testGroup, forwarders, _ []*testReplica) { g.world.Pause(forwarders[0].name) }, 0},
		"one restarts":   {func(g *testGroup, forwarders, _ []*testReplica) { g.start(forwarders[0]) }, 0},
		"all routes end": {blockRoutes, 700 * time.Millisecond},
		"both lose power": {func(g *testGroup, forwarders, _ []*testReplica) {
			g.world.PowerOff(forwarders[0].name)
			g.world.PowerOff(forwarders[1].name)
		}, 700 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 4, func(t *testing.T, seed uint64) {
				g, leader, forwarders, receivers := newForwardingGroup(t, seed)
				fault.inject(g, forwarders, receivers)
				if lag := g.measureApplyLag(leader, 2*time.Second); lag > fault.maxLag {
					t.Errorf("a block was committed %s after its finality, expected at most %s", lag, fault.maxLag)
				}
				for _, receiver := range receivers {
					if commitIndex := leader.node.GetCommitIndex(); receiver.log.GetLast().Index < commitIndex {
						t.Errorf("%s has the log up to %d, expected %d", receiver.name, receiver.log.GetLast().Index, commitIndex)
					}
				}
				if lag := g.measureApplyLag(leader, 6*time.Second); lag > 0 {
					t.Errorf("a later block was committed %s after its finality, expected no delay", lag)
				}
			})
		})
	}
}

func TestForwardedAppendOfAnEarlierIncarnationIsDropped(t *testing.T) {
	t.Parallel()
	g, leader, forwarders, receivers := newForwardingGroup(t, 1)
	var sender, receiver string
	var delayed []byte
	g.world.Filter = func(from, to string, frame []byte) bool {
		if frame[0] == group.FrameForwardedAppend && to == receivers[0].name {
			sender, receiver, delayed = from, to, slices.Clone(frame)
		}
		return true
	}
	g.world.RunFor(time.Second)
	g.world.Filter = nil
	g.start(leader)
	known := receivers[0].group.FindPeer(leader.name)
	g.waitUntil("the new incarnation", 5*time.Second, func() bool { return known.Incarnation == leader.group.Self.Incarnation })
	if !slices.Contains(getNames(forwarders...), sender) {
		t.Fatalf("%q has forwarded an append to %q, expected a forwarder", sender, receiver)
	}
	if receivers[0].Receive(sender, delayed); known.Incarnation != leader.group.Self.Incarnation {
		t.Errorf("the receiver knows the incarnation %d, expected %d", known.Incarnation, leader.group.Self.Incarnation)
	}
}

func TestForwardingLosesNothingUnderRandomFaults(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 5+int(seed%3), useForwarding)
		g.world.SetOptions(actortest.Options{LossRate: 0.01, DuplicationRate: 0.01, ReorderRate: 0.02})
		counts, random, stopLoad := g.countFrames(), g.world.Random(), g.startBusyLoad()
		for range 8 {
			g.world.RunFor(3 * time.Second)
			victim, other := g.replicas[random.IntN(len(g.replicas))], g.replicas[random.IntN(len(g.replicas))]
			g.world.Pause(victim.name)
			g.world.RunFor(time.Duration(random.IntN(1000)) * time.Millisecond)
			if other != victim {
				g.start(other)
			}
			g.world.RunFor(time.Duration(random.IntN(1000)) * time.Millisecond)
			g.world.Resume(victim.name)
		}
		stopLoad()
		g.world.SetOptions(actortest.Options{})
		g.checkConvergence()
		if count := counts[group.FrameForwardedAppend]; count < 50 {
			t.Errorf("%d appends were forwarded, expected at least 50", count)
		}
	})
}
