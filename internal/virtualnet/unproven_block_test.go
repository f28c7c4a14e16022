package virtualnet_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// rollBackWithUncommittedSend starts alpha from backups and from one disk whose last block was never committed.
// That block saves another message under the ID lost.
func (n *pair) rollBackWithUncommittedSend(keepsRunning bool) (lost ir.MessageID) {
	n.t.Helper()
	return n.rollBackToDisksWithUncommittedSend(keepsRunning, maps.Clone)
}

// rollBackToDisksWithUncommittedSend passes the backups through convert.
func (n *pair) rollBackToDisksWithUncommittedSend(keepsRunning bool, convert func(backup) backup) (lost ir.MessageID) {
	n.t.Helper()
	n.exchangeMessages()
	survivor := n.GetLeader(alpha)
	others := slices.DeleteFunc(slices.Clone(n.listReplicas(alpha)), func(name string) bool { return name == survivor })
	disks := n.copyDisks(others...)
	n.World.Filter = func(from, to string, _ []byte) bool { return from != survivor && to != survivor }
	n.Submit(alpha, n.signSend(alpha, "uncommitted"), func(ir.Response) {})
	n.waitUntil("another replica leads", func() bool {
		return !n.GetReplica(survivor).GetStatus().Leader && n.GetLeader(alpha) != ""
	})
	lost = n.waitForExecution(n.saveMessage(alpha, "lost"))
	n.restartFrom(convert(disks))
	if !keepsRunning {
		n.restartFrom(n.copyDisks(survivor))
	}
	n.World.Filter = nil
	return lost
}

func (n *pair) closeReplicas(names []string) {
	for _, name := range names {
		isClosed := false
		n.World.Post(name, func() {
			n.GetReplica(name).Close()
			isClosed = true
		})
		n.waitUntil("the replica is closed", func() bool { return isClosed })
	}
	n.powerOff(names)
}

// submitRestoreWithRetries installs the restore of alpha on alpha alone.
func (n *pair) submitRestoreWithRetries() {
	record := *n.current.GetLedger(alpha)
	record.Incarnation++
	signed, err := n.current.SignRevision("test", registry.Records{Ledgers: []registry.Ledger{record}}, n.OperatorKeys)
	n.requireNoError(err)
	transaction := &ir.RevisionTransaction{Revision: signed}
	if refusal := n.submitTransaction(alpha, transaction).Err; refusal != nil && refusal.Code == ir.CodeNotLeader {
		n.waitUntil("the leader has stepped down", func() bool { return n.GetLeader(alpha) == "" })
		n.requireCode("", alpha, transaction)
	}
}

func TestRestoreAfterTheStartDropsAnUncommittedBlock(t *testing.T) {
	for name, restore := range map[string]func(n *pair){
		"submitted":      (*pair).submitRestoreWithRetries,
		"from a witness": func(n *pair) { n.signRestore(beta) },
		"after a stop, from a witness": func(n *pair) {
			n.closeReplicas(n.listReplicas(alpha))
			n.signRestore(beta)
			n.startAll(n.listReplicas(alpha))
		},
		"after a power cut, from the revision file": func(n *pair) {
			n.powerOff(n.listReplicas(alpha))
			n.signRestore(beta)
			for _, name := range n.listReplicas(alpha) {
				n.SetRegistry(name, n.current)
				n.Start(name)
			}
		},
	} {
		for _, keepsRunning := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/keepsRunning=%t", name, keepsRunning), func(t *testing.T) {
				t.Parallel()
				n := startPair(t, "light_client")
				lost := n.rollBackWithUncommittedSend(keepsRunning)
				n.requireStop()
				n.World.RunFor(time.Minute) // This exceeds the interval of the state commits.
				restore(n)
				n.requireRestoreWithout(lost)
			})
		}
	}
}

// requireRestoreWithout waits until alpha serves in incarnation 1, and checks that it has no message with the ID lost.
func (n *pair) requireRestoreWithout(lost ir.MessageID) {
	n.t.Helper()
	n.waitUntil("alpha is restored", func() bool {
		return n.GetGateway(alpha) != nil && n.getOverview(alpha).Restore.Incarnation == 1
	})
	if first := n.getOverview(alpha).Restore.UnknownRanges[0].First; first != lost.Sequence {
		n.t.Fatalf("the lost sequences start at %d, expected %d: the ID is reused", first, lost.Sequence)
	}
	n.waitForExecution(n.saveMessage(alpha, "after"))
}

func TestReleaseOfCopiesDropsAnUncommittedBlock(t *testing.T) {
	for _, test := range []struct{ lacksPermit, isAnnounced bool }{{}, {lacksPermit: true}, {lacksPermit: true, isAnnounced: true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			n := startPair(t, "light_client")
			n.lacksPermit = test.lacksPermit
			lost := n.rollBackToDisksWithUncommittedSend(false, toFileCopies)
			n.World.RunFor(time.Minute)
			if test.isAnnounced { // The leader has the permit before the revision, and loses it in the truncation.
				n.finishRestore(1, true, time.Second)
			}
			n.signRestore(beta)
			if test.lacksPermit {
				n.waitUntil("a leader awaits the permit", func() bool {
					return slices.ContainsFunc(n.listReplicas(alpha), func(name string) bool { return n.GetReplica(name).GetStatus().AwaitsPermit })
				})
				n.finishRestore(1, true, time.Minute)
			}
			n.requireRestoreWithout(lost)
		})
	}
}
