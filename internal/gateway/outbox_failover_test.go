package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// expectFirstLink sends a message, and requires that its first attempt takes the link to neighbour.
func (f *fixture) expectFirstLink(send *ir.Send, neighbour string) {
	f.t.Helper()
	link := f.getSourceStatus(f.alpha.Send(1, send)[0]).Attempts[0].Path[0]
	expectEqual(f.t, "the first link", link, f.GetLink("alpha", neighbour).ID)
}

// fillOutboxOfDeadHub returns a send that the outbox to hub refuses, and whose group does not exist yet.
func (f *fixture) fillOutboxOfDeadHub() *ir.Send {
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Limits.OutboxBytes = 1 << 20 })
	send := newSend(beta)
	f.hub.IsDown, send.Payload = true, make([]byte, 4000)
	f.RunUntil(3*ir.Second, "a full outbox", func() bool {
		return f.alpha.Execute(repeatSend(300, send)...)[0].Err != nil
	})
	send.Timeout = ir.Minute
	return send
}

func TestFullOutboxOfADeadHubRefusesNoSendThatHasAnotherPath(t *testing.T) {
	f := newFixture(t)
	send := f.fillOutboxOfDeadHub()
	f.Run(20 * ir.Second)
	expectCode(t, f.alpha.Execute(send)[0].Err, "")
	f.Run(2 * ir.Second)
	expectEqual(t, "the count in flight", f.countInFlight(), 0)

	restricted := *send
	restricted.Policy.ExcludedLedgers = []ir.LedgerID{bypass}
	expectCode(t, f.alpha.Execute(&restricted)[0].Err, ir.CodeBacklogFull)

	f.hub.IsDown = false
	f.runLoad(15*ir.Second, 1, send)
	f.expectFirstLink(send, "hub")
}

func TestFullOutboxRefusesSendsUntilItIsOverdue(t *testing.T) {
	f := newFixture(t)
	expectCode(t, f.alpha.Execute(f.fillOutboxOfDeadHub())[0].Err, ir.CodeBacklogFull)
}
