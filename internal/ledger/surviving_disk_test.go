package ledger

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/ledger/group"
	"github.com/fallowmere/hopgate/internal/ledger/recovery"
	"github.com/fallowmere/hopgate/internal/storage/storagetest"
	"github.com/fallowmere/hopgate/ir"
)

// The power fails in the instant in which the survivor has applied the block. Every other disk returns to a backup.
func TestRestoreKeepsEveryBlockThatTheSurvivorHasApplied(t *testing.T) {
	for _, finalityDelay := range []ir.Duration{0, 400, 3000} {
		t.Run(fmt.Sprint(finalityDelay), func(t *testing.T) {
			runSeeds(t, 8, func(t *testing.T, seed uint64) {
				g := newTestGroup(t, seed, 4+int(seed/2%4), func(config *Config) { config.FinalityDelay = finalityDelay })
				g.witness = &testWitness{}
				backup := g.backUp()
				g.waitForService()
				g.world.RunFor(time.Second)
				g.commitNext() // The followers answer its barrier, after which the leader proposes no other.
				survivor := g.findLeader()
				if seed%2 == 0 {
					survivor = g.getOthers(survivor)[0]
				}
				g.submit(g.findLeader(), "last")
				g.waitUntil("block", 10*time.Second, func() bool {
					_, err := survivor.Peek().Query([]byte("last"))
					return err == nil
				})
				g.world.PowerOff(survivor.name)
				backup.blockCount, backup.confirmedCount = len(g.blocks), len(g.confirmed)
				g.rollBack(backup, g.getOthers(survivor)...)
				g.confirmed, g.witness.hasRestore = append(g.confirmed, "last"), true
				for _, replica := range g.replicas {
					replica.knownIncarnation = 1
				}
				g.start(g.replicas...)
				g.waitForService()
			})
		})
	}
}

// copyDisksBeforeCommit confirms the transaction "last". It then stops the group, and gives each replica a copy of its
// disk from when that had the block and no commit index for it.
func (g *testGroup) copyDisksBeforeCommit() {
	g.waitForService()
	leader, disks := g.findLeader(), map[*testReplica]*storagetest.MemoryDisk{}
	g.world.RunFor(time.Second)
	previousIndex := leader.log.GetLast().Index
	result := g.submit(leader, "last")
	g.waitUntil("log writes", time.Second, func() bool {
		for _, replica := range g.replicas {
			if disks[replica] == nil && replica.node.GetWrittenIndex() > previousIndex {
				disks[replica] = replica.disk.Clone()
			}
		}
		return len(disks) == len(g.replicas)
	})
	g.expectCode(result, "")
	for _, replica := range g.replicas {
		g.world.PowerOff(replica.name)
		if replica.disk = disks[replica]; replica.disk.MarkCopy() != nil || replica.disk.Log().GetHardState().Commit > previousIndex {
			g.t.Fatalf("the copy of %s has a commit index above %d, or no mark", replica.name, previousIndex)
		}
	}
}

// Only a poll of untouched copies proves their last block. The members that end their polls later, or that get the block
// from the waiting leader, must learn that proof before the disks of the others are lost.
func TestRestoreKeepsTheLastBlockOfCopiesThatHaveRun(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newWitnessedGroup(t, seed, 4)
		g.copyDisksBeforeCommit()
		early, late := g.replicas[:2], g.replicas[2:]
		g.world.Filter = func(_, to string, frame []byte) bool {
			return frame[0] != group.FrameCopyPollReply && frame[0] != group.FramePollReply || to == early[0].name || to == early[1].name
		}
		g.start(g.replicas...)
		g.waitUntil("end of two polls", time.Minute, func() bool { return early[0].node.IsJoined() && early[1].node.IsJoined() })
		g.world.Filter = nil
		if seed%2 == 0 { // The late members lead.
			g.world.Filter = func(from, _ string, frame []byte) bool {
				return from != early[0].name && from != early[1].name || !isRaftFrame(frame, pb.MsgPreVote)
			}
		}
		g.waitForLeader()
		g.world.RunFor(time.Second)
		g.world.Filter = nil
		replaced := [][]*testReplica{early[:1], early[1:]}
		if seed/2%2 == 0 {
			replaced = append(replaced, late[:1], late[1:])
		}
		for _, replicas := range replaced {
			replicas[0].disk = storagetest.NewMemoryDisk(false)
			g.start(replicas...)
			g.waitUntil("recovery", time.Minute, func() bool { return replicas[0].Peek() != nil })
			g.world.RunFor(time.Second)
		}
		for _, replica := range g.replicas {
			replica.knownIncarnation, replica.isForced = 1, true
		}
		g.witness.hasRestore = true
		g.start(g.replicas...)
		g.waitForService()
	})
}

// returnAtReusedPosition lets snapshots wait in the term of a survivor's uncommitted block, with an entry of their own at
// its index. After electionCount further elections, the group restarts with the survivor's disk. It reports whether the
// survivor's poll has proved that block.
func returnAtReusedPosition(t *testing.T, seed uint64, electionCount int) (isProven bool) {
	g := newWitnessedGroup(t, seed, 4)
	g.waitForService()
	backup := g.backUpRunningDisks()
	g.start(g.replicas...)
	g.waitForService()
	g.world.RunFor(time.Second)
	survivor := g.findLeader()
	g.world.Partition(getNames(survivor), getNames(g.getOthers(survivor)...))
	g.submit(survivor, "uncommitted")
	g.world.RunFor(100 * time.Millisecond)
	g.world.PowerOff(survivor.name)
	g.world.Heal()
	disk, position := survivor.disk, survivor.log.GetLast()
	g.rollBack(backup, g.replicas...)
	g.witness.hasConflict = true
	g.start(g.replicas...)
	leader := g.waitForLeader()
	for range position.Index + 1 - leader.log.GetLast().Index {
		g.world.Post(leader.name, func() { leader.env.RunEvent(func() { leader.node.ProposeEntries(&pb.Entry{}) }) })
		g.world.RunFor(time.Second)
	}
	if !leader.log.Contains(position) || leader.proof.GetIndex() < position.Index {
		t.Fatalf("the waiting leader has not proved the position %v", position)
	}
	for range electionCount {
		g.start(g.replicas...)
		g.waitForLeader()
	}
	survivor.disk = disk
	g.start(g.replicas...)
	g.waitUntil("end of the poll", time.Minute, func() bool { return survivor.node.IsJoined() })
	return survivor.proof.GetIndex() >= position.Index
}

func TestPollProvesNoBlockAtAReusedPosition(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		if returnAtReusedPosition(t, seed, int(seed%2)) {
			t.Fatal("the poll has proved a block that was never committed")
		}
	})
}

// The backups are copies, or snapshots that look like originals.
func TestForcedRestoreWaitsForAnIntactSurvivor(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g := newTestGroup(t, seed, 4+int(seed/2%4), nil)
		backup := g.backUp()
		g.checkConvergence()
		g.closeReplicas(g.replicas...)
		restored := g.replicas[1:]
		for _, replica := range restored {
			if replica.disk = backup.disks[replica]; seed%2 == 0 {
				replica.disk = replica.disk.CopyFiles()
			}
			replica.knownIncarnation, replica.isForced = 1, true
		}
		g.start(restored...)
		g.requireNoLeader("the silent member has the only copy of a final block")
		g.start(g.replicas[0])
		g.checkConvergence()
	})
}

// restoreFromUninformedFollower confirms "last" while one follower gets nothing after that block, and restores the group
// from the follower's disk, and from the leader's if keepsLeader. It returns what the replicas have saved as dropped.
func restoreFromUninformedFollower(t *testing.T, keepsLeader bool) (g *testGroup, dropped []recovery.DroppedBlock) {
	g = newTestGroup(t, 1, 5, func(config *Config) {
		config.SaveDroppedBlocks = func(blocks []recovery.DroppedBlock) error {
			dropped = append(dropped, blocks...)
			return nil
		}
	})
	backup := g.backUp()
	g.checkConvergence()
	leader := g.findLeader()
	follower, isCutOff := g.getOthers(leader)[0], false
	g.world.Filter = func(_, to string, frame []byte) bool {
		isDelivered := to != follower.name || !isCutOff
		isCutOff = isCutOff || to == follower.name && bytes.Contains(frame, []byte("last"))
		return isDelivered
	}
	backup.blockCount, backup.confirmedCount = len(g.blocks), len(g.confirmed)
	g.expectCode(g.submit(leader, "last"), "")
	restored := g.getOthers(follower)
	if keepsLeader {
		restored, backup.blockCount = g.getOthers(follower, leader), len(g.blocks)
	}
	g.rollBack(backup, restored...)
	for _, replica := range g.replicas {
		replica.knownIncarnation = 1
	}
	g.world.Filter = nil
	g.start(g.replicas...)
	g.checkConvergence()
	return g, dropped
}

func TestRestoreSavesOnlyTheBlockThatNoDiskProves(t *testing.T) {
	t.Parallel()
	if _, dropped := restoreFromUninformedFollower(t, true); len(dropped) > 0 {
		t.Errorf("the restore has dropped %+v, expected none beside the leader's disk", dropped)
	}
	g, dropped := restoreFromUninformedFollower(t, false)
	if len(dropped) != 1 || string(dropped[0].Transactions[0]) != "last" {
		t.Fatalf("the restore has dropped %+v, expected the last block", dropped)
	}
	if height, isKnown := g.findLeader().FindLastHeight(dropped[0].Term); !isKnown || height != dropped[0].Height-1 {
		t.Errorf("FindLastHeight returns %d and %t, expected %d", height, isKnown, dropped[0].Height-1)
	}
}

func TestKnownIssueRestoreDropsABlockWhoseCommitTheSurvivorMissed(t *testing.T) {
	t.Parallel()
	g, _ := restoreFromUninformedFollower(t, false)
	_, err := g.findLeader().Peek().Query([]byte("last"))
	knownissue.Expect(t, err != nil, "a restore drops a confirmed block that the surviving follower has")
}
