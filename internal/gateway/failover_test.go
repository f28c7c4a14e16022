package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestNewGroupOfAnIdleStreamAvoidsAFailedPath(t *testing.T) {
	f, send := newFixture(t), newSend(beta)
	f.hub.IsDown = true
	for index := range 9 {
		send.Timeout = ir.Minute << index
		f.alpha.Send(1, send)
	}
	f.Settle(ir.Minute)
	link := f.getSourceStatus(f.alpha.Send(1, send)[0]).Attempts[0].Path[0]
	expectEqual(t, "the first link of the ninth group", link, f.GetLink("alpha", "bypass").ID)
}

func TestShortTimeoutsDoNotOvertakeAResend(t *testing.T) {
	f, send := newFixture(t), newOrderedSend("c")
	f.hub.IsDown, send.Timeout = true, 12*ir.Second
	var earlyCount uint64
	for range 20 {
		f.runLoad(ir.Second, 100, send)
		earlyCount = max(earlyCount, f.countEarlyMessages())
	}
	expectEqual(t, "the count of early messages", earlyCount, 0)
}

func TestOneOfManyDroppedDeferredMessagesIsResentWithinMinutes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	f := newFixture(t)
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.DeferredBytes = 16 << 10 })
	for range 3 {
		f.alpha.Send(4000, newScriptSend("", "await:never"))
	}
	id := f.alpha.Send(1, newScriptSend("", "await:room"+strings.Repeat(" ", 2000)))[0]
	f.Run(ir.Minute)
	f.callScript(f.beta, "set:room")
	f.Run(4 * ir.Minute)
	expectEqual(t, "the verdict", f.getVerdict(id), ir.VerdictExecuted)
}

func TestMixedChannelsRecoverFromTwoFailoversWithASmallEarlyQuota(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	f := newFixture(t)
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.EarlyBytes = 450_000 })
	load, maxLatency := f.newMixedLoad(300), f.trackLatency()
	load.sendMessages(8*ir.Second, 500)
	f.hub.IsDown = true
	load.sendMessages(30*ir.Second, 500)
	f.hub.IsDown, f.GetLedger("bypass").IsDown = false, true
	load.sendMessages(60*ir.Second, 500)
	expectAtMost(t, "the latency in ms", uint64(*maxLatency), 15000)
}

func TestPredecessorTakesTheDetourOfAnUrgentSuccessor(t *testing.T) {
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
	expectEqual(t, "the last verdict with mixed timeouts", getLastVerdict(ir.Minute, 4*ir.Minute), ir.VerdictExecuted)
}

func TestLostMessageIsResentBesideManyBlockedChannels(t *testing.T) {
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
	expectEqual(t, "the verdict beside 60 blocked channels", getVerdictAfterLoss(60), ir.VerdictExecuted)
}

func TestOrderedMessagesLeaveALossyHubBeforeTheirDeadlines(t *testing.T) {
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
	expectEqual(t, "the count of failed messages", failedCount, 0)
}

// newManyHubNetwork joins the ledgers a and b through hubCount hubs, of which each has floorStep more finality delay
// than the previous one. All but the last are down, without a report.
func newManyHubNetwork(t *testing.T, hubCount, floorStep int) *gatewaytest.Network {
	t.Parallel()
	ledgers := "{name: a, replicas: 4, finality_delay_ms: 200}, {name: b, replicas: 4, finality_delay_ms: 200}"
	var links string
	for index := range hubCount {
		ledgers += fmt.Sprintf(", {name: h%d, replicas: 4, finality_delay_ms: %d}", index, 200+floorStep*index)
		for _, end := range []string{"a", "b"} {
			links += fmt.Sprintf("{between: [%s, h%d], protocol: light_client}, ", end, index)
		}
	}
	network := gatewaytest.New(t, 1, fmt.Sprintf("ledgers: [%s]\nlinks: [%s]", ledgers, links), script{})
	for index := range hubCount - 1 {
		network.GetLedger(fmt.Sprint("h", index)).IsDown = true
	}
	return network
}

func TestSearchPassesMoreFailedPathsThanAStreamKeepsOfWorkingOnes(t *testing.T) {
	network := newManyHubNetwork(t, 40, 500)
	network.GetLedger("a").Send(1, newSend(network.GetLedger("b").ID))
	expectEqual(t, "the execution count", network.Finish(20*ir.Minute).Executed, 1)
}

func TestSearchFindsTheOnlyWorkingOneOfManyPaths(t *testing.T) {
	network := newManyHubNetwork(t, 8, 100)
	source, destination := network.GetLedger("a"), network.GetLedger("b")
	send := newSend(destination.ID)
	control := source.Send(1, send)[0]
	send.Timeout = 30 * ir.Second
	id := source.Send(1, send)[0]
	network.Settle(2 * ir.Minute)
	getVerdict := func(id ir.MessageID) ir.Verdict { return destination.GetDestinationStatus(id).Outcome.Verdict }
	expectEqual(t, "the verdict with the default timeout", getVerdict(control), ir.VerdictExecuted)
	expectEqual(t, "the verdict with a timeout of 30 s", getVerdict(id), ir.VerdictExecuted)
}

// The first message is the sample of each round, so no timer would resend the second for minutes.
func TestCancellationOfADeferredMessageWithoutAPathIsSentOnceThereIsOne(t *testing.T) {
	f, send := newFixture(t), newPinnedSend(ir.Hour)
	send.Payload = []byte("await:never")
	id := f.alpha.Send(2, send)[1]
	f.Run(10 * ir.Second)
	replacement := *f.Registry.GetProfile(f.GetLink("alpha", "hub").ID).Link
	replacement.ID = 100
	f.reviseLink("alpha", "hub", func(link *registry.Link) { link.Removed = true })
	expectCode(t, f.alpha.Execute(&ir.Cancel{ID: id})[0].Err, "")
	link := f.GetLinkByID(replacement.ID)
	link.IsCut = true // The scripted relayer learns of the link only when Revise returns.
	f.Revise(registry.Records{Links: []registry.Link{replacement}})
	link.IsCut = false
	f.Run(5 * ir.Second)
	f.expectVerdict(ir.VerdictCancelled, id)
}
