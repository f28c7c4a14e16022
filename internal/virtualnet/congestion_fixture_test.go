package virtualnet_test

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
)

// The ledgers of a star.
const (
	east ir.LedgerID = 1 + iota
	west
	hub
	sink
	bypass
	slow
)

const sendInterval = 100 * time.Millisecond

// fanOutApplication sends 100 messages to sink for each call.
type fanOutApplication struct{ inbox.Application }

func (fanOutApplication) OnCall(ctx app.Context, call app.Call) (_ []byte, err error) {
	for index := 0; index < 100 && err == nil; index++ {
		policy := app.Policy{ExcludedLedgers: []string{"bypass"}}
		_, err = ctx.Send(app.Send{Destination: "sink", Payload: call.Input, Policy: policy})
	}
	return nil, err
}

// star is a network in which east and west reach sink through hub. east has a second path through bypass,
// whose floor is 2 s higher.
type star struct {
	*virtualnet.Network
	t             *testing.T
	loads         []*load
	decisionTimes map[ir.MessageID]ir.Time
}

// load is an open-loop client that submits a transaction every sendInterval and drops the refused ones.
type load struct {
	isStopped   bool
	refusals    []*ir.Error
	submitTimes map[ir.MessageID]ir.Time
}

func startStar(t *testing.T, sinkLinkOptions string) *star {
	t.Helper()
	t.Parallel()
	description, err := topology.Parse([]byte(`
clients: [{name: heavy}, {name: light}]
ledgers:
  - {name: east, replicas: 4, finality_delay_ms: 1000}
  - {name: west, replicas: 4, finality_delay_ms: 500}
  - {name: hub, replicas: 4, finality_delay_ms: 200}
  - {name: sink, replicas: 4, finality_delay_ms: 200}
  - {name: bypass, replicas: 4, finality_delay_ms: 2200}
  - {name: slow, replicas: 4, finality_delay_ms: 12000}
links:
  - {between: [east, hub], protocol: light_client}
  - {between: [west, hub], protocol: light_client}
  - {between: [slow, hub], protocol: light_client}
  - {between: [east, bypass], protocol: light_client}
  - {between: [bypass, sink], protocol: light_client}
  - {between: [hub, sink], protocol: light_client, ` + sinkLinkOptions + `}`))
	if err != nil {
		t.Fatal(err)
	}
	n := &star{t: t}
	n.Network, err = virtualnet.New(description, virtualnet.Options{
		Seed: 1, Applications: []app.Application{fanOutApplication{}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func (n *star) getTime() ir.Time { return ir.Time(n.World.Now().UnixMilli()) }

func (n *star) getOverview(id ir.LedgerID) inspect.Overview {
	return n.GetGateway(id).GetOverview(n.getTime())
}

// startLoad submits operations as client every sendInterval.
func (n *star) startLoad(source ir.LedgerID, client string, operations ...ir.Operation) *load {
	l := &load{submitTimes: map[ir.MessageID]ir.Time{}}
	n.loads = append(n.loads, l)
	var submitNext func()
	submitNext = func() {
		if l.isStopped {
			return
		}
		now := n.getTime()
		transaction := &ir.ClientTransaction{
			Ledger: source, Sender: client, Sequence: 1, ValidUntil: now.Add(ir.Hour), Operations: operations,
		}
		binary.LittleEndian.PutUint64(transaction.Producer[:], n.World.Random().Uint64())
		digest, _ := transaction.Hash(n.Registry.Network())
		transaction.Signature = n.ClientKeys[client].Sign(digest)
		n.Submit(source, transaction, func(response ir.Response) {
			if response.Err != nil {
				l.refusals = append(l.refusals, response.Err)
			}
			for _, result := range response.Results {
				for _, id := range result.Sent {
					l.submitTimes[id] = now
				}
			}
		})
		n.World.After(sendInterval, submitNext)
	}
	submitNext()
	return l
}

// newSends returns count sends to sink, over the ledgers via if there are any.
func newSends(count int, via ...ir.LedgerID) []ir.Operation {
	send := &ir.Send{Destination: sink, Application: inbox.Name, Payload: []byte("payload"), Via: via}
	return slices.Repeat([]ir.Operation{send}, count)
}

// finishLoads stops the loads, and requires every saved message to execute within timeout.
func (n *star) finishLoads(timeout time.Duration) {
	n.t.Helper()
	for _, l := range n.loads {
		l.isStopped = true
	}
	n.World.RunFor(timeout)
	var block event.Block
	n.decisionTimes = map[ir.MessageID]ir.Time{}
	for _, record := range n.GetGateway(sink).ReadLog(inspect.LogEvents, 0, math.MaxInt32).Records {
		if err := block.Decode(record); err != nil {
			n.t.Fatal(err)
		}
		for _, e := range block.Events {
			if e.Kind == event.Decided && e.Verdict.IsExecuted() {
				n.decisionTimes[e.ID] = block.Time
			}
		}
	}
	for _, l := range n.loads {
		for id := range l.submitTimes {
			if n.decisionTimes[id] == 0 {
				n.t.Fatalf("%v has not executed %s after the load", id, timeout)
			}
		}
	}
}

// expectLatency requires the messages of l that were submitted from start on to reach sink's block within limit.
func (n *star) expectLatency(l *load, start ir.Time, limit ir.Duration) {
	n.t.Helper()
	var longest ir.Duration
	for id, submittedAt := range l.submitTimes {
		if submittedAt >= start {
			longest = max(longest, n.decisionTimes[id].Sub(submittedAt))
		}
	}
	n.t.Logf("%d messages, %d refusals, longest latency %d ms", len(l.submitTimes), len(l.refusals), longest)
	if longest == 0 || longest > limit {
		n.t.Errorf("the longest latency is %d ms, expected 1 to %d ms", longest, limit)
	}
}

func (n *star) expectRange(subject string, actual, lowest, highest int) {
	n.t.Helper()
	if actual < lowest || actual > highest {
		n.t.Errorf("%s is %d, expected %d to %d", subject, actual, lowest, highest)
	}
}

// expectRefusal requires the last refusal of l to have a time to retry and to contain text.
func (n *star) expectRefusal(l *load, text string) {
	n.t.Helper()
	if len(l.refusals) == 0 {
		n.t.Fatal("no transaction was refused")
	}
	if err := l.refusals[len(l.refusals)-1]; err.Code != ir.CodeOverloaded || err.RetryAfter <= 0 ||
		!strings.Contains(err.Detail, text) {
		n.t.Errorf("the refusal is %+v, expected overloaded with a time to retry and %q", err, text)
	}
}
