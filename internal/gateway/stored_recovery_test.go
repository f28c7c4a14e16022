package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// sendScriptOnChannels sends one message with commands on each of channelCount ordered channels.
func (f *fixture) sendScriptOnChannels(channelCount int, commands string) (ids []ir.MessageID) {
	var sends []ir.Operation
	for index := range channelCount {
		sends = append(sends, newScriptSend(fmt.Sprint("c", index), commands))
	}
	for _, result := range f.alpha.Execute(sends...) {
		expectCode(f.t, result.Err, "")
		ids = append(ids, result.Sent...)
	}
	return ids
}

func TestExecutedPredecessorIsConfirmedAfterALaterWatermark(t *testing.T) {
	for name, isDeferred := range map[string]bool{"overtaken successor": false, "deferred successor": true} {
		t.Run(name, func(t *testing.T) {
			f, successor := newFixture(t), newScriptSend("c", "await:room")
			acknowledgements, slowLink := f.GetLink("beta", "hub"), f.GetLink("bypass", "beta")
			acknowledgements.IsCut = true
			ids := f.alpha.Send(1, newOrderedSend("c"))
			for range gateway.RetainedDigests/4096 + 1 {
				f.alpha.Post(repeatSend(4096, newSend(beta))...)
			}
			if !isDeferred {
				successor.Payload, successor.Via, slowLink.IsCut = nil, []ir.LedgerID{alpha, bypass, beta}, true
			}
			f.alpha.WaitForResponses()
			ids = append(ids, f.alpha.Send(1, successor)...)
			acknowledgements.IsCut = false
			f.RunUntil(ir.Minute, "the watermark", func() bool { return f.alpha.GetOverview(f.Now).Streams[0].Unsettled == 1 })
			f.runLoad(6*ir.Second, 1, newSend(beta))

			f.alpha.IsDown, slowLink.IsCut = true, false // The first attempt must suffice.
			f.callScript(f.beta, "set:room")
			f.Run(3 * ir.Second)
			expectEqual(t, "the refusal count", f.countRefusals(beta, ir.CodeSequenceGap), 0)
			expectEqual(t, "the successor's verdict", f.getVerdict(ids[1]), ir.VerdictExecuted)

			f.alpha.IsDown = false
			f.runLoad(20*ir.Second, 1, newSend(beta))
			expectEqual(t, "whether beta retains the predecessor's digest", f.beta.RetainsDigest(ids[0]), false)
		})
	}
}

func TestStoredMessagesThatTheDestinationDeletesAreResentAtOnce(t *testing.T) {
	const channelCount = 200
	revokeKeys := func(f *fixture) {
		f.RotateKeys(0, *f.Registry.GetProfile(f.GetLink("alpha", "hub").ID).KeySets["attestor"])
	}
	for name, change := range map[string]func(*fixture){
		"revocation": revokeKeys,
		"revocation whose notices are lost": func(f *fixture) {
			link := f.GetLink("hub", "alpha")
			link.Filter = func(*ir.Packet) bool { return false }
			revokeKeys(f)
			f.Run(4 * ir.Second)
			link.Filter = nil
		},
		"end of a grace period": func(f *fixture) {
			f.RotateKeys(ir.Second, *f.Registry.GetProfile(f.GetLink("alpha", "hub").ID).KeySets["attestor"])
			f.Run(2 * ir.Second)
		},
		"policy": func(f *fixture) {
			policy := ir.Policy{ExcludedLedgers: []ir.LedgerID{hub}}
			f.Revise(registry.Records{Applications: []registry.Application{{Name: "script", Policy: policy}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			blocked := f.alpha.Send(1, newScriptSend("", "await:never")) // It is the sample of every round.
			ids := f.sendScriptOnChannels(channelCount, "await:room")
			ids = append(ids, f.sendScriptOnChannels(channelCount, "")...)
			f.Run(2 * ir.Minute)
			change(f)
			ids = append(ids, f.sendScriptOnChannels(channelCount, "")...)
			f.callScript(f.beta, "set:room")
			f.Run(20 * ir.Second)
			f.expectVerdict(ir.VerdictExecuted, ids...)
			expectEqual(t, "the verdict of the blocked message", f.getVerdict(blocked[0]), 0)
		})
	}
}

func TestStoredMessagesSettleSoonAfterTheirAcknowledgementIsLost(t *testing.T) {
	f := newReportingFixture(t)
	f.alpha.Send(1, newScriptSend("", "await:never"))
	ids := f.sendScriptOnChannels(50, "await:room")
	f.Run(2 * ir.Minute)
	f.hub.IsDown = true
	f.callScript(f.beta, "set:room")
	f.Run(25 * ir.Second)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}

func TestStorageQueriesResendNothingThatStillWaits(t *testing.T) {
	f := newFixture(t)
	f.sendScriptOnChannels(100, "await:room")
	f.sendScriptOnChannels(100, "")
	f.Run(3 * ir.Minute)
	expectAtMost(t, "the retry count", f.alpha.GetOverview(f.Now).Totals.Retried, 12)
}

func TestDroppedMessagesFollowSoonAfterAnotherSourceFreesTheQuota(t *testing.T) {
	for delay := range ir.Duration(4) {
		t.Run(fmt.Sprint(10*delay, " s into the backoff"), func(t *testing.T) {
			f, send := newFixture(t), newScriptSend("", "await:room")
			f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.DeferredBytes = 16 << 10 })
			f.GetLedger("gamma").Send(100, send)
			f.Run(2 * ir.Second)
			ids := f.alpha.Send(20, send)
			f.Run(3*ir.Minute + 10*delay*ir.Second)
			f.callScript(f.beta, "set:room")
			f.Run(18 * ir.Second)
			f.expectVerdict(ir.VerdictExecuted, ids...)
		})
	}
}

func TestChannelOnTwoPathsRecoversAtAFullQuota(t *testing.T) {
	f, pinned, unpinned := newFixture(t), newOrderedSend("c"), newOrderedSend("c")
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.EarlyBytes = 2 << 10 })
	pinned.Via, unpinned.Timeout = []ir.LedgerID{alpha, bypass, beta}, 10*ir.Minute
	var ids []ir.MessageID
	for _, result := range f.alpha.Execute(slices.Repeat([]ir.Operation{pinned, unpinned, unpinned, unpinned}, 30)...) {
		ids = append(ids, result.Sent...)
	}
	f.Run(20 * ir.Second)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}
