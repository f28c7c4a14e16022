package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// newCongestedFixture returns a fixture whose only working path to beta carries 10 messages/s.
func newCongestedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.reviseLink("alpha", "hub", func(link *registry.Link) { link.RateLimit = 10 })
	f.GetLedger("bypass").IsDown = true
	return f
}

// limitOutbox sets alpha's outbox_bytes to 1 MB, and returns send with a payload of 4 kB.
func (f *fixture) limitOutbox(send *ir.Send) *ir.Send {
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Limits.OutboxBytes = 1_000_000 })
	send.Payload = make([]byte, 4000)
	return send
}

// trySends executes count copies of send in one transaction on alpha, and returns the IDs of those that it saves.
func (f *fixture) trySends(count int, send *ir.Send) (ids []ir.MessageID) {
	for _, result := range f.alpha.Execute(repeatSend(count, send)...) {
		if result.Err == nil {
			ids = append(ids, result.Sent...)
		}
	}
	return ids
}

func TestFullOutboxDivertsNoSendToAnUntestedPath(t *testing.T) {
	f := newCongestedFixture(t)
	pinned := f.limitOutbox(newPinnedSend(ir.Hour))
	f.runLoad(40*ir.Second, 3, pinned)
	send := newTimedSend("", 50*ir.Second)
	send.Payload = pinned.Payload
	results := f.alpha.Execute(append(repeatSend(300, pinned), send)...)
	expectCode(t, results[len(results)-1].Err, ir.CodeBacklogFull)
}
