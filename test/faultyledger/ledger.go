// Package faultyledger serves the write methods of the API from a real gateway, behind seeded refusals, leader changes
// and lost answers. The tests of both SDKs send ordered messages to it, and Ledger.Check judges their results.
package faultyledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
	"github.com/fallowmere/hopgate/registry"
)

// faultTickCount is the number of ticks after which a Ledger injects no fault.
const faultTickCount = 600

// Workload describes the messages that a test sends from ledger A to ledger B.
type Workload struct {
	Seed uint64 `json:"seed"`
	// ChannelCount ordered channels get at least MessageCount messages each.
	ChannelCount int `json:"channelCount"`
	MessageCount int `json:"messageCount"`
	// HasKeys makes each payload the idempotency key of its message.
	HasKeys bool `json:"hasKeys"`
	// InvalidCount messages are first sent with a timeout below their path's floor.
	InvalidCount int `json:"invalidCount"`
}

// fault is the treatment of a transmission, or the condition of the ledger for a period.
type fault int

const (
	faultNone fault = iota
	faultOverloaded
	faultRetryRate
	// faultFinalRefusal is a refusal of the whole transaction that the SDKs do not repeat.
	faultFinalRefusal
	faultLostRequest
	faultLostAnswer
	// faultDelayedRequest submits the transaction after its sender has lost the connection.
	faultDelayedRequest
	faultLeaderChange
	// faultLostBlocks is a leader change that drops the blocks that are not final.
	faultLostBlocks
	faultPause
	// faultCompetingSends uses up the client's rate limits and backlog with unordered messages, just before the transaction.
	faultCompetingSends
	faultCount
)

// Ledger is the source A of a network with the ledgers A and B. Each of its replicas leads.
type Ledger struct {
	hopgatev1connect.UnimplementedLedgerServiceHandler
	Workload Workload

	t       testing.TB
	mutex   sync.Mutex
	network *gatewaytest.Network
	source  *gatewaytest.Ledger
	random  *rand.Rand
	// answerInterval delays the answers of a stream, so that its sender transmits more before it learns of a refusal.
	answerInterval time.Duration
	// faults are those that the seed enables.
	faults []fault
	// hasHandovers is set from EnableHandovers until faultTickCount.
	hasHandovers bool
	tickCount    int
	// periodFault applies to every transmission before periodEndTick.
	periodFault   fault
	periodEndTick int
	// delayed maps a tick to the transactions that arrive at it.
	delayed     map[int][][]byte
	connections map[*connection]bool
	record      record
}

// New returns the ledger of seed. prepare may change the manifest, and gets the keys.
func New(t testing.TB, seed uint64, prepare func(*topology.Network)) *Ledger {
	random := rand.New(rand.NewPCG(seed, 0))
	drawValue := func(values ...int) int { return values[random.IntN(len(values))] }
	l := &Ledger{t: t, random: random, delayed: map[int][][]byte{}, connections: map[*connection]bool{}}
	l.Workload = Workload{
		Seed: seed, ChannelCount: drawValue(1, 1, 3, 80), HasKeys: random.IntN(3) == 0, InvalidCount: drawValue(0, 0, 3, 200),
	}
	l.Workload.MessageCount = 400 / l.Workload.ChannelCount
	l.Workload.InvalidCount = min(l.Workload.InvalidCount, 3*l.Workload.ChannelCount) // Each costs its channel a round.
	l.answerInterval = time.Duration(drawValue(10, 200, 500)) * time.Millisecond
	description, err := topology.Parse(fmt.Appendf(nil, `
ledgers:
  - {name: A, replicas: 4, finality_delay_ms: %d, rate_limit: %d, limits: {backlog_bytes: %d}}
  - {name: B, replicas: 4, finality_delay_ms: 500}
links: [{between: [A, B], protocol: light_client, rate_limit: %d}]
clients: [{name: other}] # A link shares its rate_limit only among several clients.`,
		drawValue(0, 0, 100, 600), drawValue(0, 0, 40), drawValue(16<<10, 1<<30, 1<<30), drawValue(0, 4, 10)))
	if err != nil {
		t.Fatal(err)
	}
	l.network = gatewaytest.NewFromConfig(t, gatewaytest.Config{
		Seed: seed, Topology: description, Prepare: prepare,
		Applications: []app.Application{inbox.Application{}}, ShadowApplications: []app.Application{inbox.Application{}},
	})
	l.source = l.network.GetLedger("A")
	l.source.OnBlock = l.record.addBlock
	for candidate := faultNone + 1; candidate < faultCount; candidate++ {
		if random.IntN(2) == 0 {
			l.faults = append(l.faults, candidate)
		}
	}
	return l
}

// drawFault returns an enabled fault with a probability of 1 in divisor.
func (l *Ledger) drawFault(divisor int) fault {
	if l.tickCount >= faultTickCount || len(l.faults) == 0 || l.random.IntN(divisor) > 0 {
		return faultNone
	}
	return l.faults[l.random.IntN(len(l.faults))]
}

// EndFaults disables the faults of the seed. Its limits remain.
func (l *Ledger) EndFaults() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.faults = nil
}

// EnableHandovers adds changes of the leader that the streams of SubmitStream outlast.
func (l *Ledger) EnableHandovers() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasHandovers = true
}

// handOver sometimes drops the blocks that are not final, whose transactions then get no answer.
func (l *Ledger) handOver() {
	if l.source.ChangeLeader(); l.random.IntN(4) == 0 {
		l.source.DiscardPending()
	}
	for deposed := range l.connections {
		deposed.isDeposed = true
	}
}

// Step advances the ledger by gatewaytest.Tick. The streams of SubmitStream need its calls.
func (l *Ledger) Step() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runTick()
}

func (l *Ledger) runTick() {
	l.hasHandovers = l.hasHandovers && l.tickCount < faultTickCount
	if l.tickCount++; l.tickCount >= l.periodEndTick {
		l.periodFault, l.periodEndTick = l.drawFault(2), l.tickCount+1+l.random.IntN(80)
		if record := *l.network.Registry.GetLedger(l.source.ID); record.Paused != (l.periodFault == faultPause) {
			record.Paused = !record.Paused
			l.network.Revise(registry.Records{Ledgers: []registry.Ledger{record}})
		}
	}
	for _, transaction := range l.delayed[l.tickCount] {
		_ = l.source.Submit(transaction, nil) // Its sender cannot get the refusal.
	}
	delete(l.delayed, l.tickCount)
	l.network.Step()
}

// submitTransaction handles a transmission over c. It calls answer once, unless c ends first.
func (l *Ledger) submitTransaction(c *connection, transaction []byte, answer func(ir.Response)) {
	selected := l.periodFault
	if selected == faultNone || selected == faultPause {
		selected = l.drawFault(6)
	}
	switch selected {
	case faultOverloaded:
		answer(ir.Response{Err: ir.Errorf(ir.CodeOverloaded, "injected")})
		return
	case faultFinalRefusal:
		answer(ir.Response{Err: ir.Errorf(ir.CodeBacklogFull, "injected")})
		return
	case faultRetryRate:
		answer(ir.Response{Err: &ir.Error{
			Code: ir.CodeRateLimited, Detail: "injected", RetryAfter: ir.Duration(1 + l.random.IntN(200)), RetryRate: uint32(10 + l.random.IntN(500)),
		}})
		return
	case faultLostRequest:
		c.end()
		return
	case faultDelayedRequest:
		arrivalTick := l.tickCount + 1 + l.random.IntN(150)
		l.delayed[arrivalTick] = append(l.delayed[arrivalTick], slices.Clone(transaction))
		c.end()
		return
	case faultCompetingSends:
		sends := slices.Repeat([]ir.Operation{&ir.Send{Destination: l.network.GetLedger("B").ID, Application: inbox.Name}}, 40)
		l.source.Include(l.source.Sign(ir.ClientTransaction{
			Producer: l.source.NewProducer(), Sequence: 1, IsScoped: true, Operations: sends,
		}), nil)
	case faultLostAnswer:
		answer = func(ir.Response) { c.end() }
	}
	if refusal := l.source.Submit(transaction, answer); refusal != nil {
		answer(ir.Response{Err: refusal})
	}
	if selected == faultLeaderChange || selected == faultLostBlocks {
		if l.source.ChangeLeader(); selected == faultLostBlocks {
			l.source.DiscardPending()
		}
		for ended := range l.connections {
			ended.end()
		}
	}
}
