package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
)

// limitLinks gives the link from sender to each of receivers a rate of bytesPerSecond and an unbounded queue.
func (g *testGroup) limitLinks(bytesPerSecond int, sender *testReplica, receivers ...*testReplica) {
	idleAt, receiverNames := map[string]time.Duration{}, getNames(receivers...)
	g.world.Filter = func(from, to string, frame []byte) bool {
		if from == sender.name && slices.Contains(receiverNames, to) {
			transmissionTime := time.Duration(len(frame)) * time.Second / time.Duration(bytesPerSecond)
			idleAt[to] = max(idleAt[to], g.world.Elapsed()) + transmissionTime
			g.world.SetLinkDelay(from, to, idleAt[to]-g.world.Elapsed())
		}
		return true
	}
}

func TestFollowerCatchesUpFromTheLogOverASlowLink(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		const bytesPerSecond, transactionSize = 1 << 20, 256 << 10
		backlogBytes := int(seed*seed) * 3 << 20
		g := newTestGroup(t, seed, 4, func(config *Config) { config.LogSlackBytes = 64 << 20 })
		g.checkConvergence()
		leader := g.waitForLeader()
		follower := g.getOthers(leader)[0]
		g.world.Crash(follower.name)
		for index := range backlogBytes / transactionSize {
			g.expectCode(g.submit(leader, fmt.Sprint(index, strings.Repeat("x", transactionSize))), "")
		}
		g.limitLinks(bytesPerSecond, leader, follower)
		g.startLoad(100 * time.Millisecond)
		g.repeat(2*time.Millisecond, func() { g.read(leader) })
		g.start(follower)
		timeout := time.Duration(backlogBytes/bytesPerSecond)*time.Second*3/2 + time.Second
		g.waitUntil("recovery", timeout, func() bool { return follower.Peek() != nil })
	})
}

func TestQueuedAppendsOfAFormerLeaderDoNotDelayTheElection(t *testing.T) {
	t.Parallel()
	// A longer entry would take an election timeout to transmit.
	g := newTestGroup(t, 1, 4, func(config *Config) { config.EntrySpan = 100 * time.Millisecond })
	g.checkConvergence()
	leader := g.waitForLeader()
	followers := g.getOthers(leader)
	g.limitLinks(96<<10, leader, followers...)
	g.world.PartitionOneWay(getNames(followers...), getNames(leader))
	for index := range 26 {
		g.submit(leader, fmt.Sprint(index, strings.Repeat("x", 16<<10)))
		g.world.RunFor(50 * time.Millisecond)
	}
	g.waitUntil("step-down", time.Second, func() bool { return !leader.node.IsLeader() })
	g.waitForSuccessor(leader, 300*time.Millisecond)
}

// limitInboundLink makes all frames to receiver share one link of bytesPerSecond, with an unbounded queue.
func (g *testGroup) limitInboundLink(bytesPerSecond int, receiver *testReplica) {
	var idleAt time.Duration
	g.world.Filter = func(from, to string, frame []byte) bool {
		if to == receiver.name {
			idleAt = max(idleAt, g.world.Elapsed()) + time.Duration(len(frame))*time.Second/time.Duration(bytesPerSecond)
			g.world.SetLinkDelay(from, to, idleAt-g.world.Elapsed())
		}
		return true
	}
}

// congestInboundLink offers twice the capacity of the link to leader, apart from its followers' frames.
func (g *testGroup) congestInboundLink(leader *testReplica) (stop func()) {
	const bytesPerSecond, interval = 15_000, 20 * time.Millisecond
	g.limitInboundLink(bytesPerSecond, leader)
	frame := make([]byte, 2*bytesPerSecond/(time.Second/interval))
	return g.repeat(interval, func() { g.world.Filter("client", leader.name, frame) })
}

func TestLeaderOnACongestedLinkHandsOver(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g, leader, stopLoad := newLoadedGroup(t, seed, func(config *Config) {
			if seed <= 4 {
				useOwnHosts(config)
			}
		})
		stopCongestion := g.congestInboundLink(leader)
		successor := g.waitForSuccessor(leader, 10*time.Second)
		g.world.RunFor(10 * time.Second)
		g.expectCode(g.submitNext(successor), "")
		stopCongestion()
		stopLoad()
		g.world.Filter = nil
		for _, other := range g.getOthers(leader) {
			g.world.SetLinkDelay(other.name, leader.name, 0)
		}
		g.world.RunFor(30 * time.Second)
		g.checkConvergence()
	})
}

func TestLeaderThatReadsLateStaysIfAllMachinesAreFull(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g, leader, _ := newLoadedGroup(t, seed, useOwnHosts)
		g.setLoad(saturatedLoad, g.replicas...)
		g.world.RunFor(3 * time.Second)
		for step := range time.Duration(25) { // A sudden delay would be silence.
			for _, other := range g.getOthers(leader) {
				g.world.SetLinkDelay(other.name, leader.name, (step+1)*100*time.Millisecond)
			}
			g.world.RunFor(200 * time.Millisecond)
		}
		if g.world.RunFor(10 * time.Second); !leader.node.IsLeader() || leader.counters.Handovers > 0 {
			t.Errorf("%s has started %d handovers, and leads: %t", leader.name, leader.counters.Handovers, leader.node.IsLeader())
		}
	})
}

// The frames that arrive are on time, and a later acknowledgement replaces a lost one. The agents' frames have no such repair.
func TestKnownIssueLeaderThatLosesInboundFramesStays(t *testing.T) {
	t.Parallel()
	g, leader, _ := newLoadedGroup(t, 1, useOwnHosts)
	frameCounts := map[string]int{}
	g.world.Filter = func(from, to string, _ []byte) bool {
		if to == leader.name {
			frameCounts[from]++
		}
		return to != leader.name || frameCounts[from]%2 == 0
	}
	hasMoved := g.world.RunUntil(func() bool { return !leader.node.IsLeader() }, 20*time.Second)
	knownissue.Expect(t, !hasMoved, "a leader that loses half of its inbound frames stays for 20 s")
}

// A handover first commits the queued log. At 1.1 times the uplink, the successor leads after 2.3 s.
func TestKnownIssueLeaderWithAFullUplinkHandsOverLate(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, interval = 250_000, 20 * time.Millisecond
	g, leader, _ := newLoadedGroup(t, 1, useOwnHosts)
	var idleAt time.Duration
	g.world.Filter = func(from, to string, frame []byte) bool {
		if from == leader.name {
			idleAt = max(idleAt, g.world.Elapsed()) + time.Duration(len(frame))*time.Second/bytesPerSecond
			g.world.SetLinkDelay(from, to, idleAt-g.world.Elapsed())
		}
		return true
	}
	padding := strings.Repeat("x", 3*bytesPerSecond/int(time.Second/interval)/len(g.getOthers(leader)))
	startedAt := g.world.Elapsed()
	g.repeat(interval, func() { g.submit(leader, fmt.Sprint(g.world.Elapsed(), padding)) })
	g.waitForSuccessor(leader, time.Minute)
	duration := g.world.Elapsed() - startedAt
	knownissue.Expect(t, duration > 3*time.Second, fmt.Sprintf("a leader whose log needs three times its uplink is replaced after %s", duration))
}
