package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestTimeoutBelowTheRoundTripLeavesADeadHubAndReturns(t *testing.T) {
	f, send := newFixture(t), newSend(beta)
	f.hub.IsDown, send.Timeout = true, 4*ir.Second
	f.runLoad(10*ir.Second, 1, send)
	id := f.alpha.Send(1, send)[0]
	f.Run(10 * ir.Second)
	f.expectVerdict(ir.VerdictExecuted, id)

	f.hub.IsDown = false
	f.runLoad(20*ir.Second, 1, send)
	bypassed := f.getBypassedCount()
	f.runLoad(3*ir.Second, 1, send)
	f.Finish(ir.Minute)
	expectEqual(t, "the bypass's forwards after the hub's return", f.getBypassedCount(), bypassed)
}

func TestWholeBacklogTakesTheSlowPathBeforeItsDeadline(t *testing.T) {
	forEachOrdering(t, func(f *fixture, send *ir.Send) {
		f.addSlowLink()
		f.hub.IsDown, f.GetLedger("bypass").IsDown, send.Timeout = true, true, 6*ir.Minute
		ids := f.alpha.Send(300, send)
		f.Finish(20 * ir.Minute)
		f.expectVerdict(ir.VerdictExecuted, ids...)
	})
}

func TestSlowPathIsTakenBeforeTheEarliestDeadlineOfAGroup(t *testing.T) {
	f, later, earlier := newFixture(t), newSend(beta), newSend(beta)
	f.addSlowLink()
	f.hub.IsDown, f.GetLedger("bypass").IsDown = true, true
	later.Timeout, earlier.Timeout = 260*ir.Second, 140*ir.Second
	ids := append(f.alpha.Send(1, later), f.alpha.Send(1, earlier)...)
	f.Finish(20 * ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}

func (f *fixture) pauseLinksOfAlpha(isPaused bool) {
	for _, neighbour := range []string{"hub", "bypass"} {
		f.reviseLink("alpha", neighbour, func(link *registry.Link) { link.Paused = isPaused })
	}
}

func TestMessageOnASlowPathDoesNotDelayTheFailoverOfLaterOnes(t *testing.T) {
	f := newFixture(t)
	f.addSlowLink()
	f.pauseLinksOfAlpha(true)
	f.alpha.Send(1, newSend(beta))
	f.pauseLinksOfAlpha(false)
	f.hub.IsDown = true
	id := f.alpha.Send(1, newSend(beta))[0]
	f.Run(30 * ir.Second)
	f.expectVerdict(ir.VerdictExecuted, id)
}

func TestMessagesOfARemovedLinkAreResentAtOnce(t *testing.T) {
	f, send := newFixture(t), newSend(beta)
	f.addSlowLink()
	f.pauseLinksOfAlpha(true)
	send.Timeout = 200 * ir.Second
	ids := f.alpha.Send(10, send)
	removed := *f.Registry.GetProfile(100).Link
	added := removed
	removed.Removed, added.ID = true, 102
	f.Revise(registry.Records{Links: []registry.Link{added}})
	f.Revise(registry.Records{Links: []registry.Link{removed}})
	f.Settle(10 * ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}

// While a channel has early messages, each new one is early too.
func TestBlockDecidesMoreEarlyMessagesThanItStores(t *testing.T) {
	const arrivalsPerBlock = 4000 // 25,000 per second at the longest default block interval
	f, send := newFixture(t), newOrderedSend("c")
	send.Via = []ir.LedgerID{alpha, hub, beta}
	f.dropFirstAttempts(1)
	f.alpha.Send(arrivalsPerBlock, send)
	f.Run(ir.Second)
	link := f.GetLink("hub", "beta")
	link.IsCut = true
	f.RunUntil(ir.Minute, "the probe", func() bool { return f.alpha.GetOverview(f.Now).Totals.Retried > 0 })
	f.alpha.Send(arrivalsPerBlock, send)
	f.Run(ir.Second)

	link.IsCut = false // One block gets the missing message and the arrivals.
	getExecutedCount := func() uint64 { return f.beta.GetOverview(f.Now).Totals.Executed }
	f.RunUntil(ir.Minute, "an execution", func() bool { return getExecutedCount() > 0 })
	if count := getExecutedCount(); count <= arrivalsPerBlock {
		t.Fatalf("the block executed %d messages, expected more than the %d that arrived", count, arrivalsPerBlock)
	}
}

func TestSlowDetourEndsWhenAnyFastPathReturns(t *testing.T) {
	forEachOrdering(t, func(f *fixture, send *ir.Send) {
		f.addSlowLink()
		f.hub.IsDown, f.GetLedger("bypass").IsDown = true, true
		f.alpha.Send(1, send)
		f.RunUntil(5*ir.Minute, "the slow path", func() bool { return f.alpha.ReadBatch(100, 1) != nil })
		f.GetLedger("bypass").IsDown = false
		f.runLoad(20*ir.Second, 1, send)
		id := f.alpha.Send(1, send)[0]
		f.Run(10 * ir.Second)
		f.expectVerdict(ir.VerdictExecuted, id)

		f.hub.IsDown = false
		f.runLoad(30*ir.Second, 1, send)
		bypassed := f.getBypassedCount()
		f.runLoad(5*ir.Second, 1, send)
		expectEqual(f.t, "the bypass's forwards after the hub's return", f.getBypassedCount(), bypassed)
	})
}

func TestLongBlockIntervalCausesNoRetry(t *testing.T) {
	const interval = 8 * ir.Second
	f := newFixture(t)
	f.reviseLedger(hub, func(ledger *registry.Ledger) { ledger.BlockInterval = interval })
	// The fixture closes a block at each tick, so the links into the hub stand in for the wait for its next block.
	f.GetLink("alpha", "hub").Delay, f.GetLink("beta", "hub").Delay = interval, interval
	f.alpha.Send(1, newSend(beta))
	f.Finish(ir.Minute)
	expectEqual(t, "the retry count", f.alpha.GetOverview(f.Now).Totals.Retried, 0)
}

func TestShortTimeoutsDoNotFailOverToAPathThatIsTooSlowForThem(t *testing.T) {
	f, long, short := newFixture(t), newSend(beta), newSend(beta)
	shortcut := *f.Registry.GetProfile(f.GetLink("hub", "beta").ID).Link
	shortcut.ID, shortcut.Between = 102, [2]ir.LedgerID{hub, gamma}
	f.Revise(registry.Records{Links: []registry.Link{shortcut}})
	f.reviseLink("alpha", "bypass", func(link *registry.Link) { link.Paused = true })
	f.GetLink("hub", "beta").IsCut, long.Timeout, short.Timeout = true, 131*ir.Second, 70*ir.Second
	slow := *f.Registry.GetProfile(f.GetLink("gamma", "rollup").ID).Link
	slow.ID, slow.Between, slow.ChallengeWindow = 104, [2]ir.LedgerID{alpha, beta}, 100*ir.Second
	f.Revise(registry.Records{Links: []registry.Link{slow}})
	ids := append(f.alpha.Send(1, long), f.alpha.Send(50, short)...)
	f.Settle(10 * ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}

func TestExpiryDoesNotMoveAGroupToADeadPath(t *testing.T) {
	forRules3AndReports(t, func(_ *testing.T, f *fixture) {
		send := newSend(beta)
		f.GetLedger("bypass").IsDown, send.Timeout = true, 3*ir.Second
		f.GetLink("hub", "beta").IsCut = true
		f.runLoad(5*ir.Second, 1, send)
		f.GetLink("hub", "beta").IsCut = false
		var ids []ir.MessageID
		for range 20 {
			ids = append(ids, f.alpha.Send(1, send)...)
		}
		f.Settle(ir.Minute)
		f.expectVerdict(ir.VerdictExecuted, ids...)
	})
}

func TestMessagesOfAReplacedLinkAreResentAtItsRemoval(t *testing.T) {
	f, send := newFixture(t), newSend(beta)
	f.addSlowLink()
	f.pauseLinksOfAlpha(true)
	send.Timeout = 200 * ir.Second
	ids := f.alpha.Send(10, send)
	removed := *f.Registry.GetProfile(100).Link
	added := removed
	removed.Removed, added.ID, added.ChallengeWindow = true, 102, ir.Minute
	f.Revise(registry.Records{Links: []registry.Link{added}})
	f.Revise(registry.Records{Links: []registry.Link{removed}})
	f.Settle(10 * ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}

func TestLargeBacklogTakesTheSlowPathEarlyEnoughForItsResend(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	f, send := newFixture(t), newSend(beta)
	f.addSlowLink()
	f.hub.IsDown, f.GetLedger("bypass").IsDown, send.Timeout = true, true, 5*ir.Minute
	send.Payload = make([]byte, 64<<10)
	var ids []ir.MessageID
	for range 50 {
		ids = append(ids, f.alpha.Send(15, send)...)
	}
	f.Settle(20 * ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}

func TestResendOverADeadPathEndsInAFailover(t *testing.T) {
	f := newFixture(t)
	f.addSlowLink()
	f.pauseLinksOfAlpha(true)
	for range 4 {
		f.alpha.Send(4000, newSend(beta))
	}
	f.hub.IsDown = true
	f.pauseLinksOfAlpha(false)
	f.RunUntil(20*ir.Second, "an attempt over bypass", func() bool { return f.getBypassedCount() > 0 })
	f.Finish(ir.Minute)
}

func TestShortTimeoutsGetPastADeadCandidate(t *testing.T) {
	f, send := newFixture(t), newSend(beta)
	third := *f.Registry.GetProfile(f.GetLink("hub", "beta").ID).Link
	third.ID, third.Between = 102, [2]ir.LedgerID{alpha, gamma}
	f.Revise(registry.Records{Links: []registry.Link{third}})
	f.hub.IsDown, f.GetLedger("gamma").IsDown, send.Timeout = true, true, 3*ir.Second
	f.runLoad(30*ir.Second, 1, send)
	id := f.alpha.Send(2, send)[1]
	f.Run(10 * ir.Second)
	f.expectVerdict(ir.VerdictExecuted, id)
}

func TestShortTimeoutsLeaveAPathThatDeliversTooLate(t *testing.T) {
	f, send := newFixture(t), newSend(beta)
	f.GetLink("hub", "beta").Delay, send.Timeout = 3500, 3*ir.Second
	f.runLoad(20*ir.Second, 1, send)
	executedCount := f.beta.GetOverview(f.Now).Totals.Executed
	f.runLoad(20*ir.Second, 1, send)
	if count := f.beta.GetOverview(f.Now).Totals.Executed - executedCount; count < 190 {
		t.Fatalf("%d of 200 messages executed, expected at least 190", count)
	}
}

func TestLongBlockIntervalDoesNotDelayAFailoverPastTheDeadline(t *testing.T) {
	f, send := newFixture(t), newSend(beta)
	f.reviseLedger(hub, func(ledger *registry.Ledger) { ledger.BlockInterval = 8 * ir.Second })
	f.hub.IsDown, send.Timeout = true, 16*ir.Second
	ids := f.alpha.Send(10, send)
	f.Settle(ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}

func TestIdleStreamLeavesASlowDetour(t *testing.T) {
	f := newFixture(t)
	f.addSlowLink()
	f.GetLedger("bypass").IsDown = true
	f.GetLink("hub", "beta").Filter = func(*ir.Packet) bool { return false }
	id := f.alpha.Send(1, newSend(beta))[0]
	f.RunUntil(5*ir.Minute, "an attempt over the slow link", func() bool {
		attempts := f.getSourceStatus(id).Attempts
		return attempts[len(attempts)-1].Path.Len() == 1
	})
	retryCount := f.countRetries()
	f.Run(40 * ir.Second)
	expectAtMost(t, "the count of tests", f.countRetries()-retryCount, 4)
	f.GetLink("hub", "beta").Filter = nil
	f.Settle(40 * ir.Second)
	f.expectVerdict(ir.VerdictExecuted, id)
}

func TestPinnedShortTimeoutLeavesADeadLinkForAParallelOne(t *testing.T) {
	f, send := newFixture(t), newPinnedSend(4*ir.Second)
	dead := f.GetLink("alpha", "hub")
	parallel := *f.Registry.GetProfile(f.GetLink("alpha", "bypass").ID).Link
	parallel.ID, parallel.Between = 100, [2]ir.LedgerID{alpha, hub}
	f.Revise(registry.Records{Links: []registry.Link{parallel}})
	dead.IsCut = true
	first := f.alpha.Send(1, send)[0]
	f.runLoad(10*ir.Second, 1, send)
	last := f.alpha.Send(1, send)[0]
	f.Settle(ir.Minute)
	f.expectVerdict(ir.VerdictExpired, first)
	f.expectVerdict(ir.VerdictExecuted, last)
	expectEqual(t, "the count of forwards outside the pinned path", f.getBypassedCount(), 0)
}
