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

func TestShortQueueAfterAnOutageSetsNoLimit(t *testing.T) {
	for hasOutage, expectsRefusal := range map[bool]bool{false: true, true: false} {
		m := newModel(1)
		source := m.addSource(500)
		client := m.addClient(source, m.addServer(1, newStep(10_000, 2500, 10, 16)), newConstant(5000))
		if hasOutage {
			source.table.RecordOutage(modelStart)
		}
		if m.run(30 * ir.Second); (len(client.refused) > 0) != expectsRefusal {
			t.Errorf("with hasOutage %t there are %d refusals", hasOutage, len(client.refused))
		}
	}
}

func TestSecondQueueOfAnOverloadIsLimitedSooner(t *testing.T) {
	m := newModel(1)
	source := m.addSource(500)
	first := m.addClient(source, m.addServer(1, newConstant(5000)), newStep(0, 20_000, 5, 20))
	second := m.addClient(source, m.addServer(1, newConstant(5000)), newStep(0, 20_000, 25, 40))
	m.run(40 * ir.Second)
	expectAtMost(t, "the time to the second limit", getSecond(second.refused[0].time)-25, getSecond(first.refused[0].time)-5-0.4)
}

// runCPUOverload offers a constant load for overloadDuration, in the first 30 s of which queue is up to maxDelay late.
func runCPUOverload(queue Queue, maxDelay, overloadDuration ir.Duration) (table Table, admitted admittedHistory, now ir.Time) {
	const offeredCost, lateDuration = 200.0, 30 * ir.Second
	for now = modelStart; now < modelStart.Add(overloadDuration); now = now.Add(modelStep) {
		if elapsed := now.Sub(modelStart); elapsed%500 == 0 {
			var hints []Hint
			if elapsed < lateDuration { // The delay varies, because a constant one would be taken as normal.
				table.RecordCommonDelay(now)
				hints = append(hints, Hint{Queue: queue, Time: now, Delay: maxDelay - elapsed%4000/4})
			}
			table.SetHints(1, hints, now)
			table.Advance(now)
		}
		loads := []Load{{Queue: queue, Cost: offeredCost, Reach: 500}}
		if admitted.addCost(0, now); table.Check("client", loads, now) == nil {
			table.Charge("client", loads, now)
			admitted.addCost(offeredCost, now)
		}
	}
	return table, admitted, now
}

func TestLimitOfTheCPUEndsUnderAConstantLoad(t *testing.T) {
	queue := Queue{Kind: KindCPU, Ledger: 1}
	if table, _, _ := runCPUOverload(queue, 4000, 90*ir.Second); table.HasQueue(queue) {
		t.Error("the limit remains 60 s after the last hint")
	}
}

func TestLimitOfTheCPURisesSlowlyAndEndsAfterTheOverload(t *testing.T) {
	queue := Queue{Kind: KindCPU, Ledger: 1}
	table, admitted, now := runCPUOverload(queue, 1600, 45*ir.Second)
	expectAtMost(t, "the rate 15 s after the last hint", admitted.getRate(now, rateWindow, now), 1.5*admitted.getRate(now, cpuMeanWindow, now))
	if table.Advance(now.Add(15 * ir.Second)); table.HasQueue(queue) {
		t.Error("the limit remains 15 s after its last refusal")
	}
}

// A ledger on a full disk commits nothing for seconds, so almost all of its hints are blocked.
func TestCommonDelayLimitsALateLedgerWithoutEvidenceOfGrowth(t *testing.T) {
	ledger, link := Queue{Kind: KindCommit, Ledger: 1}, Queue{Kind: KindLink, Ledger: 1, Link: 2}
	for name, test := range map[string]struct {
		queue                    Queue
		commonDuration, maxDelay ir.Duration
		expectsRefusal           bool
	}{
		"a lasting common delay":    {ledger, 4000, 4000, true},
		"a single late ledger":      {ledger, 0, 4000, false},
		"a short stall of many":     {ledger, 1800, 4000, false},
		"a delay below normalOnset": {ledger, 4000, 1400, false},
		"a blocked link":            {link, 4000, 4000, false},
	} {
		var table Table
		table.RecordOutage(modelStart)
		loads, isRefused := []Load{{Queue: test.queue, Cost: 100, Reach: 500}}, false
		for elapsed := MinDelay; elapsed < 4000; elapsed += modelStep {
			now := modelStart.Add(elapsed)
			if elapsed%250 == 0 {
				if elapsed <= test.commonDuration {
					table.RecordCommonDelay(now)
				}
				table.SetHints(1, []Hint{{test.queue, now, min(elapsed, test.maxDelay), true, Arrivals{Rate: 4000, Share: 500}}}, now)
				table.Advance(now)
			}
			if table.Check("client", loads, now) != nil {
				isRefused = true
			} else {
				table.Charge("client", loads, now)
			}
		}
		if isRefused != test.expectsRefusal {
			t.Errorf("%s: isRefused is %t after 4 s, expected %t", name, isRefused, test.expectsRefusal)
		}
	}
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
