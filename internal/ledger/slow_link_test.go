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

func TestKnownIssueQueuedAppendsOfAFormerLeaderDelayTheElection(t *testing.T) {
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
	g.waitUntil("step-down", time.Second, func() bool { return g.findLeader() == nil })
	steppedDownAt := g.world.Elapsed()
	g.waitForSuccessor(leader, 10*time.Second)
	delay := g.world.Elapsed() - steppedDownAt
	knownissue.Expect(t, delay > 2*time.Second, fmt.Sprintf("the election ends %s after the step-down", delay))
}
