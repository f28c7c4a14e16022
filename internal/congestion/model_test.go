package congestion

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

const (
	modelStep  ir.Duration = 50
	modelStart ir.Time     = 1_000_000
	// hintLatency is the time in which a hint is flooded.
	hintLatency ir.Duration = 150

	stallDelay, stallSlope = 3.0, 0.8
)

// referenceSources has the weight and the finality delay of each source of the reference network, in 1/1000 and in 100 ms.
var referenceSources = [][2]int{
	{116, 20}, {47, 120}, {46, 8}, {42, 5}, {40, 20}, {33, 4}, {27, 60}, {25, 20}, {23, 4}, {22, 20}, {21, 60}, {20, 120},
	{19, 8}, {19, 30}, {18, 20}, {18, 60}, {17, 20}, {17, 10}, {16, 10}, {16, 10}, {16, 15}, {15, 120}, {14, 60}, {14, 20},
	{14, 30}, {14, 120}, {14, 15}, {13, 120}, {13, 10}, {12, 30}, {12, 20}, {12, 30}, {12, 8}, {12, 10}, {12, 60}, {11, 60},
	{11, 10}, {11, 60}, {11, 30}, {11, 15}, {11, 60}, {10, 120}, {10, 8}, {9, 5}, {8, 20}, {8, 10}, {8, 30}, {8, 10}, {7, 5},
	{7, 20}, {7, 15}, {7, 60}, {6, 8}, {6, 10}, {6, 20}, {6, 120}, {5, 5}, {5, 15}, {5, 120}, {2, 120},
}

// modelProducer holds refused cost and sends it at the rate of the last refusal, as a producer of the Go SDK does.
type modelProducer struct {
	backlog, maxBacklog, rate float64
	resumeAt                  ir.Time
}

// takeBatch adds cost to the backlog, and removes the cost of the next transaction.
func (p *modelProducer) takeBatch(cost float64, now ir.Time) float64 {
	p.backlog += cost
	switch doublingCount := toSeconds(now.Sub(p.resumeAt)) / 1.5; {
	case doublingCount < 0:
		cost = 0
	case doublingCount < 4:
		cost = min(p.backlog, p.rate*math.Exp2(doublingCount*doublingCount)*toSeconds(modelStep))
	default:
		cost = p.backlog
	}
	p.backlog -= cost
	p.maxBacklog = max(p.maxBacklog, p.backlog)
	return cost
}

// modelClient is an open-loop sender. Without a producer, it drops a refused transaction.
type modelClient struct {
	name    string
	getRate func(second float64) float64
	// fractions has the part of its cost that enters each queue of the model.
	fractions map[Queue]float64
	// server is the index of the server that carries its cost.
	server int

	producer *modelProducer
	// isResends makes the cost that of the source's resends, which no limit refuses. isUnrecorded hides it from the table.
	isResends, isUnrecorded bool

	admitted, refused []point
}

type modelSource struct {
	id      ir.LedgerID
	reach   ir.Duration
	clients []*modelClient
	table   Table
	changes []Change
}

type modelEntry struct {
	arrivesAt ir.Time
	// heldTime is the seconds for which a producer has held the entry.
	cost, heldTime float64
	source         *modelSource
	client         *modelClient
}

// modelServer is a FIFO resource. Each of its queues reports its delay, with an error of its own.
type modelServer struct {
	getCapacity func(second float64) float64
	// getExtraDelay, unless nil, returns a delay that does not depend on the load.
	getExtraDelay func(second float64) float64
	// stalls has, by index of a queue, the second at which it is stallDelay late. That delay grows and falls by stallSlope.
	stalls []float64
	// maxPause, unless 0, makes each queue work in bursts, as the processes of a saturated machine do.
	maxPause ir.Duration
	// commitsInBursts makes the server a disk with group commit: all entries of a write leave when it ends.
	commitsInBursts bool
	queues          []Queue

	waiting  []modelEntry
	servedAt ir.Time
	// writeCost is that of the entries in the current write, and writtenCost the part that is done.
	writeCost, writtenCost float64
}

type modelService struct {
	second, cost, wait float64
	client             *modelClient
}

// model is sources with the production Table, and servers whose capacity varies by 20%.
type model struct {
	random   *rand.Rand
	sources  []*modelSource
	servers  []*modelServer
	services []modelService
	// hasNoLimits withholds all hints.
	hasNoLimits bool

	inTransit map[ir.Time][]modelEntry
	hints     map[ir.Time][]Hint
	meters    map[Queue]*Meter
	// pauses has the start and the end of each queue's current pause.
	pauses map[Queue][2]ir.Time
}

func newModel(seed uint64) *model {
	return &model{
		random: rand.New(rand.NewPCG(seed, 0)), inTransit: map[ir.Time][]modelEntry{}, hints: map[ir.Time][]Hint{},
		meters: map[Queue]*Meter{}, pauses: map[Queue][2]ir.Time{},
	}
}

func (m *model) addServer(queueCount int, getCapacity func(float64) float64) *modelServer {
	server := &modelServer{getCapacity: getCapacity}
	for range queueCount {
		queue := Queue{Kind: KindApply, Ledger: ir.LedgerID(len(m.meters) + 1)}
		server.queues, m.meters[queue] = append(server.queues, queue), &Meter{}
	}
	m.servers = append(m.servers, server)
	return server
}

func (m *model) addSource(reach ir.Duration) *modelSource {
	m.sources = append(m.sources, &modelSource{id: ir.LedgerID(len(m.sources) + 1), reach: reach})
	return m.sources[len(m.sources)-1]
}

// addClient sends all cost through the server's first queue, and falling parts of it through up to 11 random others.
func (m *model) addClient(source *modelSource, server *modelServer, getRate func(float64) float64) *modelClient {
	client := &modelClient{
		name: string(rune('a' + len(source.clients))), getRate: getRate, server: slices.Index(m.servers, server),
		fractions: map[Queue]float64{server.queues[0]: 1},
	}
	for rank := range min(len(server.queues)-1, 11) {
		client.fractions[server.queues[1+m.random.IntN(len(server.queues)-1)]] = 1 / float64(rank+1)
	}
	source.clients = append(source.clients, client)
	return client
}

func (m *model) addReferenceSources(server *modelServer, getRate func(float64) float64) {
	for _, described := range referenceSources {
		m.addClient(m.addSource(ir.Duration(100*described[1])), server, func(second float64) float64 {
			return getRate(second) * float64(described[0]) / 1000
		})
	}
}

func getSecond(now ir.Time) float64 { return toSeconds(now.Sub(modelStart)) }

func (m *model) run(duration ir.Duration) {
	for now := modelStart; now < modelStart.Add(duration); now = now.Add(modelStep) {
		for _, source := range m.sources {
			for _, hint := range m.hints[now] {
				if !m.hasNoLimits && slices.ContainsFunc(source.clients, func(c *modelClient) bool { return c.fractions[hint.Queue] > 0 }) {
					source.table.SetHints(hint.Ledger, slices.DeleteFunc([]Hint{hint}, func(h Hint) bool { return h.Delay < MinDelay }), now)
				}
			}
			if now%250 == 0 {
				source.changes = append(source.changes, source.table.Advance(now)...)
			}
			for _, client := range source.clients {
				m.submitTransaction(source, client, now)
			}
		}
		for _, entry := range m.inTransit[now] {
			server := m.servers[entry.client.server]
			server.waiting = append(server.waiting, entry)
			for queue, fraction := range entry.client.fractions {
				m.meters[queue].AddCost(entry.source.id, fraction*entry.cost, now)
			}
		}
		delete(m.inTransit, now)
		delete(m.hints, now)
		for _, server := range m.servers {
			m.serveEntries(server, now)
			m.measureQueues(server, now)
		}
	}
}

func (m *model) submitTransaction(source *modelSource, client *modelClient, now ir.Time) {
	mean := client.getRate(getSecond(now)) * toSeconds(modelStep)
	cost := mean + math.Sqrt(mean)*m.random.NormFloat64()
	if client.producer != nil {
		cost = client.producer.takeBatch(cost, now)
	}
	if cost <= 0 {
		return
	}
	var loads []Load
	for queue, fraction := range client.fractions {
		loads = append(loads, Load{Queue: queue, Cost: fraction * cost, Reach: source.reach})
	}
	if client.isResends {
		if !client.isUnrecorded {
			source.table.RecordResends(loads, now)
		}
		loads = nil
	}
	if refusal := source.table.Check(client.name, loads, now); refusal != nil {
		if p := client.producer; p != nil {
			p.backlog, p.rate, p.resumeAt = p.backlog+cost, refusal.Rate/refusal.Cost*cost, now.Add(refusal.RetryAfter)
		}
		client.refused = append(client.refused, point{now, cost})
		return
	}
	source.table.Charge(client.name, loads, now)
	client.admitted = append(client.admitted, point{now, cost})
	entry := modelEntry{arrivesAt: now.Add(source.reach), cost: cost, source: source, client: client}
	if client.producer != nil { // The rate of such a client is constant.
		entry.heldTime = max(client.producer.backlog+cost/2-mean, 0) / client.getRate(getSecond(now))
	}
	m.inTransit[entry.arrivesAt] = append(m.inTransit[entry.arrivesAt], entry)
}

func (m *model) serveEntries(server *modelServer, now ir.Time) {
	second := getSecond(now)
	budget := server.getCapacity(second) * toSeconds(modelStep) * (1 + 0.1*math.Sin(second) + 0.2*(m.random.Float64()-0.5))
	if server.commitsInBursts {
		budget = server.advanceWrite(budget)
	}
	for budget > 0 && len(server.waiting) > 0 {
		head := &server.waiting[0]
		cost := min(head.cost, budget)
		m.services = append(m.services, modelService{second, cost, toSeconds(now.Sub(head.arrivesAt)) + head.heldTime, head.client})
		if budget, head.cost, server.servedAt = budget-cost, head.cost-cost, now; head.cost == 0 {
			server.waiting = server.waiting[1:]
		}
	}
}

// advanceWrite adds budget to the current write, and returns the write's cost if it has ended.
func (s *modelServer) advanceWrite(budget float64) (committedCost float64) {
	if s.writeCost == 0 {
		for _, entry := range s.waiting {
			s.writeCost += entry.cost
		}
	}
	if s.writtenCost += budget; s.writtenCost >= s.writeCost {
		committedCost, s.writeCost, s.writtenCost = s.writeCost, 0, 0
	}
	return committedCost
}

// measureQueues samples each queue twice per second, with up to 300 ms of scheduling delay.
func (m *model) measureQueues(server *modelServer, now ir.Time) {
	for index, queue := range server.queues {
		if (int(now/ir.Time(modelStep))+index)%10 != 0 {
			continue
		}
		delay := ir.Duration(300 * math.Pow(m.random.Float64(), 3))
		if len(server.waiting) > 0 {
			delay += now.Sub(server.waiting[0].arrivesAt)
		}
		if server.getExtraDelay != nil {
			delay += ir.Duration(1000 * server.getExtraDelay(getSecond(now)))
		}
		if index < len(server.stalls) {
			delay += ir.Duration(1000 * max(stallDelay-stallSlope*math.Abs(getSecond(now)-server.stalls[index]), 0))
		}
		if server.maxPause > 0 && now >= m.pauses[queue][1] {
			duration := ir.Duration(float64(server.maxPause) * math.Pow(m.random.Float64(), 2))
			m.pauses[queue] = [2]ir.Time{now.Add(-ir.Duration(m.random.Int64N(int64(min(duration, 500)) + 1))), now.Add(duration - 250)}
		}
		var pause ir.Duration
		if server.maxPause > 0 {
			pause = now.Sub(m.pauses[queue][0])
		}
		hint := Hint{queue, now, delay + pause, max(now.Sub(server.servedAt), pause) >= 500, m.meters[queue].GetArrivals(now)}
		m.hints[now.Add(hintLatency)] = append(m.hints[now.Add(hintLatency)], hint)
	}
}

// measureService returns the rate and the p99 wait of what was served between two seconds. client may be nil for all.
func (m *model) measureService(client *modelClient, from, to float64) (rate, p99 float64) {
	selected := slices.DeleteFunc(slices.Clone(m.services), func(s modelService) bool {
		return s.second < from || s.second >= to || client != nil && s.client != client
	})
	slices.SortFunc(selected, func(a, b modelService) int { return cmp.Compare(b.wait, a.wait) })
	var total, tail float64
	for _, service := range selected {
		total += service.cost
	}
	for _, service := range selected {
		if p99, tail = service.wait, tail+service.cost; tail > total/100 {
			break
		}
	}
	return total / (to - from), p99
}

// findLastRefusal returns the second of the last refusal of any client, or 0.
func (m *model) findLastRefusal() (second float64) {
	for _, source := range m.sources {
		for _, client := range source.clients {
			if len(client.refused) > 0 {
				second = max(second, getSecond(series(client.refused).getLast().time))
			}
		}
	}
	return second
}

// newStep returns a function with the value during from to to, and otherwise base.
func newStep(base, value, from, to float64) func(float64) float64 {
	return func(second float64) float64 {
		if second >= from && second < to {
			return value
		}
		return base
	}
}

func newConstant(value float64) func(float64) float64 { return newStep(value, 0, 0, 0) }
