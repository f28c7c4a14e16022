package gateway_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// newLimitedFixture limits the only link to gamma.
func newLimitedFixture(t *testing.T, rateLimit uint32) *fixture {
	t.Parallel()
	f := newBudgetFixture(t, 1)
	f.reviseLink("beta", "gamma", func(link *registry.Link) { link.RateLimit = rateLimit })
	return f
}

func TestLinkShareRefusalFencesItsStreamUntilItIsAcknowledged(t *testing.T) {
	f := newLimitedFixture(t, 1)
	ordered := newSizedSend(gamma, 0)
	ordered.Ordered = true
	submitSends := func(sequence, acknowledged uint64, operations ...ir.Operation) []ir.OperationResult {
		return f.submitHeavy(ir.ClientTransaction{
			Producer: ir.ProducerID{}.MarkResending(), Sequence: sequence, Acknowledged: acknowledged,
			Operations: operations,
		}).Results
	}
	results := submitSends(1, 0, repeatSend(6, newSizedSend(gamma, 0))...)
	expectEqual(t, "whether the share refuses send 6", results[5].Err.IsLinkShareRefusal(), true)
	f.Run(10 * ir.Second)
	operations := []ir.Operation{newSizedSend(gamma, 0), ordered, newSizedSend(beta, 0)}
	results = submitSends(2, 0, operations...)
	for index, expected := range []bool{true, true, false} {
		expectEqual(t, "whether the fence refuses the send", results[index].Err.IsLinkShareRefusal(), expected)
	}
	for _, result := range submitSends(3, 2, operations...)[:len(operations)] {
		expectCode(t, result.Err, "")
	}
}

func TestOrderedSendsAndCallsAboveARateLimitDelayOnlyTheirClient(t *testing.T) {
	ordered := newSizedSend(gamma, 0)
	ordered.Ordered = true
	for name, operations := range map[string][]ir.Operation{
		"ordered sends": repeatSend(1500, ordered),
		"call":          {&ir.Call{Application: "script", Input: []byte(strings.Repeat("send:gamma: ", 1500))}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLimitedFixture(t, 50)
			f.submitHeavy(ir.ClientTransaction{Sequence: 1, Operations: operations})
			f.expectOnlyHeavyClientIsDelayed(operations[0], newSizedSend(gamma, 0))
		})
	}
}

func TestLinkShareRefusesNoSendOfAHandler(t *testing.T) {
	const sendCount = 30
	commands := strings.Repeat("send:gamma: ", sendCount)
	call := &ir.Call{Application: "script", Input: []byte(commands)}
	for name, operation := range map[string]ir.Operation{
		"OnCall": call, "OnMessage": newHubSend(commands), "OnOutcome": newHubSend("callback/ " + commands),
	} {
		t.Run(name, func(t *testing.T) {
			f := newLimitedFixture(t, 2)
			f.submitHeavy(ir.ClientTransaction{
				Producer: ir.ProducerID{}.MarkResending(), Sequence: 1,
				Operations: []ir.Operation{operation, operation},
			})
			expected := uint64(2 * sendCount)
			if name == "OnOutcome" { // OnMessage runs those commands too.
				expected *= 2
			}
			f.Run(5 * ir.Second)
			saved := f.alpha.GetOverview(f.Now).Totals.Saved + f.hub.GetOverview(f.Now).Totals.Saved
			expectEqual(t, "the count of messages to gamma", saved-f.hub.GetOverview(f.Now).Totals.Executed, expected)
		})
	}
}

func TestRepeatsOfKeysAddNoDebtAtARateLimit(t *testing.T) {
	t.Parallel()
	f := newBudgetFixture(t, 1)
	sends := buildOperations(600, func(index int) *ir.Send { return addKey(newSizedSend(gamma, 0), strconv.Itoa(index)) })
	f.alpha.Execute(sends...)
	f.Settle(ir.Minute)
	f.reviseLink("beta", "gamma", func(link *registry.Link) { link.RateLimit = 10 })
	expectCode(t, f.submitAsAdministrator(sends...), "")
	expectCode(t, f.submitAsAdministrator(append(sends, repeatSend(100, newSizedSend(gamma, 0))...)...), "")
	expectCode(t, f.submitAsAdministrator(newSizedSend(gamma, 0)), ir.CodeRateLimited)
}

// submitAsAdministrator returns the refusal of a transaction at its admission, or waits for its response.
func (f *fixture) submitAsAdministrator(operations ...ir.Operation) *ir.Error {
	defer f.alpha.WaitForResponses()
	transaction := ir.ClientTransaction{Producer: f.alpha.NewProducer(), Sequence: 1, IsScoped: true, Operations: operations}
	return f.alpha.Submit(f.alpha.Sign(transaction), func(ir.Response) {})
}

func TestCallDoesNotWaitForTheDebtOfSends(t *testing.T) {
	f := newLimitedFixture(t, 10)
	remote := &ir.Call{Application: "script", Input: []byte("send:gamma:")}
	local := &ir.Call{Application: "script", Input: []byte("set:key")}
	expectCode(t, f.submitAsAdministrator(remote), "")
	expectCode(t, f.submitAsAdministrator(repeatSend(600, newSizedSend(gamma, 0))...), "")
	f.Run(ir.Second)
	expectCode(t, f.submitAsAdministrator(local, newSizedSend(gamma, 0)), ir.CodeRateLimited)
	expectCode(t, f.submitAsAdministrator(local), "")
	expectCode(t, f.submitAsAdministrator(remote), "")
	expectCode(t, f.submitAsAdministrator(remote), ir.CodeRateLimited)
}

func TestLowerRateLimitRevivesNoRepaidDebtAtANewLeader(t *testing.T) {
	f, send := newLimitedFixture(t, 5000), newSizedSend(gamma, 0)
	expectCode(t, f.submitAsAdministrator(repeatSend(1000, send)...), "")
	f.Run(2 * ir.Second)
	f.reviseLink("beta", "gamma", func(link *registry.Link) { link.RateLimit = 10 })
	f.Settle(ir.Minute)
	f.alpha.ResetAdmission(nil)
	expectCode(t, f.submitAsAdministrator(send), "")
}

func TestRemovalOfARateLimitEndsTheDebtsAtIt(t *testing.T) {
	f, send := newLimitedFixture(t, 2), newSizedSend(gamma, 0)
	expectCode(t, f.submitAsAdministrator(repeatSend(1000, send)...), "")
	f.reviseLink("beta", "gamma", func(link *registry.Link) { link.RateLimit = 0 })
	f.Settle(10 * ir.Second)
	f.reviseLink("beta", "gamma", func(link *registry.Link) { link.RateLimit = 2 })
	expectCode(t, f.submitAsAdministrator(send), "")
	f.Run(ir.Second)
	f.alpha.ResetAdmission(nil)
	expectCode(t, f.submitAsAdministrator(send), "")
}

func TestInterimRateLimitRepaysTheDebtsAtBothEndsOfItsLink(t *testing.T) {
	for _, interimLimit := range []uint32{0, 10_000} {
		t.Run(strconv.Itoa(int(interimLimit)), func(t *testing.T) {
			f, send := newLimitedFixture(t, 5), newSizedSend(gamma, 0)
			expectCode(t, f.submitAsAdministrator(repeatSend(1000, send)...), "")
			f.Run(5 * ir.Second)
			f.reviseLink("beta", "gamma", func(link *registry.Link) { link.RateLimit = interimLimit })
			f.Settle(ir.Minute)
			f.Run(10 * ir.Second)
			f.reviseLink("beta", "gamma", func(link *registry.Link) { link.RateLimit = 5 })
			send.Timeout = 20 * ir.Second
			ids := f.sendHeavy(5, send)
			f.Run(10 * ir.Second)
			expectEqual(t, "the verdict of another client's message", f.getSourceStatus(ids[4]).Verdict, ir.VerdictExecuted)
			expectCode(t, f.submitAsAdministrator(send), "")
			f.Run(2 * ir.Second)
			f.alpha.ResetAdmission(nil)
			expectCode(t, f.submitAsAdministrator(send), "")
		})
	}
}
