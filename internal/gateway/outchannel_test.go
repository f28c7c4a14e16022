package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

func newChannelDeletion(channel string) *ir.DeleteChannel {
	return &ir.DeleteChannel{Destination: beta, Application: "script", Sender: "admin", Channel: channel}
}

func TestSettledChannelsLeaveNoState(t *testing.T) {
	const limit, roundCount = 500, 20
	gateway.SetMaxOwnedChannels(t, limit)
	f := newSeededFixture(t, 1)
	f.dropFirstAttempts(1, 2500)
	for round := range roundCount {
		var sends []ir.Operation
		for index := range limit {
			name := fmt.Sprint("channel-", round, "-", index)
			sends = append(sends, &ir.Send{Destination: beta, Application: "inbox", Channel: name, Ordered: true})
		}
		f.alpha.Execute(slices.Repeat(sends, 2)...)
		expectEqual(t, "the keys of open channels", f.alpha.CountKeys("channel-"), limit)
		f.Settle(ir.Minute)
		expectEqual(t, "the keys of settled channels", f.alpha.CountKeys("channel-")+f.beta.CountKeys("channel-"), 0)
	}
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 2*limit*roundCount)
}

func TestChannelKeepsOrderAfterBeingIdle(t *testing.T) {
	f := newFixture(t)
	first := f.alpha.Send(1, newOrderedSend("c"))
	f.Settle(ir.Minute)
	f.dropFirstAttempts(2)
	ids := f.alpha.Send(3, newOrderedSend("c"))
	f.Run(2 * ir.Second)
	expectEqual(t, "the executed count", f.beta.GetOverview(f.Now).Totals.Executed, 1)
	expectEqual(t, "the blocker", f.beta.GetDestinationStatus(ids[2]).BlockerSequence, ids[0].Sequence)
	f.Finish(ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, append(first, ids...)...)
}

func TestClosedChannelsCountAgainstTheirOwnerUntilDeleted(t *testing.T) {
	gateway.SetMaxOwnedChannels(t, 1)
	f, head := newSeededFixture(t, 1), newOrderedSend("c")
	head.Timeout = 2 * ir.Second
	f.dropFirstAttempts(1)
	failed := f.alpha.Send(1, head)[0]
	expectCode(t, f.alpha.Execute(newChannelDeletion("c"))[0].Err, ir.CodeInvalidArgument)
	f.Settle(ir.Minute)
	expectEqual(t, "the closed channel", f.alpha.GetOverview(f.Now).ClosedChannels[0],
		inspect.ClosedChannel{Stream: failed.Stream, Sender: "admin", Channel: "c", FailedSequence: 1})
	results := f.alpha.Execute(newOrderedSend("c"), newOrderedSend("d"))
	expectCode(t, results[0].Err, ir.CodeChannelClosed)
	expectEqual(t, "the ID in the refusal", strings.Contains(results[0].Err.Detail, "alpha/beta/script/1"), true)
	expectCode(t, results[1].Err, ir.CodeBacklogFull)

	expectCode(t, f.executeAsUser(newOrderedSend("c")), "")
	f.callScript(f.alpha, "send:beta: send:beta:")
	expectCode(t, f.executeAsUser(newChannelDeletion("c")), ir.CodeUnauthorized)

	expectCode(t, f.alpha.Execute(newChannelDeletion("c"))[0].Err, "")
	f.alpha.Send(2, newOrderedSend("c"))
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 5)
	expectEqual(t, "the closed channels", len(f.alpha.GetOverview(f.Now).ClosedChannels), 0)
}

func TestChannelWithAnUndecidedMessageCannotBeDeleted(t *testing.T) {
	f := newFixture(t)
	ids := f.alpha.Send(2, newScriptSend("c", "await:room"))
	f.alpha.Execute(&ir.Cancel{ID: ids[1]})
	f.RunUntil(ir.Minute, "the closure", func() bool { return len(f.alpha.GetOverview(f.Now).ClosedChannels) > 0 })
	expectCode(t, f.alpha.Execute(newChannelDeletion("c"))[0].Err, ir.CodeInvalidArgument)
	f.callScript(f.beta, "set:room")
	f.Settle(ir.Minute)
	expectCode(t, f.alpha.Execute(newChannelDeletion("c"))[0].Err, "")
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 1)
}

func TestForgedPredecessorDoesNotReleaseItsSuccessor(t *testing.T) {
	for name, isPruned := range map[string]bool{"digest retained": false, "digest released": true} {
		t.Run(name, func(t *testing.T) {
			f, send := newFixture(t), newHubSend("set:executed")
			send.Channel, send.Ordered = "c", true
			const forgedCount = 600
			// The first call puts its high sequence into a run of its own, so that the other run is released.
			f.pruneHubDigests(forgedCount)
			if f.forgeHubMessages(1, forgedCount, 0); isPruned {
				f.pruneHubDigests(forgedCount)
			}
			advance := &ir.AdvanceStream{Destination: hub, Application: "script", Next: forgedCount}
			expectCode(t, f.alpha.Execute(advance)[0].Err, "")
			f.RotateKeys(0, f.Registry.Records().KeySets...)
			f.Run(ir.Minute)
			ids, expected := f.alpha.Send(2, send), ir.VerdictChannelClosed
			if isPruned {
				f.waitForUnknownOutcome(ids[0])
				f.alpha.Execute(&ir.Resolve{ID: ids[0], Outcome: ir.Outcome{Verdict: ir.VerdictExpired}})
				expected = ir.VerdictCancelled
			}
			f.Settle(5 * ir.Minute)
			expectEqual(t, "the successor's verdict", f.getVerdict(ids[1]), expected)
			f.expectKeys(hub, "executed", "")
		})
	}
}

func TestChannelsOfRulesVersion1CarryOver(t *testing.T) {
	f, brief := newFixture(t), newOrderedSend("closed")
	setRulesV1 := func(hasRulesV1 bool) {
		for _, ledger := range f.Ledgers {
			ledger.HasRulesV1 = hasRulesV1
		}
	}
	setRulesV1(true)
	brief.Timeout = 2 * ir.Second
	f.dropFirstAttempts(1)
	f.alpha.Send(1, brief)
	ids := f.alpha.Send(2, newOrderedSend("idle"))
	f.Settle(ir.Minute)
	stalled := newScriptSend("stalled", "await:room")
	stalled.Via = []ir.LedgerID{alpha, hub, beta}
	f.dropFirstAttempts(4)
	ids = slices.Concat(ids, f.alpha.Send(3, stalled), f.alpha.Send(1, newOrderedSend("unsettled")))
	f.RunUntil(ir.Minute, "the last execution", func() bool { return f.getVerdict(ids[5]) != 0 })
	expectEqual(t, "the waiting count", f.beta.GetOverview(f.Now).StalledChannels[0].Waiting, 2)

	setRulesV1(false)
	for _, name := range []string{"unsettled", "stalled", "idle"} {
		ids = append(ids, f.alpha.Send(2, newOrderedSend(name))...)
	}
	expectCode(t, f.alpha.Execute(newOrderedSend("closed"))[0].Err, ir.CodeChannelClosed)
	f.Run(30 * ir.Second)
	expectEqual(t, "the executions outside the stalled channel", f.beta.GetOverview(f.Now).Totals.Executed, 7)
	f.callScript(f.beta, "set:room")
	f.Settle(ir.Minute)
	expectCode(t, f.alpha.Execute(newChannelDeletion("closed"))[0].Err, "")
	ids = append(ids, f.alpha.Send(2, newOrderedSend("closed"))...)
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, uint64(len(ids)))
}

func TestStatusNamesTheMessageThatClosedTheChannel(t *testing.T) {
	f, send := newFixture(t), newOrderedSend("c")
	send.Via = []ir.LedgerID{alpha, hub, beta}
	f.hub.IsDown = true
	first, failed := f.alpha.Send(1, send)[0], f.alpha.Send(1, newOrderedSend("c"))[0]
	later := f.alpha.Send(2, send)
	f.alpha.Execute(&ir.Cancel{ID: failed}, &ir.Retry{ID: failed, Via: []ir.LedgerID{alpha, bypass, beta}})
	f.Run(ir.Minute)
	expectEqual(t, "ChannelClosedBy before the failure", f.getSourceStatus(first).ChannelClosedBy, 0)
	for _, id := range later {
		expectEqual(t, "ChannelClosedBy", f.getSourceStatus(id).ChannelClosedBy, failed.Sequence)
		expectEqual(t, "Cancelling", f.getSourceStatus(id).Cancelling, false)
	}
}
