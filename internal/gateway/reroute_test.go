package gateway_test

import (
	"strconv"
	"testing"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// forEachOrdering runs test with an unordered and an ordered send to beta.
func forEachOrdering(t *testing.T, test func(*fixture, *ir.Send)) {
	t.Parallel()
	for name, send := range map[string]*ir.Send{"unordered": newSend(beta), "ordered": newOrderedSend("c")} {
		t.Run(name, func(t *testing.T) { test(newFixture(t), send) })
	}
}

// trackLatency returns the longest time so far from a send on alpha to its decision on beta.
func (f *fixture) trackLatency() *ir.Duration {
	savedAt, longest := map[ir.MessageID]ir.Time{}, new(ir.Duration)
	f.alpha.OnEvent = func(e *event.Event) {
		if e.Kind == event.Saved {
			savedAt[e.ID] = f.Now
		}
	}
	f.beta.OnEvent = func(e *event.Event) {
		if e.Kind == event.Decided {
			*longest = max(*longest, f.Now.Sub(savedAt[e.ID]))
		}
	}
	return longest
}

func (f *fixture) getBypassedCount() uint64 {
	return f.GetLedger("bypass").GetOverview(f.Now).Totals.Forwarded
}

func TestDeadHubIsBypassedAndUsedAgain(t *testing.T) {
	forEachOrdering(t, func(f *fixture, send *ir.Send) {
		longest := f.trackLatency()
		f.runLoad(3*ir.Second, 10, send)
		f.hub.IsDown = true
		f.runLoad(18*ir.Second, 10, send)
		f.hub.IsDown = false
		f.runLoad(9*ir.Second, 10, send)
		bypassed := f.getBypassedCount()
		f.runLoad(3*ir.Second, 10, send)
		report := f.Finish(ir.Minute)
		expectEqual(f.t, "the execution count", report.Executed, report.Saved)
		expectEqual(f.t, "the bypass's forwards after the hub's return", f.getBypassedCount(), bypassed)
		if *longest > 15*ir.Second || *longest < 2*ir.Second {
			f.t.Fatalf("the longest latency is %d ms", *longest)
		}
	})
}

// The alternate path delivers in bursts, so a new message on the preferred path would wait for its predecessor.
func TestOrderedStreamLeavesBurstyAlternatePath(t *testing.T) {
	f, send := newFixture(t), newOrderedSend("c")
	f.hub.IsDown = true
	f.runLoad(8*ir.Second, 1, send)
	f.hub.IsDown = false
	link := f.GetLink("bypass", "beta")
	for range 12 {
		link.IsCut = true
		f.runLoad(1400, 1, send)
		link.IsCut = false
		f.Step()
	}
	bypassed := f.getBypassedCount()
	f.runLoad(2*ir.Second, 1, send)
	f.Finish(ir.Minute)
	expectEqual(t, "the bypass's forwards after the hub's return", f.getBypassedCount(), bypassed)
}

func TestFaultyHubDoesNotStopSettlement(t *testing.T) {
	t.Parallel()
	for name, newFilter := range map[string]func() func(*ir.Packet) bool{
		"drops everything": func() func(*ir.Packet) bool { return func(*ir.Packet) bool { return false } },
		"drops acknowledgements": func() func(*ir.Packet) bool {
			return func(p *ir.Packet) bool { return p.Attempt.Kind != ir.KindAcknowledge }
		},
		"drops every tenth message": func() func(*ir.Packet) bool {
			return func(p *ir.Packet) bool { return readHeader(p).ID.Sequence%10 != 3 }
		},
		"passes only probes": func() func(*ir.Packet) bool {
			lastNumber := uint64(1)
			return func(p *ir.Packet) bool {
				isFirst := p.Attempt.Number > lastNumber
				lastNumber = max(lastNumber, p.Attempt.Number)
				return isFirst || p.Attempt.Kind == ir.KindAcknowledge
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachOrdering(t, func(f *fixture, send *ir.Send) {
				f.GetLink("hub", "beta").Filter, f.GetLink("hub", "alpha").Filter = newFilter(), newFilter()
				longest := f.trackLatency()
				f.runLoad(25*ir.Second, 2, send)
				report := f.Finish(25 * ir.Second)
				expectEqual(f.t, "the execution count", report.Executed, report.Saved)
				if *longest > 25*ir.Second {
					f.t.Fatalf("the longest latency is %d ms", *longest)
				}
			})
		})
	}
}

func TestExpiryWithoutAnyLink(t *testing.T) {
	f, send := newFixture(t), newSend(gamma)
	send.Timeout = 20 * ir.Second
	f.GetLink("gamma", "beta").IsCut = true
	executed := f.alpha.Send(1, send)[0]
	f.Run(2 * ir.Second)
	f.GetLink("beta", "gamma").IsCut = true
	lost := f.alpha.Send(1, send)[0]
	f.reviseLink("beta", "gamma", func(link *registry.Link) { link.Removed = true })
	expectCode(t, f.alpha.Execute(send)[0].Err, ir.CodeNoPath)
	f.Run(15 * ir.Second)
	if status, _ := f.alpha.GetSourceStatus(lost); status.NoPath == "" || status.Verdict != 0 {
		t.Fatalf("the status before the deadline is %+v", status)
	}
	f.Finish(10 * ir.Second)
	f.expectKeys(alpha, "outcome/", "outcome/gamma/1=executed:;outcome/gamma/2=expired:;")
	expectEqual(t, "the proved verdict", f.Verify(f.Prove(lost)).Outcome.Verdict, ir.VerdictExpired)
	expectEqual(t, "the proved verdict", f.Verify(f.Prove(executed)).Outcome.Verdict, ir.VerdictExecuted)
	expectEqual(t, "the outbox count", len(f.beta.ListOutboxes()), 0)
}

func TestMassExpiryOfMixedTimeouts(t *testing.T) {
	f := newFixture(t)
	f.hub.IsDown = true
	for _, timeout := range []ir.Duration{8000, 4100, 6000, 4100} {
		f.alpha.Send(3000, newPinnedSend(timeout))
	}
	expectEqual(t, "the failure count", f.Finish(20*ir.Second).Failed, 12000)
}

// addSlowLink adds an optimistic link between alpha and beta with a window of two minutes.
func (f *fixture) addSlowLink() {
	slow := *f.Registry.GetProfile(f.GetLink("gamma", "rollup").ID).Link
	slow.ID, slow.Between, slow.ChallengeWindow = 100, [2]ir.LedgerID{alpha, beta}, 2*ir.Minute
	f.Revise(registry.Records{Links: []registry.Link{slow}})
}

func TestFailoverToSlowPathEndsWhenFastPathReturns(t *testing.T) {
	forEachOrdering(t, func(f *fixture, send *ir.Send) {
		f.addSlowLink()
		f.GetLedger("bypass").IsDown = true
		f.GetLink("hub", "beta").Filter = func(*ir.Packet) bool { return false }
		first := f.alpha.Send(100, send)[0]
		f.RunUntil(5*ir.Minute, "the slow alternate path", func() bool { return f.alpha.ReadBatch(100, 1) != nil })
		f.runLoad(ir.Second, 1, send)
		f.GetLink("hub", "beta").Filter = nil
		f.runLoad(20*ir.Second, 1, send)
		f.Settle(10 * ir.Second)
		f.expectVerdict(ir.VerdictExecuted, first)
		f.Finish(10 * ir.Minute)
	})
}

func TestSlowPathIsTakenBeforeDeadline(t *testing.T) {
	f, send := newFixture(t), newSend(beta)
	f.addSlowLink()
	f.hub.IsDown, f.GetLedger("bypass").IsDown, send.Timeout = true, true, 200*ir.Second
	id := f.alpha.Send(1, send)[0]
	f.Finish(10 * ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, id)
}

func TestRetryRateIsBoundedInLongOutage(t *testing.T) {
	f := newFixture(t)
	f.beta.IsDown = true
	f.alpha.Send(4000, newSend(beta))
	f.Run(20 * ir.Minute)
	if overview := f.alpha.GetOverview(f.Now); overview.Totals.Retried > 128 || overview.Height > 200 || overview.Streams[0].OverdueSince == 0 {
		t.Fatalf("%d retries in %d blocks, stream %+v", overview.Totals.Retried, overview.Height, overview.Streams[0])
	}
	f.beta.IsDown = false
	if report := f.Finish(20 * ir.Second); report.Retries > 128 {
		t.Fatalf("%d retries of messages that were only delayed", report.Retries)
	}
}

func TestRacesEndInOneOutcome(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const messageCount, roundSize = 25_000, 250
	for seed := range uint8(4) {
		t.Run(strconv.Itoa(int(seed)), func(t *testing.T) {
			t.Parallel()
			f, verdicts := newSeededFixture(t, seed), map[ir.Verdict]int{}
			f.alpha.OnEvent = func(e *event.Event) {
				if e.Kind == event.Settled {
					verdicts[e.Verdict]++
				}
			}
			for savedCount := 0; savedCount < messageCount; savedCount += roundSize {
				f.raceMessages(uint64(savedCount+1), roundSize)
			}
			report := f.Finish(5 * ir.Minute)
			expectEqual(t, "the settled count", report.Settled, messageCount)
			for _, verdict := range []ir.Verdict{ir.VerdictExecuted, ir.VerdictCancelled, ir.VerdictExpired, ir.VerdictChannelClosed} {
				if verdicts[verdict] < messageCount/100 {
					t.Fatalf("the race is one-sided: %v", verdicts)
				}
			}
		})
	}
}

// raceMessages sends count messages from sequence first on, each with a short timeout, a second
// attempt and a cancellation, over links with random delays and losses.
func (f *fixture) raceMessages(first uint64, count int) {
	for _, ends := range [][2]string{{"hub", "beta"}, {"bypass", "beta"}, {"hub", "alpha"}, {"bypass", "alpha"}} {
		link := f.GetLink(ends[0], ends[1])
		link.Delay, link.Filter = ir.Duration(f.Random.IntN(1500)), func(*ir.Packet) bool { return f.Random.IntN(3) > 0 }
	}
	var sends, requests []ir.Operation
	for index := range uint64(count) {
		send, id := newSend(beta), ir.MessageID{Stream: ir.Stream{Source: alpha, Destination: beta, Application: "script"}, Sequence: first + index}
		send.Timeout, send.Ordered, send.Channel = ir.Duration(800+f.Random.IntN(3000)), index%4 == 0, strconv.FormatUint(id.Sequence/16, 10)
		sends, requests = append(sends, send), append(requests, &ir.Retry{ID: id, Via: []ir.LedgerID{alpha, bypass, beta}}, &ir.Cancel{ID: id})
	}
	f.Random.Shuffle(len(requests), func(i, j int) { requests[i], requests[j] = requests[j], requests[i] })
	f.alpha.Post(sends...)
	for start := 0; start < len(requests); start += count {
		f.Run(ir.Duration(f.Random.IntN(300)))
		f.alpha.Post(requests[start : start+count]...)
	}
}

// The hub's failures from the time without an alternative must not keep it from being tried again.
func TestRecoveredPathIsTriedSoonAfterLongOutage(t *testing.T) {
	f := newFixture(t)
	f.reviseLink("alpha", "bypass", func(link *registry.Link) { link.Paused = true })
	f.GetLink("hub", "beta").Filter = func(*ir.Packet) bool { return false }
	f.GetLink("bypass", "beta").Filter = func(*ir.Packet) bool { return false }
	f.alpha.Send(1, newSend(beta))
	f.Run(8 * ir.Minute)
	f.reviseLink("alpha", "bypass", func(link *registry.Link) { link.Paused = false })
	f.RunUntil(ir.Minute, "the bypass is tried", func() bool { return f.getBypassedCount() > 0 })
	f.GetLink("hub", "beta").Filter = nil
	expectEqual(t, "the execution count", f.Finish(90*ir.Second).Executed, 1)
}
