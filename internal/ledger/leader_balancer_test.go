package ledger

import (
	"fmt"
	"math/bits"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/ir"
)

var (
	lightLoad     = actor.Load{Cores: 2, Utilization: 0.3, OwnCores: 0.1, RunQueueRatio: 0.2}
	saturatedLoad = actor.Load{Cores: 2, Utilization: 1, OwnCores: 0.2, RunQueueRatio: 3}
)

func useOwnHosts(config *Config) { config.GetHost = func(name string) string { return name } }

// newLoadedGroup returns a group whose machines have lightLoad, and which gets a transaction every 20 ms.
func newLoadedGroup(t *testing.T, seed uint64, configure func(*Config)) (g *testGroup, leader *testReplica, stopLoad func()) {
	g = newTestGroup(t, seed, 4+int(seed%4), configure)
	g.setLoad(lightLoad, g.replicas...)
	leader, stopLoad = g.waitForLeader(), g.startLoad(20*time.Millisecond)
	g.world.RunFor(3 * time.Second)
	return g, leader, stopLoad
}

func (g *testGroup) setLoad(load actor.Load, replicas ...*testReplica) {
	for _, replica := range replicas {
		g.world.SetLoad(replica.name, load)
	}
}

// delayFrames delays what replica sends by 100 ms.
func (g *testGroup) delayFrames(replica *testReplica) {
	for _, other := range g.getOthers(replica) {
		g.world.SetLinkDelay(replica.name, other.name, 100*time.Millisecond)
	}
}

// saturatedEnvironment starts offloaded work 2 s late, except for log writes, which need no CPU.
type saturatedEnvironment struct {
	actor.Environment
	replica   *testReplica
	syncCount uint64
}

func (e *saturatedEnvironment) Offload(work, done func()) {
	if e.syncCount != e.replica.counters.LogSyncs {
		e.syncCount = e.replica.counters.LogSyncs
		e.Environment.Offload(work, done)
		return
	}
	e.After(2*time.Second, func() { e.Environment.Offload(work, done) })
}

var impairments = map[string]func(*testGroup, *testReplica){
	"CPU":     func(g *testGroup, replica *testReplica) { g.setLoad(saturatedLoad, replica) },
	"disk":    func(_ *testGroup, replica *testReplica) { delayLogWrites(300*time.Millisecond, replica) },
	"network": (*testGroup).delayFrames,
	"threads": func(_ *testGroup, replica *testReplica) {
		replica.env.Environment = &saturatedEnvironment{replica.env.Environment, replica, replica.counters.LogSyncs}
	},
}

func TestLeadershipLeavesAnImpairedMachineForAHealthyOne(t *testing.T) {
	for name, impair := range impairments {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 4, func(t *testing.T, seed uint64) {
				g, leader, stopLoad := newLoadedGroup(t, seed, useOwnHosts)
				term, follower := leader.node.GetTerm(), g.getOthers(leader)[0]
				impair(g, leader)
				if len(g.replicas) > 4 {
					impair(g, follower)
				}
				successor := g.waitForSuccessor(leader, 10*time.Second)
				if g.world.RunFor(15 * time.Second); g.findLeader() != successor || successor.node.GetTerm() != term+1 ||
					successor == follower && len(g.replicas) > 4 {
					t.Fatalf("%s leads term %d, after %s in term %d; %s may be impaired",
						g.findLeader().name, g.findLeader().node.GetTerm(), leader.name, term, follower.name)
				}
				stopLoad()
				g.checkConvergence()
			})
		})
	}
}

func TestLeadershipStaysWithoutABetterMachine(t *testing.T) {
	for name, impair := range impairments {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 2, func(t *testing.T, seed uint64) {
				g, leader, _ := newLoadedGroup(t, seed, useOwnHosts)
				for _, replica := range g.replicas {
					impair(g, replica)
				}
				if g.world.RunFor(30 * time.Second); leader.counters.Handovers > 0 {
					t.Fatalf("%s has handed over", leader.name)
				}
			})
		})
	}
}

func TestLedgerOnOneHostAndIdleLedgerDoNotBalance(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		isIdle := seed == 1
		g, leader, stopLoad := newLoadedGroup(t, seed, func(config *Config) {
			if useOwnHosts(config); !isIdle {
				config.GetHost = func(string) string { return "local" }
			}
		})
		if isIdle {
			stopLoad()
			g.world.RunFor(5 * time.Second)
		}
		counts := g.countFrames()
		g.setLoad(saturatedLoad, leader)
		if g.world.RunFor(15 * time.Second); g.findLeader() != leader || counts[group.FrameLoadQuery] > 0 {
			t.Fatalf("%s leads after %s, and %d load queries were sent", g.findLeader().name, leader.name, counts[group.FrameLoadQuery])
		}
	})
}

func TestHandoverUnderLoadIsShortAndLeavesNoResultUnknown(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		g, leader, stopLoad := newLoadedGroup(t, seed, func(config *Config) {
			useOwnHosts(config)
			config.FinalityDelay = []ir.Duration{50, 400, 2000}[seed%3]
		})
		stopLoad()
		agent := g.startAgent()
		g.subscribe(agent)
		var results []*outcome
		stopLoad = g.repeat(2*time.Millisecond, func() { results = append(results, g.submitNext(leader)) })
		g.setLoad(saturatedLoad, leader)
		g.waitUntil("handover", 10*time.Second, func() bool { return leader.proposer.handover.successor != nil })
		successor, hasNewLeader := leader.proposer.handover.successor, false
		if !g.world.IsConnected(successor.Name, "agent") {
			t.Errorf("%s has not connected to the agent in advance", successor.Name)
		}
		agent.WatchLeader(func() { hasNewLeader = true })
		g.waitUntil("successor that the agent knows", 15*time.Millisecond, func() bool { return hasNewLeader })
		stopLoad()
		g.checkConvergence()
		for index, result := range results {
			if !result.isDone || result.err != nil && result.err.Code != ir.CodeNotLeader {
				t.Fatalf("transaction %d has the result %+v, expected success or not_leader", index, result)
			}
		}
	})
}

func TestLeaderContinuesIfItsSuccessorFails(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g, leader, stopLoad := newLoadedGroup(t, seed, useOwnHosts)
		g.setLoad(saturatedLoad, leader)
		g.waitUntil("handover", 10*time.Second, func() bool { return leader.proposer.handover.successor != nil })
		g.world.PowerOff(leader.proposer.handover.successor.Name)
		held := g.submitNext(leader)
		if g.world.RunFor(handoverTimeout / 2); len(leader.proposer.held.submissions) == 0 {
			t.Fatal("the leader holds no transaction")
		}
		g.expectCode(held, "")
		stopLoad()
		g.checkConvergence()
	})
}

func TestNewLeaderHoldsWritesWhileItReadsPendingBlocks(t *testing.T) {
	t.Parallel()
	const transactionSize = 1 << 20
	g := newTestGroup(t, 1, 4, func(config *Config) {
		config.FinalityDelay, config.MaxUncommittedBytes = 60*ir.Second, 2*transactionSize
	})
	leader := g.waitForLeader()
	submitLarge := func(replica *testReplica) *outcome {
		g.sentCount++
		return g.submit(replica, fmt.Sprint(g.sentCount, strings.Repeat("x", transactionSize)))
	}
	for range 20 {
		submitLarge(leader)
		g.world.RunFor(time.Second)
	}
	g.world.Crash(leader.name)
	leader = g.waitForLeader()
	first, second := g.submitNext(leader), submitLarge(leader)
	submitLarge(leader)
	if g.expectCode(submitLarge(leader), ir.CodeOverloaded); !leader.scan.IsRunning() {
		t.Fatal("the transaction beyond MaxUncommittedBytes was held")
	}
	g.world.RunFor(time.Minute)
	g.expectCode(first, "")
	g.expectCode(second, "")
}

func TestSlowSignerDelaysOneCertificate(t *testing.T) {
	for _, name := range []string{"disk", "network", "threads"} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 2, func(t *testing.T, seed uint64) {
				g, leader, _ := newLoadedGroup(t, seed, useOwnHosts)
				g.subscribe(g.startAgent())
				g.world.RunFor(time.Second)
				for _, follower := range g.getOthers(leader) {
					if follower.certifier.IsSignerRequested() {
						impairments[name](g, follower)
						break
					}
				}
				g.world.RunFor(3 * time.Second)
				before := leader.counters
				if g.world.RunFor(5 * time.Second); leader.counters.SignatureTimeouts != before.SignatureTimeouts ||
					leader.counters.Certificates == before.Certificates || before.SignatureTimeouts == 0 {
					t.Fatalf("the counters went from %+v to %+v, expected certificates, and timeouts only before", before, leader.counters)
				}
			})
		})
	}
}

// The delay of the leader's frames stands for the blocks that a follower must apply before it can answer.
func TestLateSignerIsReplacedByOneThatAnswersARequestLater(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g, leader, _ := newLoadedGroup(t, seed, nil)
		g.subscribe(g.startAgent())
		g.world.RunFor(3 * time.Second)
		signers := leader.certifier.GetPreferredSigners()
		late := g.replicas[bits.TrailingZeros32(signers)]
		g.world.SetLinkDelay(late.name, leader.name, 30*time.Millisecond)
		for _, follower := range g.getOthers(leader) {
			g.world.SetLinkDelay(leader.name, follower.name, 15*time.Millisecond)
		}
		g.world.RunFor(3 * time.Second)
		if actual := leader.certifier.GetPreferredSigners(); actual&(1<<late.group.Self.Index) != 0 || bits.OnesCount32(actual) != len(g.replicas)/2 {
			t.Errorf("the signers went from %b to %b, expected %d without member %d", signers, actual, len(g.replicas)/2, late.group.Self.Index)
		}
	})
}

func TestSignerOnABusyMachineIsReplacedWithoutATimeout(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g, leader, _ := newLoadedGroup(t, seed, useOwnHosts)
		g.subscribe(g.startAgent())
		g.world.RunFor(time.Second)
		signer := g.replicas[bits.TrailingZeros32(leader.certifier.GetPreferredSigners())]
		g.setLoad(saturatedLoad, signer)
		timeoutCount := leader.counters.SignatureTimeouts
		g.world.RunFor(3 * time.Second)
		signatureCount, certificateCount := signer.counters.Signatures, leader.counters.Certificates
		if g.world.RunFor(3 * time.Second); signer.counters.Signatures != signatureCount ||
			leader.counters.Certificates == certificateCount || leader.counters.SignatureTimeouts != timeoutCount {
			t.Fatalf("%s signed %d times more; the leader has %+v after %d timeouts",
				signer.name, signer.counters.Signatures-signatureCount, leader.counters, timeoutCount)
		}
	})
}

func TestFirstMemberWinsTheElectionOfAGroupThatStarts(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed%4), useOwnHosts)
		g.checkConvergence()
		g.world.RunFor(time.Second)
		for _, replica := range g.replicas {
			g.world.PowerOff(replica.name)
		}
		for _, index := range g.world.Random().Perm(len(g.replicas)) {
			g.world.RunFor(time.Duration(g.world.Random().Int64N(int64(time.Second))))
			g.start(g.replicas[index])
		}
		if leader := g.waitForLeader(); leader != g.replicas[0] {
			t.Fatalf("%s leads", leader.name)
		}
	})
}

// A leader that waits for a CPU reads its frames late, and so learns late that its successor has the whole log.
func TestLeaderThatReadsItsFramesLateHandsOver(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		delay := time.Duration(1+seed%3) * 350 * time.Millisecond
		g, leader, stopLoad := newLoadedGroup(t, seed, useOwnHosts)
		g.setLoad(saturatedLoad, leader)
		for step := range time.Duration(10) { // A sudden delay would be silence.
			for _, other := range g.getOthers(leader) {
				g.world.SetLinkDelay(other.name, leader.name, delay*(step+1)/10)
			}
			g.world.RunFor(150 * time.Millisecond)
		}
		g.waitUntil("handover", 15*time.Second, func() bool { return !leader.node.IsLeader() })
		if leader.counters.Handovers != 1 {
			t.Errorf("at a delay of %s the leader has started %d handovers, expected 1", delay, leader.counters.Handovers)
		}
		stopLoad()
		g.checkConvergence()
	})
}

func TestMedianMachineCountsIfItsProcessesWaitForACPU(t *testing.T) {
	for runQueueRatio, expectedPercent := range map[float64]time.Duration{0.1: 100, 2: 400} {
		g, leader, _ := newLoadedGroup(t, 1, useOwnHosts)
		g.setLoad(actor.Load{Cores: 2, Utilization: 0.78, OwnCores: 0.1, RunQueueRatio: runQueueRatio}, g.replicas...)
		g.world.RunFor(10 * time.Second)
		if _, interval := leader.GetNextTick(); interval != leader.config.BlockInterval.Std()*expectedPercent/100 {
			t.Errorf("at a RunQueueRatio of %.1f the interval is %s, expected %d%% of the configured one", runQueueRatio, interval, expectedPercent)
		}
	}
}

// The loads are those of one-core machines. Ledgers with followers on two such hosts had the longest ticks for a minute.
func TestFollowersWithStolenTimeLengthenTheIntervalOnlyIfSaturated(t *testing.T) {
	for utilization, isLengthened := range map[float64]bool{0.75: false, 1: true} {
		g, leader, _ := newLoadedGroup(t, 4, useOwnHosts)
		g.setLoad(actor.Load{Cores: 1, Utilization: 0.55, OwnCores: 0.1, RunQueueRatio: 1.5}, g.replicas...)
		g.setLoad(actor.Load{Cores: 1, Utilization: utilization, StolenFraction: 0.33, OwnCores: 0.05, RunQueueRatio: 3}, g.getOthers(leader)[:2]...)
		g.world.RunFor(10 * time.Second)
		if _, interval := leader.GetNextTick(); (interval > leader.config.BlockInterval.Std()) != isLengthened {
			t.Errorf("with two of three followers at a utilization of %.2f the interval is %s", utilization, interval)
		}
	}
}

// A group of four hands over only while all followers answer.
func TestSaturatedLeaderLeavesAlthoughAFollowerIsMostlySilent(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		g, leader, stopLoad := newLoadedGroup(t, 4*seed, useOwnHosts)
		silent := g.getOthers(leader)[0]
		g.setLoad(saturatedLoad, leader, silent)
		const period = 2400 * time.Millisecond
		for end := g.world.Elapsed() + 25*time.Second; leader.node.IsLeader(); g.world.RunFor(20 * time.Millisecond) {
			if g.world.Elapsed() > end {
				t.Fatal("the leader has not handed over after 25 s")
			}
			g.world.SetLinkDelay(silent.name, leader.name, period-g.world.Elapsed()%period)
		}
		if leader.counters.Handovers == 0 {
			t.Error("the leader has stepped down, expected a handover")
		}
		g.world.SetLinkDelay(silent.name, leader.name, 0)
		stopLoad()
		g.checkConvergence()
	})
}
