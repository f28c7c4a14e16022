package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// congestHub leaves one working path to beta, which carries 10 messages/s.
func (f *fixture) congestHub() {
	f.alpha.IgnoresLimits = true
	f.reviseLink("alpha", "hub", func(link *registry.Link) { link.RateLimit = 10 })
	f.GetLedger("bypass").IsDown = true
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
	forRules3AndReports(t, func(t *testing.T, f *fixture) {
		f.congestHub()
		pinned := f.limitOutbox(newPinnedSend(ir.Hour))
		f.runLoad(40*ir.Second, 3, pinned)
		send := newTimedSend("", 50*ir.Second)
		send.Payload = pinned.Payload
		results := f.alpha.Execute(append(repeatSend(300, pinned), send)...)
		expectCode(t, results[len(results)-1].Err, ir.CodeBacklogFull)
	})
}

func TestFullOutboxOfADeadHubRefusesNoSendWithNewOptions(t *testing.T) {
	f := newFixture(t)
	f.hub.IsDown = true
	send := f.limitOutbox(newSend(beta))
	f.RunUntil(3*ir.Second, "a full outbox", func() bool { return len(f.trySends(300, send)) == 0 })
	f.Settle(ir.Minute)
	send.Timeout = ir.Minute
	expectCode(t, f.alpha.Execute(send)[0].Err, "")
}

func TestNewSendsLeaveAFullOutboxToResends(t *testing.T) {
	f := newFixture(t)
	f.congestHub()
	send := f.limitOutbox(newTimedSend("", 100*ir.Second))
	var ids []ir.MessageID
	for end := f.Now.Add(125 * ir.Second); f.Now < end; {
		ids = append(ids, f.trySends(10, send)...)
	}
	f.Settle(3 * ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}
