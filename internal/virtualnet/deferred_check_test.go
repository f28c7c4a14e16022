package virtualnet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
)

// forger submits deliveries with altered evidence to beta, and records their refusals.
type forger struct {
	env       actor.Environment
	forgeries [][]byte
	refusals  []ir.Code
}

func (*forger) Start()            {}
func (*forger) Disconnect(string) {}

func (f *forger) Receive(_ string, frame []byte) {
	if reply, err := clientwire.DecodeReply(frame); err == nil && reply.Err != nil {
		f.refusals = append(f.refusals, reply.Err.Code)
	}
}

// observedGateway counts deferred checks, and records the transactions in the log.
type observedGateway struct {
	*gateway.Gateway
	network *forgedPair
}

func (g observedGateway) AdmitUnverified(transaction []byte, now ir.Time) statemachine.Admission {
	admission := g.Gateway.AdmitUnverified(transaction, now)
	if admission.Deferred != nil {
		g.network.isDeferred[string(transaction)] = true
	}
	return admission
}

func (g observedGateway) Prepare(blocks ...statemachine.Block) []any {
	for _, block := range blocks {
		for _, transaction := range block.Transactions {
			g.network.isLogged[string(transaction)] = true
		}
	}
	return g.Gateway.Prepare(blocks...)
}

type forgedPair struct {
	pair
	forger               forger
	isDeferred, isLogged map[string]bool
	sentCounts           [beta + 1]uint64
}

func startForgedPair(t *testing.T) *forgedPair {
	n := &forgedPair{pair: pair{t: t}, isDeferred: map[string]bool{}, isLogged: map[string]bool{}}
	description, err := topology.Parse([]byte(`
ledgers: [{name: alpha, replicas: 4, finality_delay_ms: 200}, {name: beta, replicas: 4, finality_delay_ms: 2000}]
links: [{between: [alpha, beta], protocol: light_client}]`))
	n.requireNoError(err)
	n.Network, err = virtualnet.New(description, virtualnet.Options{
		Seed: 1, Applications: []app.Application{inbox.Application{}},
		ConfigureReplica: func(_ string, config *ledger.Config) {
			open := config.Open
			config.Open = func(store statemachine.Store) (statemachine.Machine, error) {
				machine, err := open(store)
				return observedGateway{machine.(*gateway.Gateway), n}, err
			}
		},
	})
	n.requireNoError(err)
	n.World.Start("forger", func(env actor.Environment) actor.Actor {
		n.forger.env = env
		return &n.forger
	})
	n.World.RunFor(10 * time.Second)
	return n
}

// sendMessage requires that the send gets its own response, although a forgery leaves its block.
func (n *forgedPair) sendMessage(source ir.LedgerID) {
	n.sentCounts[source]++
	expected := n.sentCounts[source]
	n.Submit(source, n.signSend(source, "payload"), func(response ir.Response) {
		if len(response.Results) != 1 || response.Results[0].Sent[0].Sequence != expected {
			n.t.Errorf("the send on ledger %d has the response %+v, expected sequence %d", source, response, expected)
		}
	})
}

func (n *forgedPair) runLoad(duration time.Duration) {
	for range duration / (20 * time.Millisecond) {
		n.sendMessage(alpha)
		n.sendMessage(beta)
		n.World.RunFor(20 * time.Millisecond)
	}
}

// forgeNextDelivery precedes the next delivery to beta with a forgery of it. The genuine one follows if isFollowed.
func (n *forgedPair) forgeNextDelivery(isFollowed bool) {
	n.World.Filter = func(_, to string, frame []byte) bool {
		request, err := clientwire.DecodeRequest(frame)
		if err != nil || request.Kind != clientwire.KindSubmit || request.Ledger != beta {
			return true
		}
		transaction, _ := ir.DecodeTransaction(slices.Clone(request.Payload))
		delivery, ok := transaction.(*ir.Delivery)
		if !ok {
			return true
		}
		n.World.Filter = nil
		delivery.Evidence[len(delivery.Evidence)-10] ^= 1
		request.Payload = delivery.Encode()
		n.forger.forgeries = append(n.forger.forgeries, request.Payload)
		n.World.Post("forger", func() {
			n.forger.env.Send(to, request.Encode())
			if isFollowed {
				n.forger.env.Send(to, frame)
			}
		})
		n.World.After(time.Millisecond, func() { n.sendMessage(beta) })
		return false
	}
}

func TestForgedDeliveryIsAdmittedOnceAndNeverLogged(t *testing.T) {
	t.Parallel()
	for _, isFollowed := range []bool{false, true} {
		n := startForgedPair(t)
		for range 2 {
			n.runLoad(1500 * time.Millisecond)
			n.forgeNextDelivery(isFollowed)
			n.runLoad(1500 * time.Millisecond)
		}
		n.World.RunFor(15 * time.Second)
		for index, forgery := range n.forger.forgeries {
			if isDeferred, isLogged := n.isDeferred[string(forgery)], n.isLogged[string(forgery)]; isDeferred != (index == 0) || isLogged {
				t.Errorf("forgery %d has isDeferred=%t and isLogged=%t, expected only the first deferred and none logged", index, isDeferred, isLogged)
			}
		}
		// The genuine delivery behind a forgery is no duplicate.
		if expected := []ir.Code{ir.CodeInvalidSignature, ir.CodeInvalidSignature}; !slices.Equal(n.forger.refusals, expected) {
			t.Errorf("with isFollowed=%t the forger got %v, expected %v", isFollowed, n.forger.refusals, expected)
		}
		getOverview := func(id ir.LedgerID) inspect.Overview {
			return n.GetReplica(n.GetLeader(id)).Peek().(observedGateway).GetOverview(0)
		}
		if count := getOverview(beta).Refusals[ir.CodeInvalidSignature]; count != 2 {
			t.Errorf("beta has logged %d invalid signatures, expected 2", count)
		}
		if totals := getOverview(alpha).Totals; totals.Settled != n.sentCounts[alpha] || totals.Retried != 0 {
			t.Errorf("alpha has settled %d messages with %d retries, expected %d with 0", totals.Settled, totals.Retried, n.sentCounts[alpha])
		}
		if size := n.GetReplica(n.GetLeader(beta)).GetStatus().UncommittedBytes; size != 0 {
			t.Errorf("beta has %d uncommitted bytes, expected 0", size)
		}
	}
}
