package schedule

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

const (
	testInterval = 120 * time.Millisecond
	// firstTick is a tick of the grid with origin 0.
	firstTick         = 100 * testInterval
	testTime  ir.Time = 1 << 40
)

var sendTiming = statemachine.Timing{StartsMessages: true}

// newBusyScheduler returns a scheduler that has closed a block with a send at firstTick.
func newBusyScheduler() *Scheduler {
	s := NewScheduler(Config{Interval: testInterval, GetLoad: func() Load { return Load{} }}, 0)
	for _, tick := range []time.Duration{firstTick - testInterval, firstTick} {
		s.AddTransaction(&sendTiming, 1, tick-time.Millisecond, testTime)
		s.RecordBlock(tick, false)
	}
	return &s
}

func newBatchTiming(hopCount int, overhead time.Duration) *statemachine.Timing {
	timing := &statemachine.Timing{HasNoOutput: hopCount == 0}
	timing.FloorTimes[hopCount] = testTime.Add(-ir.Duration(overhead.Milliseconds()))
	return timing
}

func TestTransactionGetsTheLastBlockWithinItsBudget(t *testing.T) {
	const subtick, arrivalBudget = testInterval / subtickCount, testInterval * arrivalBudgetPercent / 100
	const early, late = 25 * time.Millisecond, testInterval + 9*time.Millisecond
	for name, test := range map[string]struct {
		timing               *statemachine.Timing
		admittedAt, expected time.Duration
		isInterim            bool
	}{
		"send":                     {&sendTiming, early, testInterval, false},
		"send that missed a tick":  {&sendTiming, late, late, false},
		"other after a tick":       {&statemachine.Timing{}, late, 2 * testInterval, false},
		"other on an idle ledger":  {&statemachine.Timing{}, 1000 * time.Millisecond, 1000 * time.Millisecond, false},
		"deferrable":               {&statemachine.Timing{IsDeferrable: true}, early, early + maxDeferral, false},
		"transit with slack":       {newBatchTiming(1, 0), early, testInterval, false},
		"transit with 3 hops left": {newBatchTiming(3, 30*time.Millisecond), early, subtick, false},
		"late transit":             {newBatchTiming(1, time.Hour), early, subtick, false},
		"last hop with slack":      {newBatchTiming(0, 0), testInterval / 2, testInterval, false},
		"last hop near its budget": {newBatchTiming(0, arrivalBudget-early), early, 2 * early, true},
		"late last hop": {
			newBatchTiming(0, time.Second), time.Millisecond, testInterval * interimGapPercent / 100, true,
		},
		"late last hop before a tick": {newBatchTiming(0, time.Second), testInterval - 1, testInterval, false},
	} {
		s, now := newBusyScheduler(), firstTick+test.admittedAt
		closeAt, isInterim := s.ChooseBlock(s.AddTransaction(test.timing, 1, now, testTime), now)
		if closeAt-firstTick != test.expected || isInterim != test.isInterim {
			t.Errorf("%s: the block closes %s after the tick with isInterim %t, expected %s and %t",
				name, closeAt-firstTick, isInterim, test.expected, test.isInterim)
		}
	}
}

// Floor times come from unverified bytes, so no value may raise the rate of blocks beyond the grid's.
func TestBlockRateIsBoundedForAnyFloorTimes(t *testing.T) {
	const duration = 100 * testInterval
	s, random := newBusyScheduler(), rand.New(rand.NewPCG(1, 2))
	pending, blockCounts := Deadlines{Never, Never}, map[bool]time.Duration{}
	for now := firstTick; now < firstTick+duration; now += time.Millisecond {
		timing := statemachine.Timing{HasNoOutput: random.IntN(2) == 0, StartsMessages: random.IntN(9) == 0}
		timing.FloorTimes[random.IntN(ir.MaxHops)] = ir.Time(random.Uint64())
		added := s.AddTransaction(&timing, 1, now, testTime)
		if added.Regular > now+testInterval {
			t.Fatalf("a transaction waits %s, expected at most %s", added.Regular-now, testInterval)
		}
		pending = Deadlines{min(pending.Regular, added.Regular), min(pending.Interim, added.Interim)}
		if closeAt, isInterim := s.ChooseBlock(pending, now); closeAt <= now {
			s.RecordBlock(now, isInterim)
			blockCounts[isInterim]++
			if pending.Interim = Never; !isInterim {
				pending.Regular = Never
			}
		}
	}
	if blockCounts[false] > 100*subtickCount || blockCounts[true] > 100*100/interimGapPercent {
		t.Errorf("100 intervals have %d regular and %d interim blocks", blockCounts[false], blockCounts[true])
	}
}

func TestSmallTransactionDoesNotTakeTheTickOfLateBatch(t *testing.T) {
	s, now := newBusyScheduler(), firstTick+5*time.Millisecond
	for index, expected := range []time.Duration{now, firstTick + testInterval} {
		if dueAt := s.AddTransaction(&sendTiming, 100, now, testTime).Regular; dueAt != expected {
			t.Errorf("late batch %d is due %s after the tick, expected %s", index, dueAt-firstTick, expected-firstTick)
		}
	}
}

func TestSenderFollowsItsReceiversWithinABoundAndDoesNotPassThatOn(t *testing.T) {
	s := newBusyScheduler()
	for index, step := range []struct {
		level    int
		expected time.Duration
	}{{3, testInterval * 160 / 100}, {255, testInterval * 280 / 100}, {0, testInterval}} {
		s.FollowReceivers(step.level)
		s.RecordBlock(firstTick+time.Duration(index+1)*2*testInterval, false)
		if s.GetInterval() != step.expected || s.GetSenderLevel() != 0 {
			t.Errorf("for level %d the interval is %s and the senders' level %d, expected %s and 0", step.level, s.GetInterval(), s.GetSenderLevel(), step.expected)
		}
	}
}
