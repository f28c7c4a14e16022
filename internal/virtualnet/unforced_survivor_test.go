package virtualnet_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

// startUnforcedSurvivor forces three of alpha's five replicas on old disks, names the fourth as lost, and starts the
// fifth without the flag. Only that one has the message with the ID last.
func startUnforcedSurvivor(t *testing.T, isRestored, isFileCopy bool) (n *pair, last ir.MessageID) {
	t.Helper()
	n = startPair(t, "committee")
	n.exchangeMessages()
	n.powerOff(n.listRelayers())
	replicas := n.listReplicas(alpha)
	disks := n.copyDisks(replicas[:3]...)
	if isFileCopy {
		disks = toFileCopies(disks)
	}
	last = n.saveMessage(alpha, "last")
	n.World.RunFor(time.Second)
	if n.powerOff(replicas); isRestored {
		n.signRestore(beta)
		for _, name := range replicas {
			n.SetRegistry(name, n.current)
		}
	}
	n.isForced, n.lostReplicas = true, replicas[3:4]
	n.restartFrom(disks)
	n.World.RunFor(10 * time.Second)
	n.isForced, n.lostReplicas = false, nil
	n.Start(replicas[4])
	return n, last
}

func TestForcedMajorityContinuesFromAnUnforcedSurvivor(t *testing.T) {
	for _, isFileCopy := range []bool{false, true} {
		t.Run(fmt.Sprintf("isFileCopy=%t", isFileCopy), func(t *testing.T) {
			t.Parallel()
			n, last := startUnforcedSurvivor(t, false, isFileCopy)
			n.requireSaved(last)
		})
	}
}

func TestForcedRestoreOfCopiesContinuesFromAnUnforcedSurvivor(t *testing.T) {
	t.Parallel()
	n, last := startUnforcedSurvivor(t, true, true)
	last.Sequence++
	n.startAll(n.listRelayers())
	n.requireRestoreWithout(last)
}

func TestKnownIssueForcedRestoreOfSnapshotsWaitsForAnUnforcedSurvivor(t *testing.T) {
	t.Parallel()
	n, last := startUnforcedSurvivor(t, true, false)
	n.startAll(n.listRelayers())
	isServing := n.World.RunUntil(func() bool { return n.GetGateway(alpha) != nil }, time.Minute)
	if !isServing {
		n.isForced, n.lostReplicas = true, n.listReplicas(alpha)[3:4]
		n.Start(n.listReplicas(alpha)[4])
	}
	last.Sequence++
	n.requireRestoreWithout(last)
	knownissue.Expect(t, !isServing, "a forced restore on volume snapshots has no leader until the survivor is forced too")
}
