package retry

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// roundTrip exceeds the timeout over hub or twin by one block.
const roundTrip = 6 * ir.Second

// Each case starts with three unordered messages over hub, one block apart. Probes take the first or the last, so the
// attempts of the second are only its resends.
func TestStateOfAMessage(t *testing.T) {
	for name, test := range map[string]struct {
		applyEvents func(f *fixture)
		expected    string
	}{
		"before its timeout": {func(f *fixture) { f.runBlocks(4 * ir.Second) }, "sent: hub"},
		"after its timeout":  {func(f *fixture) { f.runBlocks(roundTrip) }, "sent: hub twin"},
		"after its timeout, without another path": {func(f *fixture) {
			f.reportFault(ir.LinkStalled, 0, "twin", "far")
			f.runBlocks(ir.Minute)
		}, "overdue: hub"},
		"after its timeout, with a full outbox": {func(f *fixture) {
			f.isOutboxFull = true
			f.runBlocks(roundTrip)
		}, "overdue: hub"},
		"behind a stop": {func(f *fixture) { f.reportFault(ir.LinkStalled, 0, "hub") }, "sent: hub twin"},
		"past a stop": {func(f *fixture) {
			f.runBlocks(3 * ir.Second)
			f.reportFault(ir.LinkStalled, f.block.Time, "hub")
		}, "sent: hub"},
		"behind a stop of a link that its sender has reported as slow": {func(f *fixture) {
			f.ApplyLinkReport(&ir.LinkReport{Link: f.getPath("hub")[1], Reporter: 3, Fault: ir.LinkSlow, Delay: 2 * ir.Second})
			f.runBlocks(3 * ir.Second)
			f.reportFault(ir.LinkUnreachable, f.block.Time, "hub")
		}, "held: hub"},
		"behind a second stop":            {func(f *fixture) { f.runRelapse(maxDelayedSilence - ir.Second) }, "held: hub"},
		"behind a second stop that lasts": {func(f *fixture) { f.runRelapse(maxDelayedSilence + ir.Second) }, "sent: hub twin"},
		"behind a stop, with a queue on the other path": {func(f *fixture) {
			f.reportQueues("twin")
			f.reportFault(ir.LinkStalled, 0, "hub")
			f.runBlocks(maxDelayedSilence - ir.Second)
		}, "held: hub"},
		"behind a stop, while many ledgers are late": {func(f *fixture) {
			f.ApplyLoadReport(&ir.LoadReport{LateLedgers: []ir.LedgerID{5, 6, 7, 8}})
			f.reportFault(ir.LinkStalled, 0, "hub")
			f.runBlocks(maxDelayedSilence - ir.Second)
		}, "held: hub"},
		"behind a stop, while a few other ledgers are late": {func(f *fixture) {
			f.ApplyLoadReport(&ir.LoadReport{LateLedgers: []ir.LedgerID{5, 6, 7}})
			f.reportFault(ir.LinkStalled, 0, "hub")
		}, "sent: hub twin"},
		"behind a stop, after a queue on the other path": {func(f *fixture) {
			f.reportQueues("twin")
			f.reportFault(ir.LinkStalled, 0, "hub")
			f.runBlocks(ir.Second)
			f.reportQueues()
			f.runBlocks(ir.Second)
		}, "sent: hub twin"},
		"after its timeout, behind a queue": {func(f *fixture) {
			f.reportQueues("hub")
			f.runBlocks(maxDelayedSilence)
		}, "overdue: hub"},
		"after a long silence of a hub that is late": {func(f *fixture) {
			f.ApplyLoadReport(&ir.LoadReport{LateLedgers: []ir.LedgerID{3}})
			f.runBlocks(roundTrip + maxDelayedSilence)
		}, "overdue: hub"},
		"after a quarter of its timeout behind a hub that claims to be late": {func(f *fixture) {
			f.ApplyLoadReport(&ir.LoadReport{LateLedgers: []ir.LedgerID{3}})
			f.runBlocks(roundTrip + 30*ir.Second)
		}, "sent: hub twin"},
		"after a long silence, with queues on every path": {func(f *fixture) {
			f.reportQueues("hub", "twin", "far")
			f.runBlocks(roundTrip + maxDelayedSilence)
		}, "sent: hub twin"},
		"after a long silence behind a link that is reported as a minute late": {func(f *fixture) {
			f.ApplyLinkReport(&ir.LinkReport{Link: f.getPath("hub")[1], Reporter: 3, Fault: ir.LinkSlow, Delay: ir.Minute})
			f.runBlocks(roundTrip + maxDelayedSilence)
		}, "sent: hub twin"},
		"behind a stop, before the detour": {func(f *fixture) {
			f.reportFault(ir.LinkStalled, 0, "hub", "twin")
			f.runBlocks(18 * ir.Second)
		}, "held: hub"},
		"behind a stop for as long as the detour adds": {func(f *fixture) {
			f.reportFault(ir.LinkStalled, 0, "hub", "twin")
			f.runBlocks(21 * ir.Second)
		}, "sent: hub far"},
		"behind a stop that has ended": {func(f *fixture) {
			f.reportFault(ir.LinkStalled, 0, "hub", "twin")
			f.runBlocks(10 * ir.Second)
			f.reportFault(0, 0, "hub")
			f.runBlocks(4 * ir.Second)
		}, "sent: hub"},
		"behind a stop when another path resumes just after a search": {func(f *fixture) {
			f.reportFault(ir.LinkStalled, 0, "hub", "twin", "far")
			f.runBlocks(blockInterval)
			f.reportFault(0, 0, "twin")
			f.runBlocks(minSearchInterval + blockInterval)
		}, "sent: hub twin"},
		"behind a slow link": {func(f *fixture) { f.reportFault(ir.LinkSlow, 0, "hub") }, "sent: hub"},
		"lost before an answered attempt, with the only path": {func(f *fixture) {
			f.reportFault(ir.LinkStalled, 0, "twin", "far")
			f.settleMessage(3, f.getLastAttempt(3))
			f.runBlocks(roundTrip)
		}, "sent: hub hub"},
		"lost, with a full outbox": {func(f *fixture) {
			f.isOutboxFull = true
			f.settleMessage(3, f.getLastAttempt(3))
			f.runBlocks(roundTrip)
		}, "queued: hub"},
		"stored behind an older one": {func(f *fixture) {
			for sequence := range uint64(3) {
				f.receiveNotice(sequence+1, f.getLastAttempt(sequence+1), NoticeStored)
			}
			f.runBlocks(roundTrip)
		}, "stored: hub"},
		"stored when the sample settles": {func(f *fixture) {
			for sequence := range uint64(3) {
				f.receiveNotice(sequence+1, f.getLastAttempt(sequence+1), NoticeDeferred)
			}
			f.runBlocks(roundTrip)
			f.settleMessage(1, f.getLastAttempt(1))
			f.runBlocks(minRoundInterval)
		}, "sent: hub hub"},
		"dropped": {func(f *fixture) { f.receiveNotice(2, f.getLastAttempt(2), NoticeDropped) }, "dropped: hub"},
		"dropped for one round": {func(f *fixture) {
			f.settleMessage(1, f.getLastAttempt(1))
			f.settleMessage(3, f.getLastAttempt(3))
			f.receiveNotice(2, f.getLastAttempt(2), NoticeDropped)
			f.runBlocks(roundTrip)
		}, "sent: hub hub"},
		"resent, with a notice of its earlier attempt": {func(f *fixture) {
			f.reportFault(ir.LinkStalled, 0, "hub")
			f.runBlocks(blockInterval)
			f.receiveNotice(2, f.attempts[1][0], NoticeDropped)
		}, "sent: hub twin"},
		"stored and requested": {func(f *fixture) {
			f.receiveNotice(2, f.getLastAttempt(2), NoticeStored)
			_ = f.stream.FindGroup(2).RequestAttempt(2, f.getPath("twin")) // the group has no other request
		}, "sent: hub twin"},
		"stored, with a deferred request": {func(f *fixture) {
			f.receiveNotice(2, f.getLastAttempt(2), NoticeStored)
			f.runBlocks(blockInterval)
			f.DeferAttempt(f.stream.FindGroup(2), 2)
		}, "sent: hub hub"},
		"past its deadline": {func(f *fixture) {
			f.reportFault(ir.LinkStalled, 0, "hub", "twin", "far")
			f.runBlocks(2 * ir.Minute)
		}, "sent: hub settlement"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for range 3 {
				f.saveMessage(2*ir.Minute, 0)
				f.runBlocks(blockInterval)
			}
			test.applyEvents(f)
			if f.runBlocks(blockInterval); f.describeMessage(2) != test.expected {
				t.Fatalf("the message is %q, expected %q", f.describeMessage(2), test.expected)
			}
		})
	}
}

// Each case starts with one message over hub.
func TestConditionOfAPath(t *testing.T) {
	answerProbe := func(f *fixture) {
		f.runBlocks(blockInterval)
		for f.getHubName(f.getLastAttempt(1).Path) != "hub" || f.block.Time.Sub(f.getLastAttempt(1).Time) > blockInterval {
			f.runBlocks(blockInterval)
		}
		f.FinishAnswer(f.stream, getAnswer(f.getLastAttempt(1)))
	}
	for name, test := range map[string]struct {
		applyEvents func(f *fixture)
		expected    condition
	}{
		"no event":    {func(*fixture) {}, conditionWorking},
		"a slow link": {func(f *fixture) { f.reportFault(ir.LinkSlow, 0, "hub") }, conditionDegraded},
		"a stop":      {func(f *fixture) { f.reportFault(ir.LinkUnreachable, 0, "hub") }, conditionDown},
		"a stop of the reverse direction": {func(f *fixture) {
			f.ApplyLinkReport(&ir.LinkReport{Link: f.getPath("hub")[0].Reverse(), Reporter: 1, Fault: ir.LinkStalled})
		}, conditionOneWay},
		"a stop that has ended": {func(f *fixture) {
			f.reportFault(ir.LinkStalled, 0, "hub")
			f.reportFault(0, 0, "hub")
		}, conditionWorking},
		"a stop that a probe refutes": {func(f *fixture) {
			f.reportFault(ir.LinkStalled, 0, "hub")
			f.runBlocks(ir.Second)
			answerProbe(f)
		}, conditionDegraded},
		"a timeout": {func(f *fixture) { f.runBlocks(roundTrip) }, conditionDown},
		"a timeout and a late answer": {func(f *fixture) {
			f.runBlocks(roundTrip)
			f.settleMessage(1, f.attempts[0][0])
		}, conditionDegraded},
		"a timeout and an answered probe after the hold-down": {func(f *fixture) {
			f.runBlocks(roundTrip + minHoldDown)
			answerProbe(f)
		}, conditionWorking},
		"a loss": {func(f *fixture) {
			f.runBlocks(blockInterval)
			f.settleMessage(f.saveMessage(ir.Hour, 0), f.getLastAttempt(1))
			f.runBlocks(roundTrip)
		}, conditionDegraded},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.saveMessage(ir.Hour, 0)
			test.applyEvents(f)
			if actual := f.getCondition(f.stream, f.getPath("hub")); actual != test.expected {
				t.Fatalf("the condition is %d, expected %d", actual, test.expected)
			}
		})
	}
}

func TestSuccessorIsWithheldWhileItsPredecessorWaitsForAResend(t *testing.T) {
	for name, test := range map[string]struct {
		applyEvent func(f *fixture)
		expected   string
	}{
		"sent":    {func(*fixture) {}, "sent: hub"},
		"stored":  {func(f *fixture) { f.receiveNotice(1, f.getLastAttempt(1), NoticeStored) }, "sent: hub"},
		"dropped": {func(f *fixture) { f.receiveNotice(1, f.getLastAttempt(1), NoticeDropped) }, "dropped:"},
		"held":    {func(f *fixture) { f.reportFault(ir.LinkStalled, 0, "hub") }, "withheld:"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.saveMessage(ir.Hour, 0)
			test.applyEvent(f)
			if actual := f.describeMessage(f.saveMessage(ir.Minute, 1)); actual != test.expected {
				t.Fatalf("the successor is %q, expected %q", actual, test.expected)
			}
		})
	}
}

// Three messages time out on the path with a challenge window, behind a stop that holds only the fourth.
func TestOrderOfResendsBehindAStop(t *testing.T) {
	for timeout, expected := range map[ir.Duration][]uint64{ir.Hour: {4, 1, 2, 3}, 55 * ir.Second: {1, 2, 3, 4}} {
		t.Run(timeout.Std().String(), func(t *testing.T) {
			f := newFixture(t)
			f.reportFault(ir.LinkStalled, 0, "hub", "twin")
			f.runBlocks(21 * ir.Second)
			for range 3 {
				f.saveMessage(timeout, 0)
			}
			f.runBlocks(10 * ir.Second)
			f.saveMessage(timeout, 0)
			f.runBlocks(20 * ir.Second)
			f.reportFault(ir.LinkStalled, f.block.Time.Add(-20*ir.Second), "far")
			f.runBlocks(19 * ir.Second)
			f.reportFault(0, 0, "hub")
			f.runBlocks(minSearchInterval + blockInterval)
			if resent := f.repeatedSequences[len(f.repeatedSequences)-4:]; !slices.Equal(resent, expected) {
				t.Fatalf("the order of the resends is %v, expected %v", resent, expected)
			}
		})
	}
}

func TestSlowLinkIsLeftOnlyForAPathWithoutAQueue(t *testing.T) {
	for queuedHub, expected := range map[string]string{"hub": "twin", "twin": "hub"} {
		f := newFixture(t)
		f.reportQueues(queuedHub)
		f.ApplyLinkReport(&ir.LinkReport{Link: f.getPath("hub")[1], Reporter: 3, Fault: ir.LinkSlow, Delay: 2 * ir.Second})
		sequence := f.saveMessage(ir.Hour, 0)
		if f.runBlocks(4 * ir.Second); f.describeMessage(sequence) != "sent: "+expected {
			t.Errorf("with a queue at %s the message is %q, expected one attempt over %s", queuedHub, f.describeMessage(sequence), expected)
		}
	}
}

func TestSlowAcknowledgementsCauseNoDetour(t *testing.T) {
	f := newFixture(t)
	f.reportFault(ir.LinkStalled, 0, "twin")
	f.ApplyLinkReport(&ir.LinkReport{Link: f.getPath("hub")[1].Reverse(), Reporter: 2, Fault: ir.LinkSlow, Delay: ir.Minute})
	if actual := f.describeMessage(f.saveMessage(ir.Hour, 0)); actual != "sent: hub" {
		t.Fatalf("the message is %q, expected %q", actual, "sent: hub")
	}
}

func TestOnlyManyDuplicatesSlowTheResends(t *testing.T) {
	for duplicateCount, expectsReduction := range map[uint64]bool{10: false, 1500: true} {
		f := newFixture(t)
		for range 8000 {
			f.saveMessage(ir.Hour, 0)
		}
		f.reportFault(ir.LinkStalled, 0, "hub")
		f.runBlocks(2 * blockInterval)
		pace := f.state.Budget.Paces[f.getPath("twin")[0]]
		rate := pace.Rate.PerSecond
		for sequence := range duplicateCount {
			f.settleMessage(sequence+1, f.attempts[sequence][0])
		}
		if f.runBlocks(blockInterval); (pace.Rate.PerSecond < rate) != expectsReduction {
			t.Errorf("%d duplicates change the rate from %d to %d", duplicateCount, rate, pace.Rate.PerSecond)
		}
	}
}

func TestReportInEveryBlockCausesOneSearchPerInterval(t *testing.T) {
	f := newFixture(t)
	group := f.stream.FindGroup(f.saveMessage(ir.Hour, 0))
	searchTimes := map[ir.Time]bool{}
	for range 4 * minSearchInterval / blockInterval {
		f.reportFault(ir.LinkSlow, 0, "hub", "twin")
		f.runBlocks(blockInterval)
		searchTimes[group.Search.At] = true
	}
	if len(searchTimes) != 4 {
		t.Fatalf("the group has made %d searches, expected 4", len(searchTimes))
	}
	f.reportFault(ir.LinkSlow, 0, "hub")
	f.runBlocks(blockInterval)
	f.reportFault(ir.LinkStalled, 0, "hub")
	if hubName := f.getHubName(f.getLastAttempt(f.saveMessage(ir.Hour, 0)).Path); hubName != "twin" {
		t.Fatalf("a new message takes %s right after the stop of its route, expected twin", hubName)
	}
}

// reopen replaces the scheduler's state with its decoded encoding, as a restart of the replica does.
func (f *fixture) reopen() {
	type saved struct {
		State  *State
		Stream *Stream
	}
	var decoded saved
	encoded, err := json.Marshal(saved{f.state, f.stream})
	if err == nil {
		err = json.Unmarshal(encoded, &decoded)
	}
	if err != nil {
		f.t.Fatal(err)
	}
	id := f.stream.id
	f.Scheduler, f.stream = NewScheduler(f.block, decoded.State), decoded.Stream
	f.AddStream(f.stream, id, f)
}

// applyRandomEvent applies one event. An acknowledgement may answer any earlier attempt, as a replayed one does.
func (f *fixture) applyRandomEvent(random *rand.Rand) {
	hubName, sequence := []string{"hub", "twin", "far"}[random.IntN(3)], 1+random.Uint64N(uint64(len(f.messages)))
	attempts, group := f.attempts[sequence-1], f.stream.FindGroup(sequence)
	switch kind := random.IntN(16); {
	case kind < 5:
		f.saveMessage(30*ir.Second<<random.IntN(8), uint64(random.IntN(2))*sequence)
	case kind < 7:
		f.reportFault(ir.LinkFault(random.IntN(2)*random.IntN(4)), f.block.Time.Add(-ir.Duration(random.IntN(9000))), hubName)
	case kind == 7:
		f.isOutboxFull = random.IntN(4) == 0
	case kind == 8:
		f.RefreshRoutes()
	case group == nil || len(attempts) == 0:
	case kind == 9:
		_ = group.RequestAttempt(sequence, ir.Path{}) // a request without a path is never refused
	case kind == 10:
		f.ParkChannelEnd(f.stream, sequence)
	case kind < 13:
		f.settleMessage(sequence, attempts[random.IntN(len(attempts))])
	default:
		f.receiveNotice(sequence, attempts[random.IntN(len(attempts))], Notice(random.IntN(3)))
	}
}

// After the random events, the reports stay as they are, and each new attempt over hub or a settlement link settles its
// message. A scheduler that is reopened in every block must make the same attempts.
func TestEveryMessageSettlesAfterRandomEvents(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var fixtures [2]*fixture
			for index := range fixtures {
				f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
				f.saveMessage(ir.Hour, 0)
				for range 300 {
					f.applyRandomEvent(random)
					if duration := ir.Duration(random.IntN(2) * random.IntN(1500)); duration > 0 {
						if f.runBlocks(duration); index == 1 {
							f.reopen()
						}
					}
				}
				f.settleOverHub(5 * ir.Minute)
				fixtures[index] = f
			}
			if !slices.EqualFunc(fixtures[0].attempts, fixtures[1].attempts, slices.Equal) {
				t.Fatal("the reopened scheduler has made other attempts")
			}
		})
	}
}

// settleOverHub answers each new attempt over hub or a settlement link until the scheduler is idle.
func (f *fixture) settleOverHub(timeout ir.Duration) {
	f.isOutboxFull = false
	for end := f.block.Time.Add(timeout); f.GetNextWake() != ir.Never && f.block.Time < end; {
		start := f.block.Time
		f.runBlocks(ir.Second)
		for index, attempts := range f.attempts {
			for _, attempt := range attempts {
				if attempt.Time >= start && slices.Contains([]string{"hub", "settlement"}, f.getHubName(attempt.Path)) {
					f.settleMessage(uint64(index+1), attempt)
				}
			}
		}
	}
	for index := range f.messages {
		if sequence := uint64(index + 1); f.stream.FindGroup(sequence) != nil {
			f.t.Fatalf("message %d is %q after %d ms", sequence, f.describeMessage(sequence), timeout)
		}
	}
}
