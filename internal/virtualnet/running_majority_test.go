package virtualnet_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestRollingRestartWithinTheFinalityDelayNeedsNoWitness(t *testing.T) {
	n := startChain(t, 200, 5000)
	n.exchangeMessages()
	n.powerOff(n.listReplicas(gamma))
	for _, name := range append(n.listBetaFollowers(), n.GetLeader(beta)) {
		n.Start(name)
		n.waitUntil("the recovery of "+name, func() bool { return n.GetReplica(name).Peek() != nil })
		n.World.RunFor(10 * time.Millisecond)
	}
	n.waitForLeader(beta)
}

// Each restart takes away the quorum, so the restarted member wins some of the elections.
func TestRollingRestartWithAMemberDownNeedsNoWitness(t *testing.T) {
	n := startChain(t, 200, 5000)
	n.exchangeMessages()
	replicas := n.listReplicas(beta)
	n.powerOff(append(slices.Clone(n.listReplicas(gamma)), replicas[3]))
	restartedLeaderCount := 0
	for index := range 15 {
		name := replicas[index%3]
		n.World.Crash(name)
		n.World.RunFor(2 * time.Second)
		n.Start(name)
		n.waitUntil("the recovery of "+name, func() bool { return n.GetReplica(name).Peek() != nil })
		n.waitForLeader(beta)
		if n.GetLeader(beta) == name {
			restartedLeaderCount++
		}
		n.World.RunFor(100 * time.Millisecond)
	}
	if restartedLeaderCount == 0 {
		t.Error("no restarted member has won an election")
	}
}

func TestRestartedLedgerDoesNotWaitForTheNeighbourOfAPendingLink(t *testing.T) {
	n := startChain(t, 200, 200)
	pending := *n.Registry.GetOutbound(alpha)[0].Link
	pending.ID, pending.Between[0], pending.Between[1], pending.Pending = 100, alpha, gamma, true
	n.installRevision(alpha, registry.Records{Links: []registry.Link{pending}})
	n.exchangeMessages()
	n.powerOff(n.listReplicas(gamma))
	n.startAll(n.listReplicas(alpha))
	n.waitForLeader(alpha)
}

// The backups have the suspended leader's term, so they could follow it without an election.
func TestLeaderThatResumesAfterTheRollbackOfItsPeersSavesNothing(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		n := startChain(t, 200, 200)
		n.exchangeMessages()
		n.World.RunFor(10 * time.Second)
		suspended, disks := n.GetLeader(alpha), n.backUpAlpha()
		delete(disks, suspended)
		others := slices.Sorted(maps.Keys(disks))
		n.World.Pause(suspended)
		n.World.Partition([]string{suspended}, slices.Concat(others, n.listRelayers()))
		n.waitUntil("another replica leads", func() bool { return slices.Contains(others, n.GetLeader(alpha)) })
		n.waitForExecution(n.saveMessage(alpha, "lost"))
		n.World.RunFor(3 * time.Second)
		if n.powerOff(slices.Concat(others, n.listRelayers())); isRestored {
			n.signRestore(beta)
			for _, name := range others {
				n.SetRegistry(name, n.current)
			}
		}
		n.restartFrom(disks)
		n.World.Heal()
		n.World.Resume(suspended)
		send, isConfirmed := n.signSend(alpha, "other").Encode(), false
		n.World.Post(suspended, func() {
			n.GetReplica(suspended).Submit(send, func(_ []byte, err *ir.Error) { isConfirmed = err == nil })
		})
		n.waitUntil("alpha is stopped or restored", func() bool {
			state := n.GetGateway(alpha)
			return isConfirmed || state != nil && (state.IsStopped() || state.GetRegistry().Revision() == 1)
		})
		if savedCount := n.getOverview(alpha).Totals.Saved; isConfirmed || isRestored && savedCount != 1 {
			t.Errorf("with isRestored=%t, isConfirmed is %t and savedCount %d", isRestored, isConfirmed, savedCount)
		}
	}
}

// Only gamma and one replica of alpha have the revision.
func TestLeaderWaitsForTheRestoreThatAFollowerStartedWith(t *testing.T) {
	n := startChain(t, 200, 200)
	n.exchangeMessages()
	n.World.RunFor(10 * time.Second) // beta has ended its poll of gamma by then.
	replicas := n.listReplicas(alpha)
	n.powerOff(slices.Concat(replicas, n.listRelayers()))
	n.signRestore(gamma)
	n.SetRegistry(replicas[len(replicas)-1], n.current)
	n.startAll(replicas)
	n.requireWait(alpha, witness.Blocker{Ledger: alpha, Reason: witness.BlockAnswer})
	n.startAll(n.listRelayers())
	n.waitForLeader(alpha)
	if incarnation := n.getOverview(alpha).Restore.Incarnation; incarnation != 1 {
		t.Errorf("alpha serves incarnation %d, expected 1", incarnation)
	}
}

func TestRestartOfHalfOfTheReplicasNeedsNoWitness(t *testing.T) {
	n := startChain(t, 200, 200)
	n.exchangeMessages()
	n.powerOff(n.listReplicas(gamma))
	n.startAll([]string{n.GetLeader(beta), n.listBetaFollowers()[0]})
	n.waitForLeader(beta)
}

func TestFollowerThatMissedRestartsSucceedsWithoutAWitness(t *testing.T) {
	n := startChain(t, 200, 200)
	n.exchangeMessages()
	leader, followers := n.GetLeader(beta), n.listBetaFollowers()
	n.World.Partition(followers[:1], followers[1:])
	for _, name := range followers[1:] {
		n.Start(name)
		n.World.RunFor(5 * time.Second)
	}
	n.World.Heal()
	n.World.RunFor(5 * time.Second)
	n.World.Partition(followers[1:2], followers[2:]) // Only the first follower can win.
	n.powerOff(append(slices.Clone(n.listReplicas(gamma)), leader))
	n.waitUntil("the follower serves", func() bool { return n.GetLeader(beta) == followers[0] })
}

func (n *pair) listBetaFollowers() []string {
	leader := n.GetLeader(beta)
	return slices.DeleteFunc(slices.Clone(n.listReplicas(beta)), func(name string) bool { return name == leader })
}

func TestRestartedLeaderLearnsWhichMembersKeptRunning(t *testing.T) {
	n := startChain(t, 200, 200)
	n.exchangeMessages()
	leader, followers := n.GetLeader(beta), n.listBetaFollowers()
	n.World.Partition(followers[:1], followers[1:2], followers[2:]) // Only the leader can win again.
	n.powerOff(n.listReplicas(gamma))
	n.Start(leader)
	n.waitForLeader(beta)
}

func TestAbandonedSurvivorDoesNotEndTheWaitOfALaterLeader(t *testing.T) {
	n := startChain(t, 200, 200)
	n.exchangeMessages()
	survivor, followers := n.GetLeader(beta), n.listBetaFollowers()
	lagging, forced := followers[:1], followers[1:]
	n.World.Partition(lagging, append([]string{survivor}, forced...))
	n.saveMessage(beta, "kept")
	disks := n.copyDisks(forced...)
	n.waitForExecution(n.saveMessage(beta, "lost"))
	n.powerOff(slices.Concat(n.listRelayers(), n.listReplicas(alpha), n.listReplicas(gamma)))
	n.World.Heal()
	n.World.Partition([]string{survivor}, followers)
	n.isForced, n.lostReplicas = true, []string{survivor}
	n.restartFrom(disks)
	n.World.RunFor(10 * time.Second)
	n.World.Heal()
	n.World.RunFor(10 * time.Second)
	n.World.Partition([]string{survivor}, forced[:1], forced[1:]) // Only the lagging member can win.
	n.World.RunFor(10 * time.Second)
	if name, _ := n.findWaitingLeader(beta); name != lagging[0] {
		t.Fatalf("%q waits and %q serves, expected %s to wait", name, n.GetLeader(beta), lagging[0])
	}
}
