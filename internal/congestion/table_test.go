package congestion

import (
	"math"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func expectAtLeast(t *testing.T, name string, actual, limit float64) {
	t.Helper()
	if !(actual >= limit) {
		t.Errorf("%s is %.2f, expected at least %.2f", name, actual, limit)
	}
}

func expectAtMost(t *testing.T, name string, actual, limit float64) {
	t.Helper()
	if !(actual <= limit) {
		t.Errorf("%s is %.2f, expected at most %.2f", name, actual, limit)
	}
}

func TestTwiceTheCapacityKeepsThroughputAndBoundsTheDelay(t *testing.T) {
	const capacity, start, end = 30_000, 15, 315
	for name, test := range map[string]struct {
		seed       uint64
		queueCount int
		extraDelay float64
	}{"one hub": {2, 1, 0}, "one disk behind 10 queues": {3, 10, 0}, "a machine that adds 1 s": {1, 10, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(test.seed)
			server := m.addServer(test.queueCount, newConstant(capacity))
			server.getExtraDelay = newStep(0, test.extraDelay, start, end)
			m.addReferenceSources(server, newStep(capacity/2, 2*capacity, start, end))
			m.run((end + 25) * ir.Second)
			rate, p99 := m.measureService(nil, start+2, end)
			t.Logf("throughput %.2f, p99 %.2f s, last refusal %.0f s after the overload", rate/capacity, p99, m.findLastRefusal()-end)
			expectAtLeast(t, "the throughput", rate, 0.85*capacity)
			expectAtMost(t, "the p99 wait", p99, 3.5) // The slowest 1% are those before the first limits take effect.
			expectAtMost(t, "the last refusal", m.findLastRefusal(), end+15)
		})
	}
}

func TestNoQueueThatGrowsMeansNoRefusal(t *testing.T) {
	for name, test := range map[string]struct{ getRate, getCapacity, getExtraDelay func(float64) float64 }{
		"a tenfold step":      {newStep(3000, 30_000, 10, 60), newConstant(40_000), nil},
		"a stall of 2 s":      {newConstant(30_000), newStep(60_000, 0, 15, 17), nil},
		"an outage of 15 s":   {newConstant(30_000), newStep(60_000, 0, 10, 25), nil},
		"a delay below onset": {newConstant(30_000), newConstant(40_000), newStep(0, 0.45, 10, 60)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(1)
			server := m.addServer(5, test.getCapacity)
			server.getExtraDelay = test.getExtraDelay
			m.addReferenceSources(server, test.getRate)
			m.run(45 * ir.Second)
			expectAtMost(t, "the last refusal", m.findLastRefusal(), 0)
		})
	}
}

func TestLimitThatDoesNotReduceTheDelayIsUndone(t *testing.T) {
	for _, delay := range []float64{1.6, 2.5, 10} {
		m := newModel(1)
		server := m.addServer(5, newConstant(40_000))
		server.getExtraDelay = func(second float64) float64 { return min(max(second-10, 0)/2, delay) }
		m.addReferenceSources(server, newConstant(30_000))
		m.run(120 * ir.Second)
		rate, _ := m.measureService(nil, 40+2*delay, 120)
		expectAtLeast(t, "the throughput", rate, 0.95*30_000)
		expectAtLeast(t, "the last refusal", m.findLastRefusal(), 10)
		expectAtMost(t, "the last refusal", m.findLastRefusal(), 100)
	}
}

// The leaders on a producer's path are late in turn, as on busy machines, and then catch up by themselves.
func TestSuccessiveStallsDoNotCompoundTheirLimits(t *testing.T) {
	const rate = 3000
	for _, reach := range []ir.Duration{500, 2000, 6000} {
		m := newModel(1)
		server := m.addServer(4, newConstant(4*rate/3))
		server.stalls = []float64{20, 28, 36, 44}
		client := m.addClient(m.addSource(reach), server, newConstant(rate))
		client.producer = &modelProducer{}
		for _, queue := range server.queues {
			client.fractions[queue] = 0.8
		}
		m.run(90 * ir.Second)
		t.Logf("reach %d ms: backlog %.1f s, last refusal at %.0f s", reach, client.producer.maxBacklog/rate, m.findLastRefusal())
		expectAtLeast(t, "the last refusal", m.findLastRefusal(), 15)
		expectAtMost(t, "the longest backlog in seconds", client.producer.maxBacklog/rate, 8)
	}
}

func TestClientsWithinTheirShareAreNeverRefused(t *testing.T) {
	const capacity = 10_000
	m := newModel(1)
	server, source := m.addServer(1, newConstant(capacity)), m.addSource(500)
	heavy := m.addClient(source, server, newStep(0, 3*capacity, 10, 90))
	lights := []*modelClient{
		m.addClient(source, server, newConstant(200)), m.addClient(m.addSource(2000), server, newConstant(1500)),
	}
	m.run(90 * ir.Second)
	expectAtLeast(t, "the heavy client's refusal count", float64(len(heavy.refused)), 1)
	for _, light := range lights {
		expectAtMost(t, "a light client's refusal count", float64(len(light.refused)), 0)
		_, p99 := m.measureService(light, 30, 90)
		expectAtMost(t, "a light client's p99 wait", p99, 1.5)
	}
}

func TestLimitedClientsAndSourcesConvergeToEqualRates(t *testing.T) {
	const capacity = 12_000
	m := newModel(1)
	server, shared := m.addServer(1, newConstant(capacity)), m.addSource(500)
	first, second := m.addClient(shared, server, newConstant(20_000)), m.addClient(shared, server, newConstant(5000))
	late := m.addClient(m.addSource(2000), server, newStep(0, 9000, 30, 150))
	m.run(150 * ir.Second)
	for client, expected := range map[*modelClient]float64{first: capacity / 4, second: capacity / 4, late: capacity / 2} {
		rate, _ := m.measureService(client, 100, 150)
		expectAtMost(t, "the relative error of a rate", math.Abs(rate/expected-1), 0.25)
	}
}

func TestIndependentQueuesHaveIndependentLimits(t *testing.T) {
	m := newModel(1)
	source := m.addSource(500)
	slow := m.addClient(source, m.addServer(1, newConstant(50)), newConstant(100))
	fast := m.addClient(source, m.addServer(1, newConstant(10_000)), newConstant(20_000))
	m.run(90 * ir.Second)
	for client, capacity := range map[*modelClient]float64{slow: 50, fast: 10_000} {
		rate, p99 := m.measureService(client, 20, 90)
		expectAtLeast(t, "the throughput", rate, 0.85*capacity)
		expectAtMost(t, "the p99 wait", p99, 5)
	}
}

// measureOverload offers ratio times the capacity of one queue for 40 s, and returns the p99 wait in seconds.
func measureOverload(ratio float64, configure func(*model, *modelSource, *modelServer)) (p99 float64) {
	const capacity, start, end = 1000, 20, 60
	m := newModel(1)
	source, server := m.addSource(500), m.addServer(1, newConstant(capacity))
	client := m.addClient(source, server, newStep(0, ratio*capacity, start, end))
	configure(m, source, server)
	m.run((end + 15) * ir.Second)
	_, p99 = m.measureService(client, start, end+15)
	return p99
}

func TestSaturatedDiskIsLimitedInTime(t *testing.T) {
	p99 := measureOverload(2, func(_ *model, _ *modelSource, server *modelServer) { server.commitsInBursts = true })
	expectAtMost(t, "the p99 wait at a server that commits in bursts", p99, 5)
}

func TestUnrelatedOutageDoesNotDelayALimit(t *testing.T) {
	p99 := measureOverload(1.3, func(m *model, source *modelSource, _ *modelServer) {
		m.addClient(source, m.addServer(1, newStep(1000, 0, 5, 15)), newConstant(100))
	})
	expectAtMost(t, "the p99 wait after an outage of another queue", p99, 3)
}

func TestEarlierPeakDoesNotDelayALimit(t *testing.T) {
	p99 := measureOverload(2, func(m *model, source *modelSource, server *modelServer) {
		server.getCapacity = newStep(1000, 40_000, 0, 18)
		m.addClient(source, server, newStep(0, 20_000, 0, 15))
	})
	expectAtMost(t, "the p99 wait after a load of 20 times the later capacity", p99, 7)
}

// newSlowPeriods returns a capacity that is slowCapacity for duration seconds of each period from second 20 to 80.
func newSlowPeriods(capacity, slowCapacity, duration, period float64) func(float64) float64 {
	return func(second float64) float64 {
		if second >= 20 && second < 80 && math.Mod(second-20, period) < duration {
			return slowCapacity
		}
		return capacity
	}
}

// Producers hold what is refused, so the wait includes their backlog.
func TestLimitsBelowTheCapacityAddNothingToTheTail(t *testing.T) {
	const rate, capacity = 30_000, 55_000
	for name, test := range map[string]struct {
		getCapacity func(float64) float64
		maxPause    ir.Duration
		// refusalsEnd is the second from which no refusal is expected.
		refusalsEnd float64
	}{
		"stalls of 2 s":            {newSlowPeriods(capacity, 0, 2, 10), 0, 0},
		"slow periods of 3 s":      {newSlowPeriods(capacity, rate/5, 3, 15), 0, 75},
		"one slow period of 8 s":   {newSlowPeriods(capacity, rate/3, 8, 60), 0, 38},
		"pauses from the start on": {newConstant(capacity), 2000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, reach := range []ir.Duration{500, 6000} {
				var p99s [2]float64
				for index := range p99s {
					m := newModel(1)
					server := m.addServer(3, test.getCapacity)
					m.hasNoLimits, server.maxPause = index == 1, test.maxPause
					m.addClient(m.addSource(reach), server, newConstant(rate)).producer = &modelProducer{}
					m.run(100 * ir.Second)
					_, p99s[index] = m.measureService(nil, 0, 100)
					expectAtMost(t, "the last refusal", m.findLastRefusal(), test.refusalsEnd)
				}
				expectAtMost(t, "the p99 wait with limits", p99s[0], p99s[1]+0.3)
			}
		})
	}
}

func TestAdvanceReturnsTheStartAndTheEndOfALimit(t *testing.T) {
	m := newModel(1)
	server := m.addServer(1, newConstant(1000))
	client := m.addClient(m.addSource(500), server, newStep(100, 2000, 5, 20))
	m.run(40 * ir.Second)
	if changes := m.sources[0].changes; len(changes) != 2 || changes[0].Queue != server.queues[0] || changes[0].Rate == 0 ||
		changes[1].Queue != server.queues[0] || changes[1].Rate != 0 || changes[1].RefusalCount != len(client.refused) {
		t.Errorf("the changes are %+v, expected a start, and an end with %d refusals", changes, len(client.refused))
	}
}

func TestQueueWithoutAdmissionsOrHintsIsForgotten(t *testing.T) {
	m := newModel(1)
	m.addClient(m.addSource(500), m.addServer(5, newConstant(1000)), newStep(0, 2000, 0, 15))
	m.run(20 * ir.Second)
	table := &m.sources[0].table
	for now := table.now; now < modelStart.Add(60*ir.Second); now = now.Add(500) {
		table.Advance(now)
	}
	expectAtMost(t, "the number of limiters", float64(len(table.limiters)), 0)
}

// The delay of KindCPU is capped, so it need not grow.
func TestLimitOfTheCPURisesSlowlyAndEndsWithinHalfAMinute(t *testing.T) {
	const offeredCost, lateFrom, lateUntil = 200.0, 10 * ir.Second, 40 * ir.Second
	var table Table
	var lastRefusal ir.Duration
	var admitted admittedHistory
	queue := Queue{Kind: KindCPU, Ledger: 1}
	for elapsed := ir.Duration(0); elapsed < 90*ir.Second; elapsed += modelStep {
		now := modelStart.Add(elapsed)
		if elapsed%500 == 0 {
			var hints []Hint
			if elapsed >= lateFrom && elapsed < lateUntil { // The delay varies, because a constant one would be taken as normal.
				hints = append(hints, Hint{Queue: queue, Time: now, Delay: 4000 - elapsed%4000/4})
			}
			table.SetHints(1, hints, now)
			table.Advance(now)
		}
		if loads := []Load{{Queue: queue, Cost: offeredCost, Reach: 500}}; table.Check("client", loads, now) == nil {
			table.Charge("client", loads, now)
			admitted.addCost(offeredCost, now)
		} else {
			lastRefusal = elapsed
		}
		if elapsed == lateUntil+15*ir.Second {
			expectAtMost(t, "the rate 15 s after the last hint", admitted.getRate(rateWindow, now), 1.5*admitted.getRate(meanWindow, now))
		}
	}
	expectAtLeast(t, "the last refusal", toSeconds(lastRefusal), toSeconds(lateUntil)+15)
	expectAtMost(t, "the last refusal", toSeconds(lastRefusal), toSeconds(lateUntil)+30)
}

func TestLateCommitIsNotNamedAsALateApply(t *testing.T) {
	const now = ir.Time(1_000_000)
	commit, apply := Queue{Kind: KindCommit, Ledger: 1}, Queue{Kind: KindApply, Ledger: 1}
	for commitDelay, expected := range map[ir.Duration]Queue{2000: commit, 300: apply} {
		var table Table
		table.SetHints(1, []Hint{{Queue: commit, Time: now, Delay: commitDelay}, {Queue: apply, Time: now, Delay: 2000}}, now)
		table.Advance(now)
		table.limiters[apply].rate = 100
		loads := []Load{{Queue: apply, Cost: 1000}}
		table.Charge("client", loads, now)
		refusal, statuses := table.Check("client", loads, now), table.ListQueues(now)
		if refusal == nil || refusal.Queue != expected || len(statuses) != 1 || statuses[0] != (Status{Queue: expected, Delay: 2000, Rate: 100}) {
			t.Errorf("a commit delay of %d ms gives the refusal %+v and the queues %+v, expected only %+v", commitDelay, refusal, statuses, expected)
		}
	}
}

// A full receiver holds the backlog in its log, and then leaves it in the link, so each of the two is empty in turn.
func TestLinkAndItsReceiverAreOneQueue(t *testing.T) {
	link, commit := Queue{Kind: KindLink, Ledger: 1, Link: 3}, Queue{Kind: KindCommit, Ledger: 2}
	loads := []Load{{Queue: link, Cost: 100, Reach: 200, Receiver: 2}, {Queue: commit, Cost: 100, Reach: 200}}
	var table Table
	var admittedCost float64
	for elapsed := ir.Duration(0); elapsed < 20*ir.Second; elapsed += modelStep {
		now, late := modelStart.Add(elapsed), [2]Queue{link, commit}[elapsed/ir.Second%2]
		if elapsed%500 == 0 {
			for _, queue := range []Queue{late, link, commit} {
				var hints []Hint
				if queue == late && elapsed >= 5*ir.Second {
					hints = append(hints, Hint{Queue: queue, Time: now, Delay: MinDelay + (elapsed-5*ir.Second)/2})
				}
				table.SetHints(queue.Ledger, hints, now)
			}
			table.Advance(now)
		}
		if refusal := table.Check("client", loads, now); refusal == nil {
			table.Charge("client", loads, now)
			if elapsed >= 15*ir.Second {
				admittedCost += 100
			}
		} else if refusal.Queue != late {
			t.Fatalf("the refusal after %d ms names %+v, expected %+v", elapsed, refusal.Queue, late)
		}
	}
	expectAtMost(t, "the admitted rate in the last 5 s", admittedCost/5, 1000)
}

// The queue serves what the previous leader has admitted, of which a new leader has no record.
func TestNewLeaderBehindABacklogKeepsItsCapacity(t *testing.T) {
	var table Table
	queue := Queue{Kind: KindLink, Ledger: 1, Link: 3}
	loads := []Load{{Queue: queue, Cost: 50, Reach: 6000}}
	for elapsed := ir.Duration(0); elapsed < 15*ir.Second; elapsed += modelStep {
		now := modelStart.Add(elapsed)
		if elapsed%500 == 0 {
			table.SetHints(1, []Hint{{Queue: queue, Time: now, Delay: 6000 + elapsed/2}}, now)
			table.Advance(now)
		}
		if table.Check("client", loads, now) == nil {
			table.Charge("client", loads, now)
		}
	}
	expectAtLeast(t, "the limit", table.limiters[queue].rate, 150)
	expectAtMost(t, "the limit", table.limiters[queue].rate, 1000)
}

func TestLongFinalityFillsAQueueOnlyOnce(t *testing.T) {
	p99 := measureOverload(2, func(_ *model, source *modelSource, _ *modelServer) { source.reach = 6 * ir.Second })
	expectAtMost(t, "the p99 wait", p99, 10)
}

// Without a limit, the capacity of ten times the load removes the backlog within a second.
func TestBacklogOfASlowPeriodDrainsAtTheCapacity(t *testing.T) {
	const rate, slowFrom, slowUntil = 1000, 20, 28
	m := newModel(1)
	server := m.addServer(1, newStep(10*rate, rate/4, slowFrom, slowUntil))
	m.addClient(m.addSource(500), server, newConstant(rate)).producer = &modelProducer{}
	m.run(60 * ir.Second)
	expectAtMost(t, "the last refusal after the slow period", m.findLastRefusal()-slowUntil, 5)
}
