package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestGapStallsOnlyItsChannelAndHeals(t *testing.T) {
	f := newFixture(t)
	f.dropFirstAttempts(5)
	stalled, other := f.alpha.Send(100, newOrderedSend("a")), f.alpha.Send(1, newOrderedSend("b"))
	f.Run(2 * ir.Second)
	expectEqual(t, "the other channel's verdict", f.getVerdict(other[0]), ir.VerdictExecuted)
	expectEqual(t, "the awaited sequence", f.beta.GetDestinationStatus(stalled[99]).WaitsFor, 5)
	expectEqual(t, "the waiting count", f.beta.GetOverview(f.Now).StalledChannels[0].Waiting, 95)
	f.Finish(15 * ir.Second)
	f.expectVerdict(ir.VerdictExecuted, stalled...)
	f.Verify(f.Prove(stalled[99]))
}

// The gap's message has other send options than its successor, which is then the oldest of its group.
func TestGapDoesNotBlockRetriesOfOtherMessages(t *testing.T) {
	f, head := newFixture(t), newOrderedSend("c")
	head.Via = []ir.LedgerID{alpha, bypass, beta}
	f.GetLedger("bypass").IsDown = true
	f.alpha.Send(1, head)
	f.alpha.Send(2, newOrderedSend("c"))
	f.Run(30 * ir.Second)
	f.dropFirstAttempts(4)
	lost := f.alpha.Send(1, newSend(beta))[0]
	f.RunUntil(30*ir.Second, "the unordered message", func() bool { return f.getVerdict(lost) != 0 })
	f.GetLedger("bypass").IsDown = false
	expectEqual(t, "the execution count", f.Finish(2*ir.Minute).Executed, 4)
}

func TestExpiredHeadClosesChannel(t *testing.T) {
	f, head := newFixture(t), newOrderedSend("c")
	head.Timeout = 2 * ir.Second
	f.dropFirstAttempts(1)
	expired, later := f.alpha.Send(1, head), f.alpha.Send(10, newOrderedSend("c"))
	f.Settle(10 * ir.Second)
	f.expectVerdict(ir.VerdictExpired, expired...)
	f.expectVerdict(ir.VerdictChannelClosed, later...)
	f.Verify(f.Prove(later[9]))
	expectCode(t, f.alpha.Execute(newOrderedSend("c"))[0].Err, ir.CodeChannelClosed)
	f.alpha.Send(1, newOrderedSend("d"))
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 1)
}

func TestCancellationKeepsChannelPrefix(t *testing.T) {
	f := newFixture(t)
	f.dropFirstAttempts(2)
	ids := f.alpha.Send(6, newOrderedSend("c"))
	expectCode(t, f.alpha.Execute(&ir.Cancel{ID: ids[3]})[0].Err, "")
	f.Finish(ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids[:3]...)
	f.expectVerdict(ir.VerdictCancelled, ids[3])
	f.expectVerdict(ir.VerdictChannelClosed, ids[4:]...)
	f.Verify(f.Prove(ids[3]))
	expectCode(t, f.alpha.Execute(&ir.Cancel{ID: ids[0]})[0].Err, ir.CodeAlreadySettled)
}

func TestEarlyQuotaDelaysAndLosesNothing(t *testing.T) {
	f := newFixture(t)
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.EarlyBytes = 8 << 10 })
	f.dropFirstAttempts(1)
	f.alpha.Send(300, newOrderedSend("c"))
	expectEqual(t, "the execution count", f.Finish(20*ir.Second).Executed, 300)
	if f.countRefusals(beta, ir.CodeBacklogFull) == 0 {
		t.Fatal("the quota refused nothing")
	}
}

func TestDrainIsBoundedPerBlock(t *testing.T) {
	f, decidedCounts := newFixture(t), map[ir.Time]int{}
	f.beta.OnEvent = func(e *event.Event) {
		if e.Kind == event.Decided {
			decidedCounts[f.Now]++
		}
	}
	f.dropFirstAttempts(1)
	f.alpha.Send(3000, newOrderedSend("c"))
	expectEqual(t, "the execution count", f.Finish(20*ir.Second).Executed, 3000)
	for _, count := range decidedCounts {
		if count > 1024+512 { // the drain and one block of retries
			t.Fatalf("one block decided %d messages", count)
		}
	}
}

func TestDrainChecksRevocation(t *testing.T) {
	f := newFixture(t)
	f.dropFirstAttempts(1)
	f.alpha.Send(100, newOrderedSend("c"))
	f.Run(2 * ir.Second)
	f.RotateKeys(0, *f.Registry.GetProfile(f.GetLink("alpha", "hub").ID).KeySets["attestor"])
	expectEqual(t, "the execution count", f.Finish(30*ir.Second).Executed, 100)
	if f.countRefusals(beta, ir.CodeInactiveProfile) == 0 {
		t.Fatal("no waiting message was refused for its revoked evidence")
	}
}
