package gateway_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// sendWithTimeout returns the verdict of the administrator's send.
func (f *fixture) sendWithTimeout(send ir.Send, timeout ir.Duration) ir.Verdict {
	send.Timeout = timeout
	id := f.alpha.Send(1, &send)[0]
	f.RunUntil(timeout+ir.Minute, "the message is decided", func() bool { return f.getVerdict(id) != 0 })
	return f.getVerdict(id)
}

// getPromptTimeout returns a timeout of 1 s above the floor of send.
func (f *fixture) getPromptTimeout(send *ir.Send) ir.Duration {
	route, err := routing.FindPreferred(f.Registry, routing.Request{Source: alpha, Destination: send.Destination})
	expectCode(f.t, err, "")
	return route.Floor + ir.Second
}

// expectOnlyHeavyClientIsDelayed checks that heavyClient must wait with heavy, and that the administrator's send does not.
func (f *fixture) expectOnlyHeavyClientIsDelayed(heavy ir.Operation, send *ir.Send) {
	f.t.Helper()
	refusal := f.alpha.Submit(f.alpha.Sign(ir.ClientTransaction{
		Sender: heavyClient, Producer: f.alpha.NewProducer(), Sequence: 1, IsScoped: true, Operations: []ir.Operation{heavy},
	}), nil)
	expectCode(f.t, refusal, ir.CodeRateLimited)
	expectEqual(f.t, "whether the refusal has a time to retry and a rate", refusal.RetryAfter > 0 && refusal.RetryRate > 0, true)
	expectEqual(f.t, "the other client's verdict", f.sendWithTimeout(*send, f.getPromptTimeout(send)), ir.VerdictExecuted)
}

func TestRefusalNamesOnlyTheDestinationsThatCrossItsQueue(t *testing.T) {
	t.Parallel()
	f := newBudgetFixture(t, 1)
	f.reviseLink("beta", "gamma", func(link *registry.Link) { link.RateLimit = 50 })
	f.sendHeavy(250, newSizedSend(gamma, 0))
	submitSends := func(destinations ...ir.LedgerID) *ir.Error {
		transaction := ir.ClientTransaction{Sender: heavyClient, Producer: f.alpha.NewProducer(), Sequence: 1, IsScoped: true}
		for _, destination := range destinations {
			transaction.Operations = append(transaction.Operations, newSizedSend(destination, 0))
		}
		return f.alpha.Submit(f.alpha.Sign(transaction), nil)
	}
	refusal := submitSends(hub, gamma, beta, gamma)
	expectCode(t, refusal, ir.CodeRateLimited)
	expectEqual(t, "the refusal's destinations", strings.Join(refusal.RetryScope.Destinations, ","), "gamma")
	expectCode(t, submitSends(hub, beta), "")
}

func TestBacklogOnARateLimitedLinkLeavesTimeForAnotherClient(t *testing.T) {
	t.Parallel()
	for destination, ends := range map[ir.LedgerID][2]string{gamma: {"beta", "gamma"}, hub: {"alpha", "hub"}} {
		f, send := newBudgetFixture(t, 1), newSizedSend(destination, 0)
		f.reviseLink("hub", "beta", func(link *registry.Link) { link.Removed = true })
		f.reviseLink(ends[0], ends[1], func(link *registry.Link) { link.RateLimit = 50 })
		results := f.submitHeavy(ir.ClientTransaction{
			Producer: ir.ProducerID{}.MarkResending(), Sequence: 1, Operations: repeatSend(1500, send),
		}).Results
		expectEqual(t, "the other client's verdict", f.sendWithTimeout(*send, 10*ir.Second), ir.VerdictExecuted)
		for _, result := range results[:250] {
			expectCode(t, result.Err, "")
		}
		for _, result := range results[250:1500] {
			expectCode(t, result.Err, ir.CodeRateLimited)
		}
		f.Run(10 * ir.Second)
		f.sendHeavy(250, send)
	}
}

func TestBacklogOnAHubLeavesRoomForAnotherClientOfItsSource(t *testing.T) {
	t.Parallel()
	f, send := newBudgetFixture(t, 1), newSizedSend(beta, 500)
	send.Via = []ir.LedgerID{alpha, hub, beta}
	f.reviseLedger(hub, func(ledger *registry.Ledger) { ledger.Limits.OutboxBytes = 256 << 10 })
	f.beta.IsDown = true
	for range 4 {
		f.sendHeavy(300, send)
		f.Run(500)
	}
	before := f.hub.GetOverview(f.Now).Totals.Forwarded
	f.alpha.Send(5, send)
	f.Run(500)
	expectEqual(t, "the other client's forwarded count", f.hub.GetOverview(f.Now).Totals.Forwarded-before, 5)
}

// smallInbox is the inbox with a lower quota.
type smallInbox struct{ inbox.Application }

func (smallInbox) GetQueueQuota() uint64 { return 100_000 }

func (a smallInbox) OnMessage(ctx app.Context, message app.Message) ([]byte, error) {
	if ctx.Queue().Size() >= a.GetQueueQuota() {
		return nil, app.Deferf("the inbox is full")
	}
	return a.Application.OnMessage(ctx, message)
}

func TestSenderAtItsShareOfTheInboxLeavesRoom(t *testing.T) {
	t.Parallel()
	network := gatewaytest.New(t, 1, description, smallInbox{})
	f := &fixture{Network: network, t: t, alpha: network.GetLedger("alpha"), hub: network.GetLedger("hub")}
	send := ir.Send{Destination: hub, Application: inbox.Name, Payload: make([]byte, 1000)}
	f.sendHeavy(150, &send)
	f.Run(ir.Second)
	expectEqual(t, "the other client's verdict", f.sendWithTimeout(send, 5*ir.Second), ir.VerdictExecuted)
	expectCode(t, f.hub.Execute(&ir.Call{Application: inbox.Name, Input: inbox.EncodeCommit(85)})[0].Err, "")
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 151)
}

func TestKnownIssueOneBatchExceedsTheRateLimitOfItsLink(t *testing.T) {
	f := newFixture(t)
	f.reviseLink("hub", "beta", func(link *registry.Link) { link.RateLimit = 5 })
	f.alpha.Send(1024, newPinnedSend(0))
	f.Run(2 * ir.Second)
	knownissue.Expect(t, f.beta.GetOverview(f.Now).Totals.Executed > 15, "a batch passes a rate limit as a whole")
}

func TestKnownIssueSmallBatchesPassALinkInDebt(t *testing.T) {
	f := newFixture(t)
	f.reviseLink("hub", "beta", func(link *registry.Link) { link.RateLimit = 20 })
	f.alpha.IgnoresLimits = true
	f.alpha.Execute(repeatSend(100, newPinnedSend(0))...)
	f.runLoad(4*ir.Second, 10, newPinnedSend(0))
	knownissue.Expect(t, f.beta.GetOverview(f.Now).Totals.Executed > 120, "a link carries more than its rate limit after a large batch")
}

func TestTransactionAboveARateLimitDelaysOnlyItsClient(t *testing.T) {
	t.Parallel()
	f, send := newBudgetFixture(t, 1), newSizedSend(gamma, 0)
	f.reviseLink("beta", "gamma", func(link *registry.Link) { link.RateLimit = 50 })
	f.submitHeavy(ir.ClientTransaction{Sequence: 1, Operations: repeatSend(1500, send)})
	f.expectOnlyHeavyClientIsDelayed(send, send)
}

func TestKnownIssueSeveralSourcesExceedARateLimitedLink(t *testing.T) {
	t.Parallel()
	f, send := newBudgetFixture(t, 1), newSizedSend(gamma, 0)
	f.reviseLink("beta", "gamma", func(link *registry.Link) { link.RateLimit = 50 })
	for _, f.alpha = range []*gatewaytest.Ledger{f.beta, f.hub, f.alpha} {
		f.sendHeavy(250, send)
	}
	verdict := f.sendWithTimeout(*send, f.getPromptTimeout(send))
	knownissue.Expect(t, verdict == ir.VerdictExpired, "the first bursts of several sources expire another client's message")
}

// submitKeyedSends offers 128 of them per second for 8 s. Only an earlier SDK signs them without a scope.
func (f *fixture) submitKeyedSends(send *ir.Send, isScoped bool) {
	for range 16 {
		for range 64 {
			_ = f.alpha.Submit(f.alpha.Sign(ir.ClientTransaction{ // A refusal at admission is correct.
				Sender: heavyClient, Producer: f.alpha.NewProducer(), Sequence: 1, IsScoped: isScoped, Operations: repeatSend(1, send),
			}), nil)
		}
		f.Run(500)
	}
}

func TestUnscopedSendsDoNotEvadeTheRateLimitOfALink(t *testing.T) {
	f, send := newLimitedFixture(t, 10), newSizedSend(gamma, 0)
	f.submitKeyedSends(send, false)
	expectEqual(t, "the other client's verdict", f.sendWithTimeout(*send, f.getPromptTimeout(send)), ir.VerdictExecuted)
}

func TestKeyedSendsAboveARateLimitDelayOnlyTheirClient(t *testing.T) {
	f, send := newLimitedFixture(t, 10), newSizedSend(gamma, 0)
	f.submitKeyedSends(send, true)
	expectEqual(t, "the other client's verdict", f.sendWithTimeout(*send, f.getPromptTimeout(send)), ir.VerdictExecuted)
	if saved := f.alpha.GetOverview(f.Now).Totals.Saved; saved < 40 || saved > 90 {
		t.Errorf("%d messages were saved in 8 s, expected 40 to 90", saved)
	}
}

func TestRefusalAtAdmissionLeavesNoGapInAnOrderedChannel(t *testing.T) {
	f, producer := newLimitedFixture(t, 50), ir.ProducerID{1}
	send := newSizedSend(gamma, 0)
	send.Ordered = true
	submitSends := func(sequence uint64, operations []ir.Operation) *ir.Error {
		return f.alpha.Submit(f.alpha.Sign(ir.ClientTransaction{
			Sender: heavyClient, Producer: producer, Sequence: sequence, IsScoped: true, Operations: operations,
		}), nil)
	}
	expectCode(t, submitSends(1, repeatSend(50, send)), "")
	refusal := submitSends(2, repeatSend(1, send))
	expectCode(t, refusal, ir.CodeRateLimited)
	expectCode(t, submitSends(1, repeatSend(50, send)), "") // A repeat needs its stored response.
	f.Run(refusal.RetryAfter)
	expectCode(t, submitSends(3, repeatSend(1, send)), ir.CodeSequenceGap)
	expectCode(t, submitSends(2, repeatSend(1, send)), "")
	expectCode(t, submitSends(3, repeatSend(1, send)), "")
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 52)
}
