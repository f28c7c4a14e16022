package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// addPathOverGamma links alpha to gamma. That path to beta is slower than hub's and faster than bypass's.
func (f *fixture) addPathOverGamma() {
	link := *f.Registry.GetProfile(f.GetLink("alpha", "bypass").ID).Link
	link.ID, link.Between = 100, [2]ir.LedgerID{alpha, gamma}
	f.Revise(registry.Records{Links: []registry.Link{link}})
}

func newTimedSend(channel string, timeout ir.Duration) *ir.Send {
	send := newSend(beta)
	send.Channel, send.Ordered, send.Timeout = channel, channel != "", timeout
	return send
}

// expectChannelToExecute sends ordered messages with timeouts, and requires that they execute without a failover.
func (f *fixture) expectChannelToExecute(timeouts ...ir.Duration) {
	f.t.Helper()
	var sends []ir.Operation
	for _, timeout := range timeouts {
		sends = append(sends, newTimedSend("c", timeout))
	}
	f.alpha.Execute(sends...)
	f.Run(2 * ir.Second)
	expectEqual(f.t, "the count in flight", f.countInFlight(), 0)
	f.Settle(ir.Minute)
}

func TestIdleChannelGroupLeavesAPathThatHasFailedSince(t *testing.T) {
	f := newFixture(t)
	f.addPathOverGamma()
	f.expectChannelToExecute(ir.Minute, ir.Hour, ir.Minute)
	for _, name := range []string{"hub", "gamma"} {
		f.GetLedger(name).IsDown = true
		f.alpha.Execute(newTimedSend("", ir.Minute), newTimedSend("", ir.Hour))
		f.Settle(ir.Minute)
		f.expectChannelToExecute(ir.Minute, ir.Hour, ir.Minute)
	}
}

func TestIdleChannelGroupIgnoresAnOlderFailover(t *testing.T) {
	f := newFixture(t)
	f.hub.IsDown = true
	f.alpha.Execute(newTimedSend("", ir.Minute), newTimedSend("", ir.Hour))
	f.Settle(ir.Minute)
	// The shared group with the timeout of an hour gets no further message, and stays on bypass.
	f.hub.IsDown, f.GetLedger("bypass").IsDown = false, true
	f.alpha.Execute(newTimedSend("c", ir.Minute), newTimedSend("c", ir.Hour))
	f.Settle(ir.Minute)
	retryCount := f.countRetries()
	f.expectChannelToExecute(ir.Minute, ir.Hour)
	expectEqual(t, "the retry count", f.countRetries(), retryCount)
}

func TestIdleChannelGroupCopiesNoRouteWithoutARecentOutcome(t *testing.T) {
	forRules3AndReports(t, func(_ *testing.T, f *fixture) {
		timeouts := []ir.Duration{ir.Hour, ir.Minute, ir.Minute, ir.Minute}
		f.expectChannelToExecute(timeouts...)
		f.hub.IsDown = true
		f.alpha.Execute(newTimedSend("", ir.Minute))
		f.Settle(ir.Minute)
		f.hub.IsDown, f.GetLedger("bypass").IsDown = false, true
		f.Run(10 * ir.Second)
		f.expectChannelToExecute(timeouts...)
	})
}

func TestBlockedGroupsDoNotReturnToADeadHub(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	f := newFixture(t)
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.EarlyBytes = 500_000 })
	load, maxLatency := f.newMixedLoad(300), f.trackLatency()
	load.sendMessages(8*ir.Second, 500)
	f.hub.IsDown = true
	load.sendMessages(55*ir.Second, 500)
	*maxLatency = 0
	load.sendMessages(15*ir.Second, 500)
	expectAtMost(t, "the latency in ms", uint64(*maxLatency), 2000)
	expectAtMost(t, "the retry count", f.countRetries(), 15000)
	f.Settle(10 * ir.Second)
	expectEqual(t, "the executed count", f.beta.GetOverview(f.Now).Totals.Executed, uint64(load.sendCount))
}

func TestChannelGroupLeavesAHubThatDropsOnlyItsMessages(t *testing.T) {
	f := newFixture(t)
	f.GetLink("hub", "beta").Filter = func(packet *ir.Packet) bool { return readHeader(packet).ChannelSequence < 2 }
	f.alpha.Send(1, newTimedSend("c", ir.Minute))
	dropped := f.alpha.Send(1, newTimedSend("c", ir.Hour))[0]
	f.runLoad(15*ir.Second, 1, newSend(beta))
	f.expectVerdict(ir.VerdictExecuted, dropped)
}

func TestChannelGroupLeavesALossyHubAtItsFirstTimeout(t *testing.T) {
	f := newFixture(t)
	f.GetLink("hub", "beta").Filter = func(packet *ir.Packet) bool { return readHeader(packet).Channel == "" }
	f.alpha.Send(1, newTimedSend("c", ir.Minute))
	dropped := f.alpha.Send(1, newTimedSend("c", ir.Hour))[0]
	f.alpha.OnEvent = func(e *event.Event) {
		if e.Kind == event.Attempted && e.ID == dropped {
			f.alpha.OnEvent = nil
			expectEqual(t, "the first retry's first link", e.Attempt.Path[0], f.GetLink("alpha", "bypass").ID)
		}
	}
	f.runLoad(15*ir.Second, 1, newSend(beta))
	f.expectVerdict(ir.VerdictExecuted, dropped)
}

func TestIdleChannelsWithShortTimeoutsExecuteAfterEachFailover(t *testing.T) {
	const channelCount, shortTimeout, longTimeout = 20, 4 * ir.Second, 200 * ir.Second
	f := newFixture(t)
	f.addPathOverGamma()
	sendUnordered := func(duration ir.Duration) {
		for end := f.Now.Add(duration); f.Now < end; f.Run(200) {
			f.alpha.Post(newTimedSend("", longTimeout), newTimedSend("", shortTimeout))
		}
	}
	sendUnordered(4 * ir.Second)
	for _, outage := range []struct {
		ledgerName string
		sendDelay  ir.Duration
	}{{"hub", 18 * ir.Second}, {"gamma", 32 * ir.Second}} {
		f.GetLedger(outage.ledgerName).IsDown = true
		sendUnordered(outage.sendDelay)
		var sends []ir.Operation
		for index := range channelCount {
			for _, timeout := range []ir.Duration{shortTimeout, longTimeout, shortTimeout} {
				sends = append(sends, newTimedSend(fmt.Sprint("c", index), timeout))
			}
		}
		results := f.alpha.Execute(sends...)
		sendUnordered(11 * ir.Second)
		for _, result := range results {
			expectCode(t, result.Err, "")
			f.expectVerdict(ir.VerdictExecuted, result.Sent[0])
		}
	}
}

func TestChannelsWithMixedTimeoutsDoNotCycleThroughDeadHubs(t *testing.T) {
	f := newFixture(t)
	f.addPathOverGamma()
	random, maxLatency := rand.New(rand.NewPCG(5, 1)), f.trackLatency()
	for step := range 750 {
		f.hub.IsDown, f.GetLedger("gamma").IsDown = step >= 50, step >= 200
		var sends []ir.Operation
		for range 5 {
			sends = append(sends, newTimedSend(fmt.Sprint("c", random.IntN(10)), 30*ir.Second<<random.IntN(6)))
		}
		f.alpha.Post(sends...)
		if f.Run(100); step == 500 {
			*maxLatency = 0
		}
	}
	f.Settle(ir.Minute)
	expectAtMost(t, "the latency in ms", uint64(*maxLatency), 2000)
	expectEqual(t, "the count in flight", f.countInFlight(), 0)
}

func TestBlockedChannelGroupStaysOffALossyHubAfterItsProbe(t *testing.T) {
	f := newFixture(t)
	f.GetLink("hub", "beta").Filter = func(packet *ir.Packet) bool { return readHeader(packet).Channel == "" }
	f.alpha.Execute(newTimedSend("c", ir.Minute), newTimedSend("c", ir.Hour))
	f.runLoad(15*ir.Second, 1, newSend(beta))
	f.expectChannelToExecute(ir.Minute, ir.Hour)
}

func TestNewChannelsDoNotStartOnADeadHub(t *testing.T) {
	for _, timeout := range []ir.Duration{3 * ir.Second, 10 * ir.Second, 10 * ir.Minute} {
		t.Run(fmt.Sprint("second timeout of ", int64(timeout), " ms"), func(t *testing.T) {
			f := newFixture(t)
			maxLatency := f.trackLatency()
			openChannels := func(prefix string, count int) (ids []ir.MessageID) {
				for index := range count {
					for _, timeout := range []ir.Duration{ir.Minute, timeout} {
						ids = append(ids, f.alpha.Send(1, newTimedSend(fmt.Sprint(prefix, index), timeout))...)
						f.Run(400)
					}
				}
				return ids
			}
			openChannels("healthy", 3)
			f.hub.IsDown = true
			openChannels("failover", 25)
			*maxLatency = 0
			ids := openChannels("outage", 25)
			f.Settle(ir.Minute)
			f.expectVerdict(ir.VerdictExecuted, ids...)
			expectAtMost(t, "the latency in ms", uint64(*maxLatency), 2000)

			f.hub.IsDown = false
			openChannels("return", 25)
			bypassedCount := f.getBypassedCount()
			openChannels("recovered", 25)
			expectEqual(t, "the bypass's forwards after the hub's return", f.getBypassedCount(), bypassedCount)
		})
	}
}

func TestChannelsThatOverflowedTheEarlyQuotaStayOffADeadHub(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	f := newFixture(t)
	f.addPathOverGamma()
	f.reviseLink("alpha", "bypass", func(link *registry.Link) { link.Removed = true })
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.EarlyBytes = 2_000_000 })
	load, maxLatency := f.newMixedLoad(300), f.trackLatency()
	load.sendMessages(8*ir.Second, 1500)
	f.hub.IsDown = true
	load.sendMessages(32*ir.Second, 1500)
	*maxLatency = 0
	load.sendMessages(50*ir.Second, 1500)
	f.Settle(10 * ir.Second)
	expectAtMost(t, "the latency in ms", uint64(*maxLatency), 2000)
	expectEqual(t, "the count in flight", f.countInFlight(), 0)
}
