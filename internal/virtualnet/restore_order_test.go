package virtualnet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// The receiver learns of the restore first. Its cursor then makes the sender, which has not stopped, number a batch of
// its old incarnation like one of the new. No claim of that batch is valid, so it must not stay in the outbox.
func TestRestoreDropsBatchesThatFollowTheReceiversCursor(t *testing.T) {
	n := startPair(t, "optimistic")
	n.exchangeMessages()
	n.signRestore(beta)
	link := n.Registry.GetOutbound(alpha)[0].ID
	cursor := ir.Cursor{Link: link, Sequence: n.GetGateway(beta).GetInbound(link).Final}
	n.requireCode("", alpha, &ir.CursorTransaction{Cursor: cursor, Certificate: n.forgeCertificate(beta, cursor)})
	id := n.saveMessage(alpha, "before the restore")
	if first := n.GetGateway(alpha).ListOutboxes()[0].First; id.Sequence != 2 || first != ir.IncarnationSpan+1 {
		t.Fatalf("message %d is in batch %d, expected message 2 in the new incarnation's first batch",
			id.Sequence, first)
	}
	n.waitForExecution(id)
}

// The second leader inherits the revision that the witness's certificate needs, and has not applied it yet.
func TestLeaderWaitsForInheritedRevisionOfWitness(t *testing.T) {
	n := startPair(t, "light_client")
	disks := n.backUpAlpha()
	n.replaceKeys(func(first *registry.Epoch) { first.Revoked = true })
	n.exchangeMessages()
	n.World.RunFor(3 * time.Second)
	for _, name := range n.Registry.GetLedger(alpha).Relayers {
		n.World.PowerOff(name)
	}
	n.restartFrom(disks)
	n.waitUntil("the revision is committed", func() bool {
		return slices.ContainsFunc(n.listReplicas(alpha), func(name string) bool {
			status := n.GetReplica(name).GetStatus()
			return status.BlocksProposed > 0 && status.CommittedHeight > status.AppliedHeight
		})
	})
	n.restartFrom(n.backUpAlpha())
	n.requireStop()
}

// The predecessor is lost with the source's blocks, and no later attempt on the stream says so.
func TestRestoreDropsWaitingMessageOfLostBlock(t *testing.T) {
	n := startPair(t, "light_client")
	disks := n.backUpAlpha()
	link := n.Registry.GetOutbound(alpha)[0].ID
	send := &ir.Send{Destination: beta, Application: inbox.Name, Channel: "orders", Ordered: true}
	start := ir.OutboxStart{Link: link, Sequence: 2} // beta skips the batch of the first message
	n.requireCode("", beta, &ir.SkipTransaction{Start: start, Certificate: n.forgeCertificate(alpha, start)})
	for range 2 {
		n.requireCode("", alpha, n.SignOperations(alpha, send))
	}
	n.waitUntil("the channel stalls", func() bool { return len(n.getOverview(beta).StalledChannels) == 1 })
	n.restartFrom(disks)
	n.restoreAlpha()
	n.waitUntil("no channel stalls", func() bool { return len(n.getOverview(beta).StalledChannels) == 0 })
}
