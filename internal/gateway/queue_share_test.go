package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/ir"
)

type limitedInbox struct{ inbox.Application }

func (limitedInbox) GetQueueLimit() uint64 { return 160 << 10 }

func TestSenderThatFillsTheInboxLeavesRoomForOthers(t *testing.T) {
	t.Parallel()
	n := gatewaytest.New(t, 1, description, limitedInbox{})
	source, destination := n.GetLedger("alpha"), n.GetLedger("hub")
	countExecuted := func() uint64 { return destination.GetOverview(n.Now).Totals.Executed }
	send := &ir.Send{Destination: hub, Application: inbox.Name, Payload: make([]byte, 1000)}
	source.Send(200, send)
	n.Run(5 * ir.Second)
	expectEqual(t, "the count of 1 KiB entries in 15/16 of the limit", countExecuted(), 149)

	transaction := ir.ClientTransaction{Sender: "user", Sequence: 1, Operations: repeatSend(5, send)}
	expectCode(t, source.Submit(source.Sign(transaction), nil), "")
	n.Run(ir.Second)
	expectEqual(t, "the execution count with a second sender", countExecuted(), 154)

	expectCode(t, destination.Execute(&ir.Call{Application: inbox.Name, Input: inbox.EncodeCommit(154)})[0].Err, "")
	expectEqual(t, "the final execution count", n.Finish(ir.Minute).Executed, 205)
}
