package virtualnet_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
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
		t.Fatalf("message %d is in batch %d, expected message 2 in the new incarnation's first batch", id.Sequence, first)
	}
	n.waitForExecution(id)
}
