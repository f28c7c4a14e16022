package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/ledger/recovery"
	"github.com/fallowmere/hopgate/internal/storage/storagetest"
)

// memberLosses is the operator's declaration, which all replicas of a group share.
type memberLosses map[string]recovery.MemberLoss

func (l memberLosses) configure(config *Config) {
	config.GetMemberLoss = func(name string) recovery.MemberLoss { return l[name] }
}

// commitOnMajority commits the transaction "final" on only the first majority of the group, and returns that.
func (g *testGroup) commitOnMajority() []*testReplica {
	holders := g.replicas[:len(g.replicas)/2+1]
	g.checkConvergence()
	g.world.Partition(getNames(holders...), getNames(g.getOthers(holders...)...))
	g.waitUntil("leader of the majority", 5*time.Second, func() bool { return slices.Contains(holders, g.findLeader()) })
	g.expectCode(g.submit(g.findLeader(), "final"), "")
	for _, replica := range g.replicas {
		g.world.PowerOff(replica.name)
	}
	g.world.Heal()
	return holders
}

// Each case loses lostCount holders of the last block, and gives damagedCount others an old copy or an empty disk.
func TestGroupRecoversWithoutLostMembersExactlyIfAnOriginalHasEveryBlock(t *testing.T) {
	t.Parallel()
	for size := 4; size <= 7; size++ {
		majority := size/2 + 1
		for lostCount := 1; lostCount <= size-majority; lostCount++ {
			for damagedCount := 0; lostCount+damagedCount <= majority; damagedCount++ {
				checkRecoveryWithoutLostMembers(t, size, lostCount, damagedCount)
			}
		}
	}
}

func checkRecoveryWithoutLostMembers(t *testing.T, size, lostCount, damagedCount int) {
	losses := memberLosses{}
	g := newTestGroup(t, uint64(lostCount+damagedCount), size, losses.configure)
	backup := g.backUp()
	holders := g.commitOnMajority()
	lost, survivors := holders[:lostCount], g.replicas[lostCount:]
	for index, replica := range survivors[:damagedCount] {
		if replica.disk = backup.disks[replica].CopyFiles(); index == 1 {
			replica.disk = storagetest.NewMemoryDisk(false)
		}
	}
	g.start(survivors...)
	for _, loss := range []recovery.MemberLoss{recovery.MemberExcluded, recovery.MemberLost} {
		if g.world.RunFor(10 * time.Second); g.findLeader() != nil {
			t.Fatalf("%d members have a leader before the loss %d of %d", size, loss, lostCount)
		}
		for _, replica := range lost {
			losses[replica.name] = loss
		}
	}
	g.world.RunFor(10 * time.Second)
	if isSafe := lostCount+damagedCount < len(holders); (g.findLeader() != nil) != isSafe {
		t.Fatalf("with %d members, %d lost and %d damaged, the leader is %v", size, lostCount, damagedCount, g.findLeader())
	} else if isSafe {
		g.commitNext()
		for _, replica := range lost {
			replica.disk = storagetest.NewMemoryDisk(false)
		}
	}
	// If the group still waits, nothing keeps it from using the disks that were declared lost.
	clear(losses)
	g.start(lost...)
	g.checkConvergence()
	if _, err := g.findLeader().Peek().Query([]byte("final")); err != nil {
		t.Errorf("with %d members, %d lost and %d damaged, the final block is missing: %v", size, lostCount, damagedCount, err)
	}
}

func TestExcludedLeaderIsReplaced(t *testing.T) {
	losses := memberLosses{}
	g := newTestGroup(t, 1, 5, losses.configure)
	excluded := g.waitForLeader()
	losses[excluded.name] = recovery.MemberExcluded
	g.waitForSuccessor(excluded, 5*time.Second)
	g.commitNext()
}

// startWithOwnLosses starts each of replicas with a declaration of its own, which the replica may end.
func (g *testGroup) startWithOwnLosses(replicas ...*testReplica) (declarations []memberLosses) {
	for _, replica := range replicas {
		losses := memberLosses{}
		losses.configure(&g.config)
		g.config.EndMemberLoss = func(name string) { delete(losses, name) }
		g.start(replica)
		declarations = append(declarations, losses)
	}
	g.config.GetMemberLoss, g.config.EndMemberLoss = nil, nil
	return declarations
}

// In even seeds the disks are empty. From seed 5 on, one survivor misses the recovery of the returning members.
func TestMembersThatWereDeclaredLostRejoin(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 5, nil)
		g.commitOnMajority()
		lost, survivors := g.replicas[:2], g.replicas[2:]
		for _, losses := range g.startWithOwnLosses(survivors...) {
			losses[lost[0].name], losses[lost[1].name] = recovery.MemberLost, recovery.MemberLost
		}
		g.commitNext()
		last := g.getOthers(lost[0], lost[1], g.findLeader())[0]
		if seed > 4 {
			g.world.Partition(getNames(last), getNames(lost...))
		}
		for _, replica := range lost {
			if seed%2 == 0 {
				replica.disk = storagetest.NewMemoryDisk(false)
			}
			g.start(replica)
		}
		g.checkConvergence()
		g.world.Heal()
		for _, replica := range g.getOthers(lost[0], lost[1], last) {
			g.world.PowerOff(replica.name)
		}
		g.checkConvergence()
	})
}

// Such a member would also answer a probe while it leads.
func TestKnownIssueLostMemberOfAnEarlierReleaseStaysExcluded(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 5, nil)
	g.commitOnMajority()
	lost := g.replicas[0]
	for _, losses := range g.startWithOwnLosses(g.replicas[1:]...) {
		losses[lost.name] = recovery.MemberLost
	}
	g.commitNext()
	g.world.Partition(getNames(lost), getNames(g.replicas[1:]...))
	g.start(lost)
	g.world.RunFor(time.Second)
	lost.group.Self.Incarnation |= 8
	g.world.Heal()
	knownissue.Expect(t, !g.world.RunUntil(lost.recovery.IsCurrent, time.Minute), "a returning member of release 54749450 does not recover")
}

// Only one follower excludes the leader, which therefore stays.
func TestExclusionLastsWhileTheMemberLeads(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t, 1, 5, nil)
	declarations := g.startWithOwnLosses(g.replicas...)
	leader := g.waitForLeader()
	losses := declarations[slices.Index(g.replicas, g.getOthers(leader)[0])]
	losses[leader.name] = recovery.MemberExcluded
	if g.world.RunFor(10 * time.Second); g.findLeader() != leader || len(losses) == 0 {
		t.Fatalf("%s leads and the declaration is %v, expected %s to lead and to be excluded", g.findLeader().name, losses, leader.name)
	}
	g.world.Post(leader.name, leader.node.StepDown)
	g.world.Partition(getNames(leader), getNames(g.getOthers(leader, g.getOthers(leader)[0])...))
	g.waitUntil("end of the exclusion", 5*time.Second, func() bool { return len(losses) == 0 })
}
