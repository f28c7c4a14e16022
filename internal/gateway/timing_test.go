package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestBatchTimingHasFloorTimeByRemainingHops(t *testing.T) {
	t.Parallel()
	const alphaFinality, hubFinality ir.Duration = 300, 200
	for destination, remainingHopCount := range map[ir.LedgerID]int{beta: 0, gamma: 1, rollup: 2} {
		f := newSeededFixture(t, 1)
		link := f.GetLink("hub", "beta")
		link.IsCut = true
		f.alpha.Send(1, &ir.Send{Destination: destination, Application: inbox.Name})
		savedAt := f.ReadDelivery(f.GetLink("alpha", "hub").ID, 1).Checkpoint.Time
		f.Run(ir.Second)

		expected := statemachine.Timing{HasNoOutput: remainingHopCount == 0, MayBeOvertaken: true, MessageCount: 1, OrderKey: uint64(link.ID)}
		expected.FloorTimes[remainingHopCount] = savedAt.Add(alphaFinality + hubFinality)
		admission := f.GetLedger("beta").Admit(f.ReadDelivery(link.ID, 1).Encode(), savedAt.Add(2*ir.Second))
		expectCode(t, admission.Err, "")
		expectEqual(t, "the timing", admission.Timing, expected)
	}
}

func TestTransactionsThatCanStopADeliveryAreOrderingBarriers(t *testing.T) {
	f := newFixture(t)
	future := ir.Checkpoint{Ledger: alpha, Height: 1 << 30, Time: 1}
	certified := &ir.CheckpointTransaction{Checkpoint: future, Certificate: f.certify(alpha, future)}
	paused := *f.Registry.GetLedger(alpha)
	paused.Paused = true
	for name, transaction := range map[string]ir.Transaction{
		"rollback evidence": certified,
		"revision":          f.SignRevision(registry.Records{Ledgers: []registry.Ledger{paused}}),
	} {
		admission := f.alpha.Admit(transaction.Encode(), f.Now)
		expectCode(t, admission.Err, "")
		expectEqual(t, "the timing of the "+name, admission.Timing, statemachine.Timing{})
	}
	expected := statemachine.Timing{HasNoOutput: true, MayBeOvertaken: true, IsDeferrable: true}
	expectEqual(t, "the timing at a witness", f.hub.Admit(certified.Encode(), f.Now).Timing, expected)
}

func TestInterimBlockExecutesMessagesAndLeavesTheirAcknowledgements(t *testing.T) {
	f := newFixture(t)
	f.Run(ir.Second)
	f.hub.HasInterimBlocks = true
	const messageCount = 80 // 4 s
	// Every block of the hub has a last hop, so all are interim, also those at which an acknowledgement is due.
	f.hub.OnBlock = func(block statemachine.Block, _ statemachine.Result) {
		expectEqual(t, "IsInterim", block.IsInterim, true)
	}
	for range messageCount {
		f.alpha.Post(newSend(hub))
		f.Step()
	}
	if count := f.hub.GetOverview(f.Now).Totals.Executed; count < messageCount/2 {
		t.Errorf("%d messages have executed, expected at least %d", count, messageCount/2)
	}
	expectEqual(t, "the settled count", f.alpha.GetOverview(f.Now).Totals.Settled, 0)
	f.hub.OnBlock = nil
	f.Settle(ir.Minute)
}
