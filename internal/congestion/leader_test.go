package congestion

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

func TestLedgerCanReportOnlyOnItself(t *testing.T) {
	current, own := newRegistry(t), ir.CongestionHint{Ledger: hub, Link: sourceToHub, Rate: 50}
	for name, test := range map[string]struct {
		replica string
		hints   Hints
		isValid bool
	}{
		"its inbound link":     {"hub-r2", Hints{own, own}, true},
		"from another ledger":  {"rollup-r1", Hints{own}, false},
		"from a relayer":       {current.GetLedger(hub).Relayers[0], Hints{own}, false},
		"about another ledger": {"hub-r1", Hints{own, {Ledger: rollup, Rate: 50}}, false},
		"its outbound link":    {"hub-r1", Hints{{Ledger: hub, Link: hubToRollup}}, false},
		"an unknown link":      {"hub-r1", Hints{{Ledger: hub, Link: 100}}, false},
		"an unknown ledger":    {"hub-r1", Hints{{Ledger: 9}}, false},
		"a change of path":     {"hub-r1", Hints{{Ledger: hub, ExtraFloor: ir.Hour}}, false},
		"no hints":             {"hub-r1", nil, false},
	} {
		var leader Leader
		err := leader.ReceiveReport(current, test.replica, (&ir.CongestionNotice{Hints: test.hints}).Encode(),
			startTime)
		var expected []byte
		if test.isValid {
			expected = (&ir.CongestionNotice{Hints: Hints{own}}).Encode()
		}
		notice := leader.Update(current, source, Sample{}, startTime).Transaction
		if (err == nil) != test.isValid || !slices.Equal(notice, expected) {
			t.Errorf("%s: the error is %v and the notice %x, expected the notice %x", name, err, notice, expected)
		}
		if test.isValid && (leader.AdmitNotice(notice) != nil || leader.AdmitNotice(notice) == nil) {
			t.Errorf("%s: the notice is not admitted exactly once", name)
		}
	}
}

// runLink gives hub a batch of 10 packets every 20 ms for 10 s, unless getWait is negative. It returns the
// lowest rate and the longest delay that hub reports to source.
func runLink(t *testing.T, getWait func(elapsed ir.Duration) ir.Duration) (rate uint64, delay ir.Duration) {
	current, leader := newRegistry(t), Leader{}
	attempt := ir.Attempt{Kind: ir.KindDeliver, Path: ir.NewPath(sourceToHub)}
	packets := slices.Repeat([]ir.RawPacket{{Attempt: attempt}}, 10)
	for elapsed := ir.Duration(0); elapsed < 10*ir.Second; elapsed += 20 {
		now := startTime.Add(elapsed)
		if wait := getWait(elapsed); wait >= 0 {
			leader.Monitor.AddBatch(current, sourceToHub.Sublink(0), packets, now.Add(-wait), now)
		}
		if elapsed%statemachine.LoadInterval != 0 || len(leader.Update(current, hub, Sample{}, now).Recipients) == 0 {
			continue
		}
		for _, hint := range leader.reports[hub].hints {
			if delay = max(delay, hint.Delay); hint.Rate > 0 && (rate == 0 || hint.Rate < rate) {
				rate = hint.Rate
			}
		}
	}
	return rate, delay
}

func TestOnlyAGrowingOrLastingDelayCausesALimit(t *testing.T) {
	for name, test := range map[string]struct {
		getWait              func(elapsed ir.Duration) ir.Duration
		hasLimit, isReported bool
	}{
		"jitter":           {func(elapsed ir.Duration) ir.Duration { return elapsed % 300 }, false, false},
		"clock skew":       {func(ir.Duration) ir.Duration { return 800 }, false, false},
		"a busy machine":   {func(elapsed ir.Duration) ir.Duration { return min(elapsed/4, 450) }, false, false},
		"overload":         {func(elapsed ir.Duration) ir.Duration { return elapsed / 2 }, true, true},
		"a standing queue": {func(elapsed ir.Duration) ir.Duration { return min(elapsed, 1200) }, true, true},
		"a short stall": {func(elapsed ir.Duration) ir.Duration {
			if elapsed > 2000 && elapsed < 2900 {
				return -1
			}
			return max(3800-elapsed, 0) * min(elapsed/2900, 1)
		}, false, false},
		"an outage": {func(elapsed ir.Duration) ir.Duration {
			if elapsed < 4000 {
				return -1
			}
			return max(8000-elapsed, 0)
		}, false, true},
		"later batches behind an outage's backlog": {func(elapsed ir.Duration) ir.Duration {
			if elapsed < 4000 {
				return min(1000-elapsed, 0)
			}
			return 3000 - (elapsed-4000)/10
		}, false, true},
	} {
		if rate, delay := runLink(t, test.getWait); (rate > 0) != test.hasLimit || (delay > 0) != test.isReported {
			t.Errorf("%s: the reported rate is %d and the delay %d ms", name, rate, delay)
		}
	}
}

// BenchmarkMonitor measures the cost per packet on a leader that is not late.
func BenchmarkMonitor(b *testing.B) {
	current, leader := newRegistry(b), Leader{}
	packets := slices.Repeat([]ir.RawPacket{
		{Attempt: ir.Attempt{Path: ir.NewPath(sourceToHub)}}, {Attempt: ir.Attempt{Path: ir.NewPath(sourceToHub,
			hubToRollup)}},
	}, 5)
	for index := 0; index < b.N; index += len(packets) {
		now := startTime.Add(ir.Duration(index))
		leader.Monitor.AddBatch(current, sourceToHub.Sublink(0), packets, now, now)
		if index%int(statemachine.LoadInterval) == 0 {
			leader.Update(current, hub, Sample{}, now)
		}
	}
}
