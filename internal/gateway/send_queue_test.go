package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// submitSend returns the answer of alpha's leader to a transaction with send.
func (f *fixture) submitSend(send *ir.Send) *ir.Error {
	transaction := ir.ClientTransaction{Producer: f.alpha.NewProducer(), Sequence: 1, Operations: repeatSend(1, send)}
	return f.alpha.Submit(f.alpha.Sign(transaction), nil)
}

func (f *fixture) setRateLimit(from, to string, rate uint32) {
	f.reviseLink(from, to, func(link *registry.Link) { link.RateLimit = rate })
}

func TestRefusalsEndWithTheQueue(t *testing.T) {
	for name, test := range map[string]struct {
		send       *ir.Send
		raisedRate uint32
	}{
		"the messages expire":       {send: newPinnedSend(5 * ir.Second)},
		"they take another path":    {send: newSend(beta)},
		"the ledger refuses them":   {send: newPinnedSend(1)},
		"the rate limit gets large": {send: newPinnedSend(0), raisedRate: 500},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.setRateLimit("hub", "beta", 1)
			f.alpha.Execute(repeatSend(1000, test.send)...)
			expectCode(t, f.submitSend(newPinnedSend(0)), ir.CodeOverloaded)
			if test.raisedRate > 0 {
				f.setRateLimit("hub", "beta", test.raisedRate)
			}
			f.Run(5 * ir.Second)
			f.Settle(ir.Minute)
			expectCode(t, f.submitSend(newPinnedSend(0)), "")
		})
	}
}

func TestRefusalsLastAsLongAsTheQueue(t *testing.T) {
	f := newFixture(t)
	f.setRateLimit("hub", "beta", 10)
	f.alpha.Send(150, newPinnedSend(0))
	for range 40 {
		f.Run(250)
		refusal := f.submitSend(newPinnedSend(0))
		expectCode(t, refusal, ir.CodeOverloaded)
		expectEqual(t, "the time to retry", refusal.RetryAfter, ir.QueuedRetryAfter)
	}
}

func TestQueuesOfOneOwnerShareALowRate(t *testing.T) {
	f := newFixture(t)
	f.setRateLimit("alpha", "hub", 5)
	toHub := newSend(hub)
	toHub.Via = []ir.LedgerID{alpha, hub}
	results := f.alpha.Execute(append(repeatSend(200, newPinnedSend(0)), repeatSend(200, toHub)...)...)
	f.Run(20 * ir.Second)
	f.expectVerdict(ir.VerdictExecuted, results[20].Sent[0], results[220].Sent[0])
}

// Sends of handlers are never refused, so no hint about them gets an ExtraFloor.
func TestLongQueueAtAFalseRateTakesAnotherPath(t *testing.T) {
	f := newFixture(t)
	lie := ir.CongestionHint{Ledger: hub, Rate: 1}
	f.runWithHints(ir.Second, lie)
	ids := f.alpha.Send(2000, newOrderedSend("c"))
	f.runWithHints(15*ir.Second, lie)
	f.expectVerdict(ir.VerdictExecuted, ids...)
	expectEqual(t, "the retry count", f.Finish(ir.Minute).Retries, 0)
}

func TestQueueBehindAFullOutboxFailsOver(t *testing.T) {
	f := newFixture(t)
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Limits.OutboxBytes = 64 << 10 })
	f.setRateLimit("alpha", "hub", 1)
	pinned, free := newPinnedSend(0), newSend(beta)
	pinned.Payload, free.Payload = make([]byte, 40<<10), make([]byte, 40<<10)
	// The first message passes before the link is cut, so the group of free has only a queued message left.
	results := f.alpha.Execute(newSend(beta), pinned, free)
	f.Run(500)
	f.GetLink("alpha", "hub").IsCut = true
	f.Run(30 * ir.Second)
	f.expectVerdict(ir.VerdictExecuted, results[2].Sent[0])
}

func TestCutOfTheRateDoesNotChargeReleasedMessagesAgain(t *testing.T) {
	f := newFixture(t)
	f.alpha.Include((&ir.CongestionNotice{Hints: []ir.CongestionHint{{Ledger: hub, Rate: 10_000}}}).Encode(), nil)
	f.alpha.Post(repeatSend(1600, newPinnedSend(0))...)
	cut := ir.CongestionHint{Ledger: hub, Rate: 1}
	f.alpha.Include((&ir.CongestionNotice{Hints: []ir.CongestionHint{cut}}).Encode(), nil)
	f.Step()
	f.runWithHints(500, cut)
	last := f.alpha.Post(newPinnedSend(0))
	f.runWithHints(5*ir.Second, cut)
	f.expectVerdict(ir.VerdictExecuted, last[0].Sent[0])
}
