package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// newForwardingGroup returns a group under load whose leader uses forwarders if the group's size permits it.
func newForwardingGroup(t *testing.T, size int) (*testGroup, *testReplica) {
	g := newGroupOnMachines(t, 1, size, func(config *Config) { config.BusyLogRate = 1 })
	g.startLoad(20 * time.Millisecond)
	g.world.RunFor(3 * time.Second)
	return g, g.findLeader()
}

func TestForwardersReduceTheLeadersTraffic(t *testing.T) {
	t.Parallel()
	for size, expectedCopyCount := range map[int]int{4: 3, 5: 2, 6: 3, 7: 2} {
		g, leader := newForwardingGroup(t, size)
		sentBytes := 0
		g.world.Filter = func(from, _ string, frame []byte) bool {
			if from == leader.name {
				sentBytes += len(frame)
			}
			return true
		}
		stop := g.startBulkLoad()
		g.world.RunFor(time.Second)
		stop()
		g.checkConvergence()
		if copyCount := sentBytes / 2e6; copyCount != expectedCopyCount {
			t.Errorf("the leader of %d members sent %d copies, expected %d", size, copyCount, expectedCopyCount)
		}
	}
}

func TestFailedForwarderDelaysNoBlock(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(g *testGroup, forwarder, receiver string){
		"power loss": func(g *testGroup, forwarder, _ string) { g.world.PowerOff(forwarder) },
		"partition":  func(g *testGroup, forwarder, receiver string) { g.world.Block(forwarder, receiver) },
	} {
		g, leader := newForwardingGroup(t, 7)
		hasForwarder := func(peer *member) bool { return peer.follower.route.forwarder != nil }
		receiver := leader.peers[slices.IndexFunc(leader.peers, hasForwarder)]
		inject(g, receiver.follower.route.forwarder.name, receiver.name)
		height := len(g.blocks)
		g.world.RunFor(1500 * time.Millisecond)
		for _, block := range g.blocks[height:] {
			if lag := block.appliedAt.Sub(block.time.Add(testFinalityDelay).Std()); lag > 10*time.Millisecond {
				t.Fatalf("%s: a block is applied %s after its finality", name, lag)
			}
		}
		if actual := g.replicas[receiver.index].pipeline.deliveredHeight; actual < leader.applied.height {
			t.Fatalf("%s: %s has height %d, expected at least %d", name, receiver.name, actual, leader.applied.height)
		}
		if g.findLeader() != leader {
			t.Fatalf("%s: the leader has changed", name)
		}
	}
}

// The header of such an append has no valid echo, so its clock reading would count as at most maxSampleAge old.
func TestAppendForwardedToLaterIncarnationLeavesItsClockUnchanged(t *testing.T) {
	t.Parallel()
	g, leader := newForwardingGroup(t, 7)
	var forwarderName, receiverName string
	var delayed []byte
	g.world.Filter = func(from, to string, frame []byte) bool {
		if frame[0] == frameForwardedAppend && delayed == nil {
			forwarderName, receiverName, delayed = from, to, slices.Clone(frame)
		}
		return true
	}
	g.world.RunFor(3 * maxSampleAge)
	receiver := g.replicas[leader.findPeer(receiverName).index]
	g.start(receiver)
	g.waitUntil("recovery", 5*time.Second, func() bool { return receiver.Peek() != nil })
	lag := never
	g.world.Post(receiverName, func() {
		receiver.Receive(forwarderName, delayed)
		lag = leader.getQuorumTime() - receiver.getReadTime()
	})
	if g.world.RunFor(time.Second); lag > 0 {
		t.Fatalf("the read time is %s behind the leader's finality, so a read can miss final blocks", lag)
	}
}

// The callers' clocks are behind, so only the replicas' clocks and the leader's lease protect the reads.
func TestRandomFaultsWithForwardersAndHandovers(t *testing.T) {
	runSeeds(t, *chaosSeedCount/4, func(t *testing.T, seed uint64) {
		g := newGroupOnMachines(t, seed, 5+int(seed/3%3), func(config *Config) {
			useSmallLimits(config)
			config.BusyLogRate, config.FinalityDelay = 1, []ir.Duration{100, 400, 400, 3000}[seed%4]
		})
		checker := g.startQueryChecker(13 * time.Millisecond)
		g.repeat(7*time.Millisecond, func() {
			g.readByClock(g.replicas[g.world.Random().IntN(len(g.replicas))], -time.Hour)
		})
		stopHandovers := g.repeat(1900*time.Millisecond, func() {
			if leader := g.findLeader(); leader != nil {
				g.world.Post(leader.name, func() { leader.runEvent(leader.handOverAtRandom) })
			}
		})
		g.world.After(20*time.Second, stopHandovers)
		if g.runRandomFaults(seed, true); checker.answerCount == 0 {
			t.Fatal("no query was answered")
		}
	})
}

func (r *testReplica) handOverAtRandom() {
	if r.isLeading() && r.handover.successor == nil {
		r.startHandover(r.peers[r.env.Random().IntN(len(r.peers))], "test")
	}
}

func TestCommitsResumeAfterTheLossOfAllForwarders(t *testing.T) {
	t.Parallel()
	g, leader := newForwardingGroup(t, 7)
	for _, peer := range leader.peers {
		if forwarder := peer.follower.route.forwarder; forwarder != nil {
			g.world.PowerOff(forwarder.name)
		}
	}
	index := leader.log.last.index
	g.waitUntil("commit", 1200*time.Millisecond, func() bool { return leader.hardState.Commit > index })
}
