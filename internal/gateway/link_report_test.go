package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// twinHubs joins alpha to beta, and over a challenge window to gamma, through two hubs with almost the same floor.
const twinHubs = `
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: 300}
  - {name: hub, replicas: 4, finality_delay_ms: 200}
  - {name: beta, replicas: 4, finality_delay_ms: 300, no_transit: true}
  - {name: gamma, replicas: 4, finality_delay_ms: 300, no_transit: true}
  - {name: bypass, replicas: 4, finality_delay_ms: 250}
links:
  - {between: [alpha, hub], protocol: light_client}
  - {between: [alpha, bypass], protocol: light_client}
  - {between: [hub, beta], protocol: light_client}
  - {between: [bypass, beta], protocol: light_client}
  - {between: [hub, gamma], protocol: optimistic, challenge_window_ms: 60000}
  - {between: [bypass, gamma], protocol: optimistic, challenge_window_ms: 60000}
`

// windowFloor is the floor from alpha over bypass to gamma in twinHubs.
const windowFloor = ir.Minute + 850

func newTwinHubFixture(t *testing.T) *fixture {
	t.Parallel()
	n := gatewaytest.New(t, 1, twinHubs, script{})
	n.HasLinkReports = true
	return &fixture{n, t, n.GetLedger("alpha"), n.GetLedger("hub"), n.GetLedger("beta")}
}

// journey is when a message of alpha was saved and decided, and the count of its attempts after the first.
type journey struct {
	savedAt, decidedAt ir.Time
	attemptCount       int
}

func (f *fixture) recordJourneys() map[ir.MessageID]*journey {
	journeys := map[ir.MessageID]*journey{}
	for _, ledger := range f.Ledgers {
		ledger.OnEvent = func(e *event.Event) {
			switch e.Kind {
			case event.Saved:
				journeys[e.ID] = &journey{savedAt: f.Now}
			case event.Attempted:
				journeys[e.ID].attemptCount++
			case event.Decided:
				journeys[e.ID].decidedAt = f.Now
			}
		}
	}
	return journeys
}

// runMixedLoad sends 50 messages per second to destination, with three timeouts. Four in five are on 100 channels.
func (f *fixture) runMixedLoad(duration ir.Duration, destination ir.LedgerID) {
	for end := f.Now.Add(duration); f.Now < end; f.Run(500) {
		var sends []ir.Operation
		for index := range 25 {
			channel := fmt.Sprint("c", f.Random.IntN(100))
			if index%5 == 0 {
				channel = ""
			}
			send := newTimedSend(channel, 3*ir.Minute<<f.Random.IntN(3))
			send.Destination = destination
			sends = append(sends, send)
		}
		f.alpha.Post(sends...)
	}
}

func (f *fixture) getFirstHub(send *ir.Send) string {
	return f.Registry.GetProfile(f.getSourceStatus(f.alpha.Send(1, send)[0]).Attempts[0].Path[0]).To.Name
}

func (f *fixture) reportLink(from, to string, fault ir.LinkFault, heldSince ir.Time) {
	f.Report(ir.LinkReport{
		Link: f.GetLink(from, to).ID, Reporter: f.GetLedger(from).ID, Time: f.Now, Fault: fault, HeldSince: heldSince,
	})
}

func TestPathWithAWindowLeavesADeadHubAtItsReport(t *testing.T) {
	f := newTwinHubFixture(t)
	journeys := f.recordJourneys()
	f.runMixedLoad(70*ir.Second, gamma)
	f.hub.IsDown = true
	failedAt := f.Now
	f.runMixedLoad(20*ir.Second, gamma)
	report := f.Finish(10 * ir.Minute)
	expectEqual(t, "the execution count", report.Executed, report.Saved)
	for id, j := range journeys {
		switch sinceFailure := j.savedAt.Sub(failedAt); {
		case j.decidedAt > max(j.savedAt, failedAt.Add(5*ir.Second)).Add(windowFloor):
			t.Fatalf("%v was saved %d ms after the failure, and decided %d ms later", id, sinceFailure, j.decidedAt.Sub(j.savedAt))
		case sinceFailure > 5*ir.Second && j.attemptCount > 1:
			t.Fatalf("%v was saved after the failover, and has made %d further attempts", id, j.attemptCount)
		}
	}
}

func TestReportResendsOnlyWhatHasNotPassedTheLink(t *testing.T) {
	f := newTwinHubFixture(t)
	journeys := f.recordJourneys()
	passed := f.alpha.Send(100, newSend(gamma))
	f.Run(2 * ir.Second)
	f.GetLink("alpha", "hub").IsCut = true
	held := f.alpha.Send(100, newSend(gamma))
	f.Run(5 * ir.Second)
	countAttempts := func(ids []ir.MessageID) (count int) {
		for _, id := range ids {
			count += min(journeys[id].attemptCount, 1)
		}
		return count
	}
	expectAtMost(t, "the count of resent messages that had passed", uint64(countAttempts(passed)), 1) // a probe
	expectEqual(t, "the count of resent messages that were held", countAttempts(held), len(held))
}

func TestShortOutageOfTheOnlyPathCausesNoResend(t *testing.T) {
	f := newTwinHubFixture(t)
	f.GetLedger("bypass").IsDown = true
	f.runMixedLoad(10*ir.Second, beta)
	f.hub.IsDown = true
	f.runMixedLoad(30*ir.Second, beta)
	f.hub.IsDown = false
	f.runMixedLoad(10*ir.Second, beta)
	expectAtMost(t, "the count of probes", f.Finish(ir.Minute).Retries, 20)
}

func TestSlowLinkMovesNewMessagesAndCausesNoResend(t *testing.T) {
	f := newTwinHubFixture(t)
	link := f.GetLink("hub", "beta")
	link.Delay = 6 * ir.Second
	f.alpha.Send(1000, newSend(beta))
	f.Run(2 * ir.Second)
	f.Report(ir.LinkReport{Link: link.ID, Reporter: hub, Fault: ir.LinkSlow, Delay: link.Delay})
	expectEqual(t, "the hub of a new message", f.getFirstHub(newSend(beta)), "bypass")
	expectAtMost(t, "the count of probes", f.Finish(ir.Minute).Retries, 4)
}

func TestDelayOfEveryPathCausesFewResends(t *testing.T) {
	f := newTwinHubFixture(t)
	f.HasLinkReports = false
	for delay := ir.Duration(0); delay < 40*ir.Second; delay += 500 {
		f.GetLink("hub", "beta").Delay, f.GetLink("bypass", "beta").Delay = delay, delay
		f.runLoad(ir.Second, 10, newSend(beta))
	}
	report := f.Finish(5 * ir.Minute)
	expectAtMost(t, "the resends in percent of the messages", 100*report.Retries/report.Saved, 5)
}

func TestTimeoutOfOneStreamMovesTheOthers(t *testing.T) {
	for name, isPassed := range map[string]func(*ir.Packet) bool{
		"all lost":  func(*ir.Packet) bool { return false },
		"half lost": func(packet *ir.Packet) bool { return readHeader(packet).ID.Sequence%2 == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newTwinHubFixture(t)
			f.GetLink("hub", "beta").Filter = isPassed
			f.runLoad(6*ir.Second, 5, newSend(beta))
			expectEqual(t, "the hub of the stream with a window", f.getFirstHub(newSend(gamma)), "bypass")
			expectEqual(t, "whether the first link is suspected",
				slices.Contains(f.alpha.GetOverview(f.Now).AvoidedLinks, inspect.AvoidedLink{
					LinkReport: ir.LinkReport{Link: f.GetLink("alpha", "hub").ID},
				}), true)
			f.GetLink("hub", "beta").Filter = nil
			f.runLoad(25*ir.Second, 5, newSend(beta))
			expectEqual(t, "its hub after the repair", f.getFirstHub(newSend(gamma)), "hub")
		})
	}
}

func TestLossyHubCarriesEverLessOfTheLoad(t *testing.T) {
	f := newTwinHubFixture(t)
	f.GetLink("hub", "beta").Filter = func(*ir.Packet) bool { return f.Random.IntN(2) == 0 }
	maxLatency := f.trackLatency()
	f.runLoad(2*ir.Minute, 2, newSend(beta))
	report := f.Finish(ir.Minute)
	expectAtMost(t, "the latency in ms", uint64(*maxLatency), 8000)
	expectAtMost(t, "the resends in percent of the messages", 100*report.Retries/report.Saved, 10)
}

func TestLateAcknowledgementSendsNothingToADeadHub(t *testing.T) {
	for _, hasLinkReports := range []bool{false, true} {
		t.Run(fmt.Sprint("link reports ", hasLinkReports), func(t *testing.T) {
			f := newTwinHubFixture(t)
			f.HasLinkReports, f.hub.IsDown = hasLinkReports, true
			f.runLoad(20*ir.Second, 2, newSend(beta))
			f.beta.IsDown = true
			for range 20 {
				f.runLoad(500, 2, newSend(beta))
				expectEqual(t, "the hub of a new message", f.getFirstHub(newSend(beta)), "bypass")
			}
		})
	}
}

func TestDetourIsTakenOnceTheOutageHasLastedAsLongAsItAdds(t *testing.T) {
	f := newReportingFixture(t)
	f.addSlowLink()
	f.hub.IsDown, f.GetLedger("bypass").IsDown = true, true
	f.runLoad(110*ir.Second, 1, newSend(beta))
	expectEqual(t, "whether the slow link has a batch before that", f.alpha.ReadBatch(100, 1) != nil, false)
	f.runLoad(15*ir.Second, 1, newSend(beta))
	expectEqual(t, "the first ledger of a new message", f.getFirstHub(newSend(beta)), "beta")
	f.hub.IsDown = false
	f.Settle(10 * ir.Second)
}

func TestResendsGoInOrderOfTheirDeadlines(t *testing.T) {
	f := newTwinHubFixture(t)
	f.hub.IsDown = true
	f.HasLinkReports = false
	for range 3 {
		f.alpha.Send(4000, newSend(beta))
	}
	ids := slices.Concat(f.alpha.Send(1, newTimedSend("c", ir.Hour)), f.alpha.Send(50, newTimedSend("c", 3*ir.Second)))
	f.reportLink("alpha", "hub", ir.LinkUnreachable, 0)
	f.Run(1500)
	expectEqual(t, "the verdict of the last urgent message", f.getVerdict(ids[50]), ir.VerdictExecuted)
	expectAtMost(t, "the executed count", f.beta.GetOverview(f.Now).Totals.Executed, 9000)
}

func TestFalseReportsCostBoundedTime(t *testing.T) {
	for name, test := range map[string]struct {
		// lie is called every 500 ms.
		lie func(f *fixture, step int)
		// dropsAll makes hub lose every message.
		dropsAll bool
	}{
		"every path is stopped": {lie: func(f *fixture, _ int) {
			f.reportLink("hub", "beta", ir.LinkStalled, 0)
			f.reportLink("bypass", "beta", ir.LinkStalled, 0)
		}},
		"the working path is stopped": {dropsAll: true, lie: func(f *fixture, _ int) {
			f.reportLink("bypass", "beta", ir.LinkStalled, 0)
		}},
		"everything has passed": {dropsAll: true, lie: func(f *fixture, _ int) {
			f.reportLink("hub", "beta", ir.LinkStalled, f.Now.Add(ir.Hour))
		}},
		"the link has just resumed": {dropsAll: true, lie: func(f *fixture, _ int) {
			f.reportLink("hub", "beta", ir.LinkStalled, f.Now)
			f.reportLink("hub", "beta", 0, 0)
		}},
		"the link flaps": {dropsAll: true, lie: func(f *fixture, step int) {
			f.reportLink("hub", "beta", ir.LinkFault(step%2), f.Now.Add(ir.Hour))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTwinHubFixture(t)
			f.GetLink("hub", "beta").Filter = func(*ir.Packet) bool { return !test.dropsAll }
			maxLatency := f.trackLatency()
			for step := range 120 {
				if test.lie(f, step); step < 80 {
					f.alpha.Post(newSend(beta), newOrderedSend("c"))
				}
				f.Run(500)
			}
			expectEqual(t, "the count in flight", f.countInFlight(), 0)
			expectAtMost(t, "the latency in ms", uint64(*maxLatency), 20000)
		})
	}
}

func TestReportOfALedgerThatIsNoEndOfTheLinkIsIgnored(t *testing.T) {
	f := newTwinHubFixture(t)
	for _, link := range []ir.LinkID{f.GetLink("hub", "beta").ID, 998, ir.GetSettlementLink(alpha, gamma)} {
		f.Report(ir.LinkReport{Link: link, Reporter: gamma, Fault: ir.LinkStalled})
	}
	expectEqual(t, "the hub of a new message", f.getFirstHub(newSend(beta)), "hub")
}

func (f *fixture) activateRulesV4() {
	var changes registry.Records
	for _, record := range f.Registry.Records().Ledgers {
		record.RulesVersion = 4
		changes.Ledgers = append(changes.Ledgers, record)
	}
	f.Revise(changes)
}

// Each delay leaves the groups of rules version 3 in another phase of their failover.
func TestActivationOfRulesVersion4KeepsEveryMessage(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, delay := range []ir.Duration{ir.Second, 5 * ir.Second, 7 * ir.Second, 20 * ir.Second} {
		t.Run(fmt.Sprint(delay, " ms after the failure"), func(t *testing.T) {
			f := newFixtureWithRules(t, 3)
			f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.DeferredBytes = 16 << 10 })
			deferred := f.alpha.Send(100, newScriptSend("", "await:room"))
			load := f.newMixedLoad(150)
			load.sendMessages(3*ir.Second, 200)
			f.hub.IsDown = true
			toHub := newSend(hub)
			toHub.Timeout = 2 * ir.Second
			expired, cancelled := f.alpha.Send(5, toHub), f.alpha.Send(1, newPinnedSend(ir.Hour))[0]
			f.alpha.Execute(&ir.Cancel{ID: cancelled})
			load.sendMessages(delay, 200)

			f.activateRulesV4()
			load.sendMessages(12*ir.Second, 200)
			f.Run(2 * ir.Second)
			expectEqual(t, "the executed count", f.beta.GetOverview(f.Now).Totals.Executed, uint64(load.sendCount))
			expectEqual(t, "the flag of a deferred message", f.getSourceStatus(deferred[99]).IsDeferred, true)
			f.hub.IsDown = false
			f.callScript(f.beta, "set:room")
			f.Finish(2 * ir.Minute)
			f.expectVerdict(ir.VerdictExecuted, deferred...)
			f.expectVerdict(ir.VerdictExpired, expired...)
			expectEqual(t, "the held shares", f.alpha.CountHeldShares(), 0)
		})
	}
}

func TestTimeoutThatAReportExplainsCountsAgainstNoLink(t *testing.T) {
	f := newTwinHubFixture(t)
	f.GetLedger("bypass").IsDown, f.GetLink("hub", "beta").Delay = true, 20*ir.Second
	f.reportLink("hub", "beta", ir.LinkSlow, 0)
	f.runLoad(10*ir.Second, 1, newSend(beta))
	for _, avoided := range f.alpha.GetOverview(f.Now).AvoidedLinks {
		expectEqual(t, "whether a link is avoided for a timeout", avoided.Fault == 0, false)
	}
}

func TestSuspectedLinkMovesNoOtherStreamToASlowerPath(t *testing.T) {
	f := newFixture(t)
	f.GetLink("hub", "beta").Filter = func(packet *ir.Packet) bool { return readHeader(packet).ID.Destination != gamma }
	f.runLoad(8*ir.Second, 1, newSend(gamma))
	expectEqual(t, "the hub of the failed stream", f.getFirstHub(newSend(gamma)), "bypass")
	expectEqual(t, "the hub of another stream", f.getFirstHub(newSend(beta)), "hub")
}

func TestShortTimeoutsLeaveAHubThatFallsBehind(t *testing.T) {
	f, send := newTwinHubFixture(t), newTimedSend("", 10*ir.Second)
	f.runLoad(3*ir.Second, 1, send)
	for link := f.GetLink("hub", "beta"); link.Delay < 20*ir.Second; link.Delay += 90 { // a tenth of the needed speed
		f.runLoad(100, 1, send)
	}
	expectEqual(t, "the failure count", f.Finish(ir.Minute).Failed, 0)
}

func TestOnlyMessagesThatASlowLinkWouldLetExpireAreResent(t *testing.T) {
	f := newTwinHubFixture(t)
	f.HasLinkReports = false
	journeys := f.recordJourneys()
	link := f.GetLink("hub", "beta")
	link.Delay = 30 * ir.Second
	urgent, other := f.alpha.Send(100, newTimedSend("", 5*ir.Second)), f.alpha.Send(100, newSend(beta))
	f.reportLink("bypass", "beta", ir.LinkSlow, 0) // a hold-down
	f.Report(ir.LinkReport{Link: link.ID, Reporter: hub, Fault: ir.LinkSlow, Delay: link.Delay})
	expectEqual(t, "the hub of a new message", f.getFirstHub(newSend(beta)), "bypass")
	f.Run(2 * ir.Second)
	countDecided := func(ids []ir.MessageID) (count int) {
		for _, id := range ids {
			count += min(int(journeys[id].decidedAt), 1)
		}
		return count
	}
	expectEqual(t, "the count of decided messages with a short timeout", countDecided(urgent), len(urgent))
	expectAtMost(t, "the count of the others", uint64(countDecided(other)), 1) // a probe
}

func TestRateOfResendsFollowsTheLoadOfTheNewPath(t *testing.T) {
	const count = 12_000
	for name, test := range map[string]struct {
		applyLoad          func(f *fixture)
		minCount, maxCount uint64
	}{
		"low":              {func(*fixture) {}, count, count + 10},
		"reported as slow": {func(f *fixture) { f.reportLink("alpha", "bypass", ir.LinkSlow, 0) }, count, count + 10},
		"busy": {func(f *fixture) {
			f.ReportLoad(ir.LoadReport{BusyLedgers: []ir.LedgerID{f.GetLedger("bypass").ID}})
		}, 8000, 11_500},
		"queued": {func(f *fixture) {
			f.ReportLoad(ir.LoadReport{QueuedLinks: []ir.LinkID{f.GetLink("bypass", "gamma").ID}})
		}, 2000, 6500},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTwinHubFixture(t)
			f.hub.IsDown = true
			for range count / 4000 {
				f.alpha.Send(4000, newSend(gamma))
			}
			f.RunUntil(gatewaytest.ReportDelay, "the first resend", func() bool { return f.countRetries() > 0 })
			test.applyLoad(f)
			if f.Run(3 * ir.Second); f.countRetries() < test.minCount || f.countRetries() > test.maxCount {
				t.Fatalf("%d messages are resent, expected %d to %d", f.countRetries(), test.minCount, test.maxCount)
			}
		})
	}
}

// The hub dies while the acknowledgements of 6,000 executed messages are in its challenge window. They time out later,
// and their resends take 20 s at the base rate.
func TestResendsOfMessagesThatPassedADeadHubDelayNoOther(t *testing.T) {
	f := newTwinHubFixture(t)
	journeys := f.recordJourneys()
	ordered, unordered := newTimedSend("c", ir.Hour), newTimedSend("", ir.Hour)
	ordered.Destination, unordered.Destination = gamma, gamma
	f.alpha.Send(3000, unordered)
	f.alpha.Send(3000, ordered)
	f.Run(110 * ir.Second)
	f.hub.IsDown = true
	f.RunUntil(ir.Minute, "the first resend", func() bool { return f.countRetries() > 100 })
	successor := f.alpha.Send(1, ordered)[0]
	f.Run(windowFloor + ir.Second)
	expectEqual(t, "the verdict of the successor", f.getVerdict(successor), ir.VerdictExecuted)
	expectEqual(t, "its count of further attempts", journeys[successor].attemptCount, 0)
	expectEqual(t, "the execution count", f.Finish(5*ir.Minute).Executed, 6001)
}

// No leader withdraws a report without a fault, so its Delay would extend every timeout while the other end reports a fault.
func TestDelayOfAReportWithoutAFaultExtendsNoTimeout(t *testing.T) {
	f := newTwinHubFixture(t)
	f.GetLedger("bypass").IsDown = true
	f.Run(2 * gatewaytest.ReportDelay)
	link := f.GetLink("hub", "beta")
	f.Report(ir.LinkReport{Link: link.ID, Reporter: beta, Delay: ir.Hour})
	f.reportLink("hub", "beta", ir.LinkSlow, 0)
	link.Filter = func(*ir.Packet) bool { return false }
	ids := f.alpha.Send(3, newTimedSend("c", ir.Hour))
	f.Run(2 * ir.Second)
	link.Filter = nil
	f.alpha.Send(1, newTimedSend("", ir.Hour)) // Its answer shows that the earlier attempts are lost.
	f.Run(15 * ir.Second)
	f.expectVerdict(ir.VerdictExecuted, ids...)
}
