package gateway_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// newScriptSend returns a send to beta, which is ordered if it has a channel.
func newScriptSend(channel, commands string) *ir.Send {
	send := newOrderedSend(channel)
	send.Ordered, send.Payload = channel != "", []byte(commands)
	return send
}

func (f *fixture) callScript(ledger *gatewaytest.Ledger, commands string) {
	f.t.Helper()
	expectCode(f.t, ledger.Execute(&ir.Call{Application: "script", Input: []byte(commands)})[0].Err, "")
}

func (f *fixture) getScriptState(ledger *gatewaytest.Ledger) inspect.Application {
	return ledger.GetOverview(f.Now).Applications[1]
}

func TestDeferredMessageHasNoEffectUntilItExecutes(t *testing.T) {
	f := newFixture(t)
	ids := f.alpha.Send(1, newScriptSend("c", "set:written send:alpha:reply await:room"))
	ids = append(ids, f.alpha.Send(2, newScriptSend("c", "set:later"))...)
	other := f.alpha.Send(1, newOrderedSend("other"))
	f.Run(ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, other...)
	f.expectKeys(beta, "", "")
	overview := f.beta.GetOverview(f.Now)
	expectEqual(t, "the saved count", overview.Totals.Saved, 0)
	expectEqual(t, "the executed count", overview.Totals.Executed, 1)
	expectEqual(t, "the channel's blocker", overview.StalledChannels[0].BlockerSequence, 1)
	expectEqual(t, "the stream", overview.DeferredStreams[0],
		inspect.DeferredStream{Stream: ids[0].Stream, Count: 1, FirstSequence: 1})
	expectEqual(t, "the message's reason", f.beta.GetDestinationStatus(ids[0]).DeferralReason, "key room is not set")
	expectEqual(t, "the application's reason", f.getScriptState(f.beta).DeferralReason, "key room is not set")
	expectEqual(t, "the last message's blocker", f.beta.GetDestinationStatus(ids[2]).BlockerSequence, 1)

	f.alpha.IsDown = true
	f.callScript(f.beta, "set:room")
	f.RunUntil(2*ir.Second, "the stored messages", func() bool { return f.getVerdict(ids[2]) != 0 })
	f.alpha.IsDown = false
	expectEqual(t, "the execution count", f.Finish(2*ir.Minute).Executed, 5)
	f.expectVerdict(ir.VerdictExecuted, ids...)
	f.Verify(f.Prove(ids[0]))
	expectEqual(t, "the deferred bytes", f.getScriptState(f.beta).DeferredBytes, 0)
}

func TestDeferredMessageIsCheckedAgain(t *testing.T) {
	for expected, change := range map[ir.Verdict]func(*fixture, ir.MessageID){
		ir.VerdictExpired: func(f *fixture, _ ir.MessageID) {
			f.alpha.IsDown = true // no expire attempt arrives
			f.Run(ir.Minute)
		},
		ir.VerdictCancelled: func(f *fixture, id ir.MessageID) {
			f.alpha.Execute(&ir.Cancel{ID: id})
			f.Run(3 * ir.Second)
		},
		ir.VerdictPolicyRefused: func(f *fixture, _ ir.MessageID) {
			record := registry.Application{Name: "script", AllowedSenders: []string{"user"}}
			f.Revise(registry.Records{Applications: []registry.Application{record}})
		},
	} {
		t.Run(expected.String(), func(t *testing.T) {
			f, head := newFixture(t), newScriptSend("c", "await:room")
			head.Timeout = ir.Minute
			id, later := f.alpha.Send(1, head)[0], f.alpha.Send(2, newOrderedSend("c"))
			f.Run(2 * ir.Second)
			expectEqual(t, "the deferred count", f.getScriptState(f.beta).DeferredCount, 1)
			change(f, id)
			f.callScript(f.beta, "set:room")
			f.Run(ir.Second)
			expectEqual(t, "the verdict", f.getVerdict(id), expected)
			f.alpha.IsDown = false
			f.Finish(2 * ir.Minute)
			f.expectVerdict(ir.VerdictChannelClosed, later...)
		})
	}
}

func TestDeferredMessageDoesNotExecuteOnRevokedEvidence(t *testing.T) {
	f := newFixture(t)
	id := f.alpha.Send(1, newScriptSend("", "await:room"))[0]
	f.Run(2 * ir.Second)
	f.RotateKeys(0, *f.Registry.GetProfile(f.GetLink("alpha", "hub").ID).KeySets["attestor"])
	f.alpha.IsDown = true
	f.callScript(f.beta, "set:room")
	f.Run(ir.Minute)
	expectEqual(t, "the verdict", f.getVerdict(id), 0)
	expectEqual(t, "the refusal count", f.countRefusals(beta, ir.CodeInactiveProfile), 1)
	f.alpha.IsDown = false
	f.Finish(2 * ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, id)
}

func TestDeferralQuotaDelaysAndLosesNothing(t *testing.T) {
	const limit = 16 << 10
	f := newFixture(t)
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.DeferredBytes = limit })
	ids := f.alpha.Send(300, newScriptSend("", "await:room"))
	expectCode(t, f.executeAsUser(newScriptSend("", "await:room")), "")
	f.Run(ir.Minute)
	if state := f.getScriptState(f.beta); state.DeferredBytes > limit ||
		f.countRefusals(beta, ir.CodeBacklogFull) == 0 {
		t.Fatalf("the quota of %d bytes left %+v", limit, state)
	}
	if f.beta.GetDestinationStatus(ir.MessageID{Stream: ids[0].Stream, Sequence: 301}).DeferralReason == "" {
		t.Fatal("one client has used the whole quota")
	}
	expectEqual(t, "the source's flag of a dropped message", f.getSourceStatus(ids[299]).IsDeferred, true)
	f.callScript(f.beta, "set:room")
	expectEqual(t, "the execution count", f.Finish(2*ir.Minute).Executed, 301)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}

func TestDeferredMessageDoesNotWaitForOtherDeferredOnes(t *testing.T) {
	f := newFixture(t)
	f.alpha.Send(100, newScriptSend("", "await:never"))
	id := f.alpha.Send(1, newScriptSend("", "await:room"))[0]
	f.Run(ir.Minute)
	f.alpha.IsDown = true
	f.callScript(f.beta, "set:room")
	f.RunUntil(5*ir.Second, "the execution", func() bool { return f.getVerdict(id) == ir.VerdictExecuted })
}

func TestTransientRefusalOfASendDefersMessagesAndCallbacks(t *testing.T) {
	for name, test := range map[string]struct {
		ledger   ir.LedgerID
		commands string
	}{"OnMessage": {beta, "send:gamma:"}, "OnOutcome": {alpha, "callback/send:gamma:"}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			ledger := f.Ledgers[test.ledger-1]
			commands := test.commands + strings.Repeat("x", 100)
			f.hub.IsDown = true
			ids := f.alpha.Send(3, newScriptSend("", commands))
			f.reviseLedger(test.ledger, func(ledger *registry.Ledger) { ledger.Limits.BacklogBytes = 100 })
			f.hub.IsDown = false
			f.Run(30 * ir.Second)
			state := f.getScriptState(ledger)
			if state.DeferredCount+state.DeferredCallbackCount == 0 ||
				!strings.Contains(state.DeferralReason, "backlog_full") {
				t.Fatalf("the state is %+v, expected a deferral for the full backlog", state)
			}
			f.reviseLedger(test.ledger, func(ledger *registry.Ledger) { ledger.Limits.BacklogBytes = 0 })
			f.Run(20 * ir.Second)
			expectEqual(t, "the execution count", f.Finish(5*ir.Minute).Executed, 6)
			f.expectVerdict(ir.VerdictExecuted, ids...)
			f.expectKeys(alpha, "outcome/beta",
				"outcome/beta/1=executed:;outcome/beta/2=executed:;outcome/beta/3=executed:;")
		})
	}
}

func TestDeferredCallbacksAreBounded(t *testing.T) {
	f := newFixture(t)
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.Limits.DeferredBytes = 1 << 10 })
	f.alpha.Send(40, newScriptSend("", "callback/send:gamma:"+strings.Repeat("x", 40)+" await:room"))
	f.callScript(f.beta, "set:room")
	f.Settle(ir.Minute)
	expectEqual(t, "the deferred callbacks", f.getScriptState(f.alpha).DeferredCallbackCount, 40)
	results := f.alpha.Execute(newSend(beta), &ir.Send{Destination: beta, Application: "inbox"})
	expectCode(t, results[0].Err, ir.CodeBacklogFull)
	expectCode(t, results[1].Err, "")
	f.callScript(f.alpha, "set:room")
	f.Run(ir.Second)
	ids := slices.Concat(results[1].Sent, f.alpha.Send(1, newSend(beta)))
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 82)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}

func TestDeferredMessageCausesNoFailoverAndHoldsUpNoRetry(t *testing.T) {
	f := newFixture(t)
	f.alpha.Send(1, newScriptSend("c", "await:room"))
	f.alpha.Send(500, newOrderedSend("c"))
	f.Run(5 * ir.Minute)
	expectEqual(t, "the attempts over bypass", f.getBypassedCount(), 0)
	if count := f.alpha.GetOverview(f.Now).Totals.Retried; count > 100 {
		t.Fatalf("the source made %d further attempts of messages that wait at the destination", count)
	}
	f.dropFirstAttempts(502)
	lost := f.alpha.Send(1, newSend(beta))[0]
	f.RunUntil(15*ir.Second, "the lost message", func() bool { return f.getVerdict(lost) != 0 })
	f.callScript(f.beta, "set:room")
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 502)
}

func TestDeferredCallbacksDoNotDelayThoseOfOtherClients(t *testing.T) {
	f := newFixture(t)
	f.alpha.Send(4000, newScriptSend("", "callback/await:never"))
	f.Settle(ir.Minute)
	expectCode(t, f.executeAsUser(newScriptSend("", "callback/await:room")), "")
	f.Settle(ir.Minute)
	f.callScript(f.alpha, "set:room")
	f.RunUntil(2*ir.Second, "the callback", func() bool {
		return f.getScriptState(f.alpha).DeferredCallbackCount == 4000
	})
	f.callScript(f.alpha, "set:never")
	f.Run(5 * ir.Second)
	expectEqual(t, "the count of deferred callbacks", f.getScriptState(f.alpha).DeferredCallbackCount, 0)
}

func TestLostCancellationOfAStoredMessageIsRepeated(t *testing.T) {
	f := newFixture(t)
	f.alpha.Send(1, newScriptSend("c", "await:room"))
	id, isLost := f.alpha.Send(1, newOrderedSend("c"))[0], false
	f.GetLink("hub", "beta").Filter = func(packet *ir.Packet) bool {
		isDropped := !isLost && packet.Attempt.Kind == ir.KindCancel
		isLost = isLost || isDropped
		return !isDropped
	}
	f.alpha.Execute(&ir.Cancel{ID: id})
	f.Run(20 * ir.Second)
	expectEqual(t, "whether the first cancel attempt was lost", isLost, true)
	f.expectVerdict(ir.VerdictCancelled, id)
}

func TestLostAcknowledgementOfStoredMessagesIsRepeated(t *testing.T) {
	f := newFixture(t)
	ids := f.alpha.Send(200, newScriptSend("c", "await:room"))
	f.Run(5 * ir.Second)
	link := f.GetLink("hub", "alpha")
	link.Filter = func(*ir.Packet) bool { return false }
	f.callScript(f.beta, "set:room")
	f.Run(3 * ir.Second)
	link.Filter = nil
	f.Settle(20 * ir.Second)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}
