package virtualnet_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/storage/storagetest"
	"github.com/fallowmere/hopgate/ir"
)

// startCopiesBehindSurvivor returns when every replica of alpha awaits a restore on a copy that lacks the message last.
// survivor is the disk of the last replica, with that message.
func startCopiesBehindSurvivor(t *testing.T) (n *pair, last ir.MessageID, survivor backup) {
	t.Helper()
	n = startPair(t, "committee")
	n.exchangeMessages()
	n.powerOff(n.listRelayers())
	replicas := n.listReplicas(alpha)
	copies := toFileCopies(n.copyDisks(replicas...))
	last = n.saveMessage(alpha, "last")
	n.World.RunFor(time.Second)
	survivor = n.copyDisks(replicas[3])
	n.restartFrom(copies)
	n.requireAwaitedRestore(alpha, time.Minute)
	return n, last, survivor
}

// isLostInRestore restarts the replicas named by restarted, one of them on survivor, and restores alpha.
func (n *pair) isLostInRestore(id ir.MessageID, survivor backup, restarted []string) bool {
	n.t.Helper()
	n.closeReplicas(restarted)
	for name, disk := range survivor {
		n.Disks[name] = disk
	}
	n.startAll(restarted)
	n.requireAwaitedRestore(alpha, time.Minute)
	n.signRestore(beta)
	n.startAll(n.listRelayers())
	n.waitUntil("alpha is restored", func() bool {
		return n.GetGateway(alpha) != nil && n.getOverview(alpha).Restore.Incarnation == 1
	})
	return n.getOverview(alpha).Restore.UnknownRanges[0].First <= id.Sequence
}

func TestRunningCopiesDoNotHideASurvivor(t *testing.T) {
	t.Parallel()
	for runningCount := 1; runningCount <= 3; runningCount++ {
		n, last, survivor := startCopiesBehindSurvivor(t)
		if n.isLostInRestore(last, survivor, n.listReplicas(alpha)[runningCount:]) {
			t.Errorf("a restore loses a message of the surviving disk, because %d copies have kept running", runningCount)
		}
	}
}

func TestSnapshotOfAWaitingLeaderDoesNotHideASurvivor(t *testing.T) {
	t.Parallel()
	n, last, survivor := startCopiesBehindSurvivor(t)
	replicas := n.listReplicas(alpha)
	n.compactsLog = true
	for range 8 { // Each election appends entries.
		n.startAll(replicas)
		n.requireAwaitedRestore(alpha, 20*time.Second)
	}
	n.World.PowerOff(replicas[0])
	n.Disks[replicas[0]] = storagetest.NewMemoryDisk(false)
	n.Start(replicas[0])
	n.requireAwaitedRestore(alpha, time.Minute)
	if n.isLostInRestore(last, survivor, replicas) {
		t.Error("a restore loses a message of the surviving disk, because one replica has a snapshot of the waiting leader")
	}
}

func TestForcedVolumeSnapshotsWaitForASurvivor(t *testing.T) {
	t.Parallel()
	for _, isSurvivorForced := range []bool{false, true} {
		n := startPair(t, "committee")
		n.exchangeMessages()
		n.powerOff(n.listRelayers())
		replicas := n.listReplicas(alpha)
		snapshots := n.copyDisks(replicas[:len(replicas)-1]...)
		last := n.saveMessage(alpha, "last")
		n.World.RunFor(time.Second)
		n.powerOff(replicas)
		n.isForced = true
		n.restartFrom(snapshots)
		if n.World.RunUntil(func() bool { return n.GetLeader(alpha) != "" }, time.Minute) {
			t.Fatalf("volume snapshots serve without the replica that has %v", last)
		}
		n.isForced = isSurvivorForced
		n.Start(replicas[len(replicas)-1])
		if next := n.saveMessage(alpha, "next"); next.Sequence != last.Sequence+1 {
			t.Errorf("with isSurvivorForced=%t, the message after %v is %v", isSurvivorForced, last, next)
		}
	}
}

// Volume snapshots look like originals, so they wait for their witness in an ordinary term.
func TestVolumeSnapshotsThatHaveWaitedDoNotHideASurvivor(t *testing.T) {
	t.Parallel()
	n := startPair(t, "committee")
	n.exchangeMessages()
	replicas := n.listReplicas(alpha)
	snapshots := n.copyDisks(replicas...)
	last := n.saveMessage(alpha, "last")
	n.waitForExecution(last)
	n.powerOff(n.listRelayers())
	n.World.RunFor(time.Second)
	survivor := n.copyDisks(replicas[3])
	n.restartFrom(snapshots)
	n.World.RunFor(time.Minute)
	n.closeReplicas(replicas)
	n.Disks[replicas[3]] = survivor[replicas[3]]
	n.requireRestoreWith(last)
}

func TestVolumeSnapshotsThatHaveCompactedOrRunDoNotHideASurvivor(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"compacted snapshots", "survivor with an empty log", "running snapshots"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startPair(t, "committee")
			replicas := n.listReplicas(alpha)
			n.compactsLog = name != "running snapshots"
			n.startAll(replicas)
			n.exchangeMessages()
			snapshots := n.copyDisks(replicas...)
			last := n.saveMessage(alpha, "last")
			n.waitForExecution(last)
			n.powerOff(n.listRelayers())
			if n.World.RunFor(10 * time.Second); name == "survivor with an empty log" {
				n.recoverBySnapshot(replicas[3])
				n.compactsLog = false
			}
			survivor := n.copyDisks(replicas[3])
			n.restartFrom(snapshots)
			for range 12 { // Each election appends entries.
				n.World.RunFor(20 * time.Second)
				n.startAll(replicas)
			}
			n.World.RunFor(20 * time.Second)
			n.closeReplicas(replicas[3:])
			if n.Disks[replicas[3]] = survivor[replicas[3]]; name == "running snapshots" {
				n.startAll(replicas[3:])
				n.World.RunFor(20 * time.Second)
				n.closeReplicas(replicas[3:])
			}
			n.closeReplicas(replicas[:3])
			n.requireRestoreWith(last)
		})
	}
}

func TestWaitingBlocksOfVolumeSnapshotsDoNotCountAsServed(t *testing.T) {
	t.Parallel()
	n := startPair(t, "committee")
	n.exchangeMessages()
	replicas := n.listReplicas(alpha)
	n.World.RunFor(10 * time.Second)
	snapshots, snapshotHeight := n.copyDisks(replicas...), n.GetReplica(replicas[0]).GetStatus().AppliedHeight
	n.waitForExecution(n.saveMessage(alpha, "lost"))
	n.powerOff(n.listRelayers())
	n.World.RunFor(time.Second)
	status := n.GetReplica(n.GetLeader(alpha)).GetStatus()
	backupState := &raftlog.StoredState{Applied: raftlog.Applied{Height: status.AppliedHeight, Time: status.AppliedTime}}
	n.restartFrom(snapshots)
	n.World.RunFor(time.Minute)
	if height := n.GetReplica(replicas[0]).GetVerifiedHeight(); height != snapshotHeight {
		t.Errorf("the verified height of a volume snapshot is %d, expected %d", height, snapshotHeight)
	}
	n.closeReplicas(replicas)
	disk := n.Disks[replicas[0]]
	comparison, err := raftlog.CompareDisk(disk.Log(), disk.State(), backupState)
	n.requireNoError(err)
	if comparison.ServiceTime == 0 || comparison.ServiceTime >= backupState.Time {
		t.Errorf("the ServiceTime of a volume snapshot is %d, expected one before the newer backup's %d", comparison.ServiceTime, backupState.Time)
	}
}

// requireRestoreWith restores alpha, whose replicas are down, and checks that last is its last message.
func (n *pair) requireRestoreWith(last ir.MessageID) {
	n.t.Helper()
	n.signRestore(beta)
	for _, name := range n.listReplicas(alpha) {
		n.SetRegistry(name, n.current)
	}
	n.startAll(n.listReplicas(alpha))
	n.startAll(n.listRelayers())
	last.Sequence++
	n.requireRestoreWithout(last)
}

// recoverBySnapshot starts the replica called name on an empty disk, and waits until it has a snapshot.
func (n *pair) recoverBySnapshot(name string) {
	n.t.Helper()
	n.World.PowerOff(name)
	n.Disks[name] = storagetest.NewMemoryDisk(false)
	n.Start(name)
	n.waitUntil(name+" has a snapshot", func() bool {
		baseIndex, _ := n.Disks[name].Log().GetBase()
		return baseIndex > 0
	})
	n.World.RunFor(time.Second)
}

func TestCopiesThatHaveRunDoNotHideASurvivorWithAnEmptyLog(t *testing.T) {
	t.Parallel()
	n := startPair(t, "committee")
	replicas := n.listReplicas(alpha)
	n.compactsLog = true
	n.startAll(replicas)
	n.exchangeMessages()
	n.powerOff(n.listRelayers())
	copies := toFileCopies(n.copyDisks(replicas...))
	last := n.saveMessage(alpha, "last")
	n.World.RunFor(10 * time.Second)
	n.recoverBySnapshot(replicas[3])
	survivor := n.copyDisks(replicas[3])
	n.compactsLog = false
	n.restartFrom(copies)
	n.requireAwaitedRestore(alpha, 20*time.Second)
	n.closeReplicas(replicas)
	n.Disks[replicas[3]] = survivor[replicas[3]]
	n.requireRestoreWith(last)
}

// The copies wait in the history of the restore, and one has a snapshot of their leader.
func TestSnapshotDuringARestoreDoesNotHideASurvivor(t *testing.T) {
	t.Parallel()
	n := startPair(t, "committee")
	n.exchangeMessages()
	n.powerOff(n.listRelayers())
	replicas := n.listReplicas(alpha)
	copies := toFileCopies(n.copyDisks(replicas...))
	var last ir.MessageID
	for range 100 { // More entries than the copies add.
		last = n.saveMessage(alpha, "later")
	}
	n.World.RunFor(time.Second)
	survivor := n.copyDisks(replicas[3])
	n.powerOff(replicas)
	n.signRestore(beta)
	for _, name := range replicas {
		n.SetRegistry(name, n.current)
	}
	n.lacksPermit, n.compactsLog = true, true
	n.restartFrom(copies)
	n.requireAwaitedRestore(alpha, 20*time.Second)
	n.recoverBySnapshot(replicas[0])
	n.closeReplicas(replicas)
	n.Disks[replicas[3]] = survivor[replicas[3]]
	n.lacksPermit = false
	n.startAll(replicas)
	n.startAll(n.listRelayers())
	last.Sequence++
	n.requireRestoreWithout(last)
}
