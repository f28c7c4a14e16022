package virtualnet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

// Every disk and every process is as after a power cut at the time of the backup.
func TestKnownIssueVolumeSnapshotsOfEveryLedgerReuseIDs(t *testing.T) {
	n := startPair(t, "light_client")
	disks := n.copyDisks(slices.Concat(n.listReplicas(alpha), n.listReplicas(beta))...)
	lost, _ := n.exchangeMessages()
	n.restartFrom(disks)
	n.startAll(n.listRelayers())
	knownissue.Expect(t, n.saveMessage(alpha, "other") == lost, "a rollback that no witness saw reuses an ID")
}

// Every disk and every clock is as after an outage of two hours.
func TestKnownIssueRebootOfEveryLedgerWithTheSameWrongClocksExpiresEarly(t *testing.T) {
	n := startPair(t, "light_client")
	n.exchangeMessages()
	n.powerOff(n.listRelayers())
	send := &ir.Send{Destination: beta, Application: "inbox", Timeout: ir.Hour}
	id := n.submitTransaction(alpha, n.SignOperations(alpha, send)).Results[0].Sent[0]
	n.setClocks(alpha, 2*time.Hour)
	n.setClocks(beta, 2*time.Hour)
	n.startAll(slices.Concat(n.listReplicas(alpha), n.listReplicas(beta), n.listRelayers()))
	knownissue.Expect(t, n.waitForVerdict(id) == ir.VerdictExpired, "a message expires before its deadline")
}

// No block is lost, and the callback runs for the first time.
func TestKnownIssueCallbackOfTheBackupsMessageCannotSend(t *testing.T) {
	n := startPair(t, "light_client")
	n.powerOff(n.listRelayers())
	first := n.saveMessage(alpha, "first")
	n.signRestore(alpha)
	n.startAll(n.listRelayers())
	n.waitForExecution(first)
	knownissue.Expect(t, n.getOverview(alpha).Totals.CallbackErrors == 1, "the callback's send fails with rolled_back")
}

func TestKnownIssueMessageSentDuringTheOutageBeforeARestoreNeedsResolution(t *testing.T) {
	n := startPair(t, "light_client")
	n.exchangeMessages()
	n.powerOff(n.listReplicas(alpha))
	id := n.saveMessage(beta, "sent during the outage")
	n.signRestore(beta)
	n.startAll(n.listReplicas(alpha))
	knownissue.Expect(t, n.waitForVerdict(id) == ir.VerdictUnknown, "a message that never arrived has no known outcome")
}
