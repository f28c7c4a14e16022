package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestKnownIssuePooledGroupOfAnIdleStreamLosesItsFailover(t *testing.T) {
	f, send := newFixture(t), newSend(beta)
	f.hub.IsDown = true
	for index := range 9 {
		send.Timeout = ir.Minute << index
		f.alpha.Send(1, send)
	}
	f.Settle(ir.Minute)
	link := f.getSourceStatus(f.alpha.Send(1, send)[0]).Attempts[0].Path[0]
	knownissue.Expect(t, link == f.GetLink("alpha", "hub").ID, "the ninth group starts on the failed path again")
}

func TestKnownIssueShortTimeoutsOvertakeAResend(t *testing.T) {
	f, send := newFixture(t), newOrderedSend("c")
	f.hub.IsDown, send.Timeout = true, 12*ir.Second
	var earlyCount uint64
	for range 20 {
		f.runLoad(ir.Second, 100, send)
		earlyCount = max(earlyCount, f.countEarlyMessages())
	}
	knownissue.Expect(t, earlyCount > 0, "new ordered messages arrive before the resend of their predecessors")
}

func TestKnownIssueManyDroppedDeferredMessagesAreResentLate(t *testing.T) {
	f := newFixture(t)
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.DeferredBytes = 16 << 10 })
	for range 3 {
		f.alpha.Send(4000, newScriptSend("", "await:never"))
	}
	id := f.alpha.Send(1, newScriptSend("", "await:room"+strings.Repeat(" ", 2000)))[0]
	f.Run(ir.Minute)
	f.callScript(f.beta, "set:room")
	f.Run(4 * ir.Minute)
	isLate := f.getVerdict(id) != ir.VerdictExecuted
	f.RunUntil(10*ir.Minute, "the execution", func() bool { return f.getVerdict(id) == ir.VerdictExecuted })
	knownissue.Expect(t, isLate, "a dropped message is not resent for 4 minutes after its application became ready")
}

func TestKnownIssueMixedChannelsKeepOverflowingASmallEarlyQuota(t *testing.T) {
	f := newFixture(t)
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.EarlyBytes = 450_000 })
	load, maxLatency := f.newMixedLoad(300), f.trackLatency()
	load.sendMessages(8*ir.Second, 500)
	f.hub.IsDown = true
	load.sendMessages(30*ir.Second, 500)
	f.hub.IsDown, f.GetLedger("bypass").IsDown = false, true
	load.sendMessages(60*ir.Second, 500)
	knownissue.Expect(t, *maxLatency > 45*ir.Second, "ordered messages wait over 45 s on a working path")
}

func TestKnownIssuePredecessorWaitsForASlowProbe(t *testing.T) {
	t.Parallel()
	getLastVerdict := func(timeouts ...ir.Duration) ir.Verdict {
		f := newSeededFixture(t, 1)
		slow := *f.Registry.GetProfile(f.GetLink("gamma", "rollup").ID).Link
		slow.ID, slow.Between, slow.ChallengeWindow = 100, [2]ir.LedgerID{alpha, beta}, 15*ir.Second
		f.Revise(registry.Records{Links: []registry.Link{slow}})
		f.reviseLink("alpha", "bypass", func(link *registry.Link) { link.Removed = true })
		f.hub.IsDown = true
		var id ir.MessageID
		for index := range 30 {
			id = f.alpha.Send(1, newTimedSend("c", timeouts[index%len(timeouts)]))[0]
		}
		f.Settle(5 * ir.Minute)
		return f.getVerdict(id)
	}
	expectEqual(t, "the last verdict with equal timeouts", getLastVerdict(ir.Minute), ir.VerdictExecuted)
	knownissue.Expect(t, getLastVerdict(ir.Minute, 4*ir.Minute) != ir.VerdictExecuted,
		"raising every second timeout from 60 s to 240 s closes the channel")
}

func TestKnownIssueManyBlockedChannelsShareAGroup(t *testing.T) {
	t.Parallel()
	getVerdictAfterLoss := func(blockedCount int) ir.Verdict {
		f := newSeededFixture(t, 1)
		load, _ := f.newOverflowLoad(blockedCount)
		f.sendOnChannels(blockedCount, newTimedSend("", 4*ir.Minute))
		link := f.GetLink("hub", "beta")
		link.Filter = func(packet *ir.Packet) bool { return readHeader(packet).Channel != "lost" }
		f.alpha.Send(1, newTimedSend("lost", ir.Minute))
		id := f.alpha.Send(1, newTimedSend("lost", 4*ir.Minute))[0]
		load.sendMessages(8*ir.Second, 400)
		link.Filter = nil
		f.Run(30 * ir.Second)
		return f.getVerdict(id)
	}
	expectEqual(t, "the verdict beside 1 blocked channel", getVerdictAfterLoss(1), ir.VerdictExecuted)
	knownissue.Expect(t, getVerdictAfterLoss(60) != ir.VerdictExecuted,
		"a lost message is not resent while 60 other channels wait for a predecessor")
}

func TestKnownIssueOrderedMessagesExpireBesideALossyHub(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	for step := range 400 {
		if step == 50 {
			f.GetLink("hub", "beta").Filter = func(*ir.Packet) bool { return random.IntN(4) == 0 }
		}
		sends := repeatSend(20, newPinnedSend(ir.Hour))
		for range 10 {
			sends = append(sends, newTimedSend(fmt.Sprint("c", random.IntN(40)), 10*ir.Second<<random.IntN(3)))
		}
		f.alpha.Post(sends...)
		f.Run(100)
	}
	failedCount := f.beta.GetOverview(f.Now).Totals.Failed
	knownissue.Expect(t, failedCount > 0, fmt.Sprint(failedCount, " ordered messages failed although the bypass works"))
}
