package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func expectAtMost(t *testing.T, subject string, actual, limit uint64) {
	t.Helper()
	if t.Logf("%s: %d", subject, actual); actual > limit {
		t.Errorf("%s is %d, expected at most %d", subject, actual, limit)
	}
}

func (f *fixture) countInFlight() uint64 {
	return f.alpha.GetOverview(f.Now).Totals.Saved - f.beta.GetOverview(f.Now).Totals.Executed
}

func (f *fixture) countRetries() uint64 { return f.alpha.GetOverview(f.Now).Totals.Retried }

func (f *fixture) countEarlyMessages() (count uint64) {
	for _, channel := range f.beta.GetOverview(f.Now).StalledChannels {
		count += channel.Waiting
	}
	return count
}

// measurePeak sends rate ordered messages per second for duration, and returns the highest result of measure.
func (f *fixture) measurePeak(duration ir.Duration, rate int, measure func() uint64) (peak uint64) {
	for range duration / ir.Second {
		f.runLoad(ir.Second, rate/10, newOrderedSend("c"))
		peak = max(peak, measure())
	}
	return peak
}

func TestOrderedLoadRecoversFromAnOverflowOfTheEarlyQuota(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const rate = 500
	for name, injectFault := range map[string]func(*fixture){
		"dead hub":     func(f *fixture) { f.hub.IsDown = true },
		"lost message": func(f *fixture) { f.dropFirstAttempts(1) },
		"lost resend": func(f *fixture) {
			remainingLosses := map[uint64]int{1: 1, 1000: 2}
			f.GetLink("hub", "beta").Filter = func(packet *ir.Packet) bool {
				sequence := readHeader(packet).ID.Sequence
				remainingLosses[sequence]--
				return remainingLosses[sequence] < 0
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.EarlyBytes = 512 << 10 })
			injectFault(f)
			f.runLoad(45*ir.Second, rate/10, newOrderedSend("c"))
			retryCount := f.countRetries()
			expectAtMost(t, "the count in flight", f.measurePeak(15*ir.Second, rate, f.countInFlight), 2*rate)
			expectAtMost(t, "the retry count after the recovery", f.countRetries()-retryCount, 10)
			f.hub.IsDown = false
			f.Finish(2 * ir.Minute)
		})
	}
}

func TestOrderedMessagesDoNotOvertakeTheResendOfAFailover(t *testing.T) {
	const rate = 1000
	f := newFixture(t)
	f.hub.IsDown = true
	expectAtMost(t, "the count of early messages", f.measurePeak(25*ir.Second, rate, f.countEarlyMessages), 0)
	expectAtMost(t, "the count in flight", f.countInFlight(), 2*rate)
	expectAtMost(t, "the count of duplicates", f.beta.GetOverview(f.Now).Totals.RepeatedAttempts, 0)
}

func TestExtendedResendRepeatsNoUnorderedMessage(t *testing.T) {
	f := newFixture(t)
	f.hub.IsDown = true
	for range 200 {
		f.alpha.Post(repeatSend(10, newSend(beta))...)
		f.runLoad(100, 10, newOrderedSend("c"))
	}
	f.Settle(10 * ir.Second)
	expectAtMost(t, "the count of duplicates", f.beta.GetOverview(f.Now).Totals.RepeatedAttempts, 0)
}

func TestDroppedDeferredMessageIsResentWithTheProbes(t *testing.T) {
	// Rules version 4 resend all dropped messages, and not 512, once one of the stream's has settled.
	for rulesVersion, roundSize := range map[uint32]uint64{3: 513, 4: 1001, 5: 1001} {
		t.Run(fmt.Sprint("rules ", rulesVersion), func(t *testing.T) {
			f := newFixtureWithRules(t, rulesVersion)
			f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.DeferredBytes = 16 << 10 })
			f.alpha.Send(1000, newScriptSend("", "await:never"))
			id := f.alpha.Send(1, newScriptSend("", "await:room"+strings.Repeat(" ", 2000)))[0]
			f.Run(4 * ir.Minute)
			retryCount := f.countRetries()
			f.callScript(f.beta, "set:room")
			end := f.Now.Add(80 * ir.Second)
			f.RunUntil(80*ir.Second, "the message is settled", func() bool {
				status, _ := f.alpha.GetSourceStatus(id)
				return status.Verdict != 0
			})
			if rulesVersion != 4 { // That version needs 1,870.
				expectAtMost(t, "the retry count until the settlement", f.countRetries()-retryCount, 3*513)
			}
			f.Run(end.Sub(f.Now))
			f.expectVerdict(ir.VerdictExecuted, id)
			expectAtMost(t, "the retry count of three probes", f.countRetries()-retryCount, 3*roundSize)
		})
	}
}

func TestDroppedDeferredMessageIsResentBeforeItExpires(t *testing.T) {
	f := newFixture(t)
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.DeferredBytes = 16 << 10 })
	blocked, ready := newScriptSend("", "await:never"), newScriptSend("", "await:room")
	blocked.Timeout, ready.Timeout = 12*ir.Minute, 12*ir.Minute
	f.alpha.Send(300, blocked)
	id := f.alpha.Send(1, ready)[0]
	f.Run(8 * ir.Minute)
	f.callScript(f.beta, "set:room")
	f.Settle(10 * ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, id)
}

// sendInEachBlock posts count ordered messages at each tick for duration.
func (f *fixture) sendInEachBlock(duration ir.Duration, count int) {
	for end := f.Now.Add(duration); f.Now < end; f.Step() {
		f.alpha.Post(repeatSend(count, newOrderedSend("c"))...)
	}
}

func TestResendCatchesUpWithALoadAboveTheTimerBudget(t *testing.T) {
	gateway.SetWorkLimits(t, 40<<20, 32<<10) // about 14 resends per block
	f := newSeededFixture(t, 1)
	f.hub.IsDown = true
	f.sendInEachBlock(30*ir.Second, 25)
	expectAtMost(t, "the count in flight", f.countInFlight(), 1000)
}

func TestResendWithAGrowingLagIsNotExtended(t *testing.T) {
	gateway.SetWorkLimits(t, 56<<10, 16<<10) // The sends leave little of their budget to the resend.
	f := newSeededFixture(t, 1)
	f.hub.IsDown = true
	f.sendInEachBlock(45*ir.Second, 25)
	id := f.alpha.Send(1, newOrderedSend("c"))[0]
	expectEqual(t, "the first link", f.getSourceStatus(id).Attempts[0].Path[0], f.GetLink("alpha", "bypass").ID)
}

func TestUnrelatedRevisionLetsNoMessageOvertakeAResend(t *testing.T) {
	f, send := newFixture(t), newOrderedSend("c")
	f.hub.IsDown = true
	for f.countRetries() == 0 {
		f.runLoad(100, 100, send)
	}
	f.reviseLedger(gamma, func(ledger *registry.Ledger) { ledger.Limits.EarlyBytes = 1 << 20 })
	expectAtMost(t, "the count of early messages", f.measurePeak(15*ir.Second, 1000, f.countEarlyMessages), 0)
	expectAtMost(t, "the count of duplicates", f.beta.GetOverview(f.Now).Totals.RepeatedAttempts, 0)
}

func TestNoMessageFollowsItsPredecessorOnAPathThatARevisionForbids(t *testing.T) {
	f, send := newFixture(t), newOrderedSend("c")
	f.hub.IsDown = true
	for f.countRetries() == 0 {
		f.runLoad(100, 100, send)
	}
	f.reviseLedger(hub, func(ledger *registry.Ledger) { ledger.NoTransit = true })
	id := f.alpha.Send(1, send)[0]
	expectEqual(t, "the first link", f.getSourceStatus(id).Attempts[0].Path[0], f.GetLink("alpha", "bypass").ID)
}
