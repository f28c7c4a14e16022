package gateway_test

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestRepeatedRetriesMakeOneAttempt(t *testing.T) {
	f := newBudgetFixture(t, 1)
	f.limitBlocks(f.alpha, 1, 16)
	f.hub.IsDown = true
	id := f.sendHeavy(1, newSizedSend(hub, largePayloadSize/8))[0]
	_, refusal := f.executeHeavy(slices.Repeat([]ir.Operation{&ir.Retry{ID: id}}, ir.MaxOperations)...)
	expectCode(t, refusal, "")
	expectEqual(t, "the number of later attempts", f.alpha.GetOverview(f.Now).Totals.Retried, 1)
}

func TestAttemptsOfManyLargeMessagesAreCarriedOver(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, verdict := range map[string]ir.Verdict{
		"cancel": ir.VerdictCancelled, "expiry": ir.VerdictExpired, "resend": ir.VerdictExecuted,
	} {
		t.Run(name, func(t *testing.T) {
			f, send := newBudgetFixture(t, 1), newSizedSend(hub, largePayloadSize)
			f.limitBlocks(f.alpha, 8, 64)
			isLost := true
			f.GetLink("alpha", "hub").Filter = func(packet *ir.Packet) bool {
				return !isLost || packet.Attempt.Kind == ir.KindCancel
			}
			if send.Via = []ir.LedgerID{alpha, hub}; name == "expiry" {
				send.Timeout = 10 * ir.Second
			}
			ids := f.sendHeavy(128, send)
			if isLost = name != "resend"; name == "cancel" {
				cancels := buildOperations(len(ids), func(index int) *ir.Cancel { return &ir.Cancel{ID: ids[index]} })
				_, refusal := f.executeHeavy(cancels...)
				expectCode(t, refusal, "")
			}
			f.Finish(ir.Minute)
			f.expectVerdict(verdict, ids...)
		})
	}
}

func TestRetriesRespectTheOutboxLimitAndTheRateLimit(t *testing.T) {
	t.Parallel()
	const outboxBytes, rateLimit = 4 << 20, 20
	f := newBudgetFixture(t, 1)
	f.reviseLedger(alpha, func(ledger *registry.Ledger) {
		ledger.Limits.OutboxBytes, ledger.RateLimit = outboxBytes, rateLimit
	})
	f.hub.IsDown = true
	ids := f.sendHeavy(12, newSizedSend(hub, largePayloadSize))
	retries := buildOperations(2*rateLimit, func(index int) *ir.Retry { return &ir.Retry{ID: ids[index%len(ids)]} })
	_, refusal := f.executeHeavy(retries...)
	expectCode(t, refusal, ir.CodeRateLimited)
	f.Run(ir.Second)
	if size := f.alpha.GetOverview(f.Now).Outbound[0].Bytes; size < 13*largePayloadSize || size > outboxBytes {
		t.Fatalf("the outbox holds %d bytes, expected a retry and at most %d", size, outboxBytes)
	}
	f.alpha.Send(1, newSend(hub))
}

func TestCallsBeyondTheTransactionsWorkDoNotRun(t *testing.T) {
	for _, action := range []string{"set", "append", "send"} {
		t.Run(action, func(t *testing.T) {
			f := newBudgetFixture(t, 1)
			f.limitBlocks(f.alpha, 32, 256)
			ids, refusal := f.executeHeavy(newAmplifierCall(action, 256, largePayloadSize))
			expectCode(t, refusal, ir.CodeTooLarge)
			expectEqual(t, "the number of saved messages", len(ids)+int(f.alpha.GetOverview(f.Now).Totals.Saved), 0)
			calls := slices.Repeat([]ir.Operation{newAmplifierCall(action, 59, largePayloadSize)}, 4)
			response := f.submitHeavy(ir.ClientTransaction{Sequence: 1, Operations: calls})
			expectCode(t, response.Results[0].Err, "")
			expectCode(t, response.Results[1].Err, ir.CodeTooLarge)
		})
	}
}

func TestExpensiveHandlersAreCarriedOver(t *testing.T) {
	for _, handler := range []string{"message", "outcome"} {
		t.Run(handler, func(t *testing.T) {
			f := newBudgetFixture(t, 1)
			f.limitBlocks(f.alpha, 20, 96)
			f.limitBlocks(f.hub, 36, 160)
			ids := f.sendHeavy(100, newAmplifierSend(handler, "set", 4, largePayloadSize))
			f.Finish(ir.Minute)
			f.expectVerdict(ir.VerdictExecuted, ids...)
			totals := f.alpha.GetOverview(f.Now).Totals
			expectEqual(t, "the number of retries and callback errors", totals.Retried+totals.CallbackErrors, 0)
		})
	}
}

func TestDeferredAcknowledgementIsCheckedAgainAfterARevocation(t *testing.T) {
	t.Parallel()
	f := newBudgetFixture(t, 1)
	expectCode(t, f.alpha.Execute(newAmplifierCall("set", 1, 4<<20))[0].Err, "")
	ids := f.sendHeavy(100, newAmplifierSend("outcome", "scan", 1, 0))
	f.RunUntil(ir.Minute, "the first outcome", func() bool { return f.alpha.GetOverview(f.Now).Totals.Settled > 0 })
	f.RotateKeys(0, *f.Registry.GetProfile(f.GetLink("hub", "alpha").ID).KeySets["attestor"])
	f.Finish(ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids...)
	expectEqual(t, "the number of refused acknowledgements", f.countRefusals(alpha, ir.CodeInactiveProfile), 1)
}

func TestAcknowledgementsWithManyResultsAreCarriedOver(t *testing.T) {
	t.Parallel()
	f, settledCounts := newBudgetFixture(t, 1), map[ir.Time]int{}
	f.alpha.OnEvent = func(entry *event.Event) {
		if entry.Kind == event.Settled {
			settledCounts[f.Now]++
		}
	}
	sends := buildOperations(ir.MaxOperations, func(index int) *ir.Send {
		return newAmplifierSend("message", "return", 1, ir.MaxResultSize-index%2)
	})
	f.alpha.Post(sends...)
	f.alpha.Post(sends...)
	expectEqual(t, "the number of retries", f.Finish(ir.Minute).Retries, 0)
	for _, count := range settledCounts {
		if count >= ir.MaxOperations {
			t.Fatalf("one block acknowledged %d results of %d bytes, expected under 4 MiB", count, ir.MaxResultSize)
		}
	}
}

func TestOldUnsettledMessagesSpillOverManyBlocks(t *testing.T) {
	f, slow := newBudgetFixture(t, 1), newSizedSend(hub, largePayloadSize)
	queue := f.limitBlocks(f.alpha, 12, 96).Queue("unsettled/2/amplifier")
	f.GetLedger("bypass").IsDown, slow.Via = true, []ir.LedgerID{alpha, bypass, beta, hub}
	ids := f.sendHeavy(128, slow)
	f.sendHeavy(2000, newSizedSend(hub, 0))
	f.RunUntil(ir.Minute, "the queue is released", func() bool { return queue.Size() < largePayloadSize })
	for _, id := range ids {
		status, _ := f.alpha.GetSourceStatus(id)
		expectEqual(t, "the size of a spilled payload", status.PayloadSize, largePayloadSize)
	}
}

func TestOneUnsettledMessageDoesNotPinLargeSettledOnes(t *testing.T) {
	f, slow := newBudgetFixture(t, 1), newSizedSend(hub, 0)
	queue := f.limitBlocks(f.alpha, 12, 96).Queue("unsettled/2/amplifier")
	f.GetLedger("bypass").IsDown, slow.Via = true, []ir.LedgerID{alpha, bypass, beta, hub}
	f.sendHeavy(1, slow)
	f.sendHeavy(300, newSizedSend(hub, largePayloadSize))
	f.RunUntil(ir.Minute, "the queue is released", func() bool { return queue.Size() <= 65<<20 })
	f.GetLedger("bypass").IsDown = false
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 301)
}

func TestStoredRefusalsAreSmallerThanTheirTransaction(t *testing.T) {
	f, storedBytes := newBudgetFixture(t, 1), 0
	store := f.limitBlocks(f.alpha, 1, 16)
	transaction := ir.ClientTransaction{Sequence: 1}
	transaction.Operations = slices.Repeat([]ir.Operation{&ir.DetachArchive{}}, ir.MaxOperations)
	first, repeated := f.submitHeavy(transaction), f.submitHeavy(transaction)
	expectCode(t, first.Results[ir.MaxOperations-1].Err, ir.CodeUnauthorized)
	expectEqual(t, "a repeat has the same response", slices.Equal(first.Encode(), repeated.Encode()), true)
	store.Scan([]byte("q"), []byte("r"), func(_, value []byte) bool { storedBytes += len(value); return true })
	if storedBytes == 0 || storedBytes > len(transaction.Encode()) {
		t.Fatalf("the response takes %d bytes, expected at most %d", storedBytes, len(transaction.Encode()))
	}
}

func TestRevisionReroutesMoreGroupsThanOneBlockCan(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newBudgetFixture(t, 1)
	f.GetLink("alpha", "hub").IsCut = true
	ids := f.sendHeavy(100, newSizedSend(hub, largePayloadSize))
	// The cancellations use the budget of the block that installs the revision.
	f.alpha.Post(buildOperations(len(ids), func(index int) *ir.Cancel { return &ir.Cancel{ID: ids[index]} })...)
	results := f.alpha.Post(buildOperations(200, func(index int) *ir.Send { return newDistinctSend(beta, index) })...)
	f.reviseLink("alpha", "hub", func(link *registry.Link) { link.Removed = true })
	f.Finish(ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, results[199].Sent[0])
}

func TestDigestsOfMessagesFromBeforeTheUpgradeAreComputedOverManyBlocks(t *testing.T) {
	f, send := newBudgetFixture(t, 1), newSizedSend(hub, largePayloadSize)
	f.alpha.HasRulesV1, f.hub.IsDown, send.Via = true, true, []ir.LedgerID{alpha, hub}
	ids := f.sendHeavy(300, send)
	f.alpha.HasRulesV1, f.hub.IsDown = false, false
	f.alpha.OnBlock = func(_ statemachine.Block, result statemachine.Result) {
		if result.Work > 30<<20 {
			t.Errorf("a block did %d MiB of work, expected at most 30", result.Work>>20)
		}
	}
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, uint64(len(ids)))
	f.expectVerdict(ir.VerdictExecuted, ids...)
}

func TestAdvancesOfAStreamAreBounded(t *testing.T) {
	f := newBudgetFixture(t, 1)
	f.limitBlocks(f.alpha, 1, 16)
	results := f.alpha.Execute(buildOperations(ir.MaxOperations, func(index int) *ir.AdvanceStream {
		return &ir.AdvanceStream{Destination: hub, Application: "script", Next: uint64(2 + index)}
	})...)
	expectCode(t, results[1023].Err, "")
	expectCode(t, results[1024].Err, ir.CodeTooLarge)
	ids := f.alpha.Send(1, newSend(hub))
	f.Finish(ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}
