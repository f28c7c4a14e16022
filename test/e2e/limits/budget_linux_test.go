//go:build long

package limits_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

// budgetTopology has a fast path from a to b through hub, and a slower one through bypass.
const budgetTopology = `
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 100}
  - {name: b, replicas: 4, finality_delay_ms: 100}
  - {name: hub, replicas: 4, finality_delay_ms: 100}
  - {name: bypass, replicas: 4, finality_delay_ms: 500}
links:
  - {between: [a, hub], protocol: light_client}
  - {between: [hub, b], protocol: light_client}
  - {between: [a, bypass], protocol: light_client}
  - {between: [bypass, b], protocol: light_client}
clients: [{name: heavy}]
`

var hubPath, bypassPath = []string{"a", "hub", "b"}, []string{"a", "bypass", "b"}

// budgetNetwork is a network whose hub is down, with the SDK of a client that is no administrator.
type budgetNetwork struct {
	*testnet.Network
	t     *testing.T
	heavy *client.Client
}

func startBudgetNetwork(t *testing.T) *budgetNetwork {
	n := &budgetNetwork{Network: testnet.Start(t, testnet.Options{Topology: budgetTopology}), t: t}
	n.MustRun("down", "hub")
	var err error
	n.heavy, err = client.Open(string(n.Directory), client.Options{Name: "heavy", RequestTimeout: time.Minute})
	n.RequireNoError(err)
	t.Cleanup(n.heavy.Close)
	return n
}

// sendMessages saves messages from a to b and returns the ID of the last.
func (n *budgetNetwork) sendMessages(messages ...client.Message) ir.MessageID {
	n.t.Helper()
	producer, err := n.heavy.NewProducer("a")
	n.RequireNoError(err)
	var lastID atomic.Value
	for _, message := range messages {
		message.Destination = "b"
		n.RequireNoError(producer.Send(n.t.Context(), message, func(id ir.MessageID, err error) {
			if lastID.Store(id); err != nil {
				n.t.Error(err)
			}
		}))
	}
	n.RequireNoError(producer.Close(n.t.Context()))
	return lastID.Load().(ir.MessageID)
}

// requireService requires a message of another client to execute, and each replica of a to have stayed within maxMiB.
func (n *budgetNetwork) requireService(maxMiB int) {
	n.t.Helper()
	n.MustRun("send", "--from", "a", "--to", "b", "--payload", "light", "--wait")
	for _, replica := range n.LoadRegistry().GetValidators(1).Members {
		peakBytes, err := testnet.ReadPeakMemory(n.GetPID(replica))
		n.RequireNoError(err)
		if n.t.Logf("%s had at most %d MiB", replica, peakBytes>>20); peakBytes>>20 > maxMiB {
			n.t.Errorf("%s has exceeded %d MiB", replica, maxMiB)
		}
	}
}

func TestTransactionOfRetriesDoesNotExhaustMemory(t *testing.T) {
	t.Parallel()
	n := startBudgetNetwork(t)
	id := n.sendMessages(client.Message{Path: hubPath, Payload: make([]byte, 256<<10)})
	secrets, err := n.Directory.LoadClient("heavy")
	n.RequireNoError(err)
	transaction := ir.ClientTransaction{
		Ledger: id.Source, Sender: "heavy", Sequence: 1, ValidUntil: ir.Time(time.Now().Add(time.Hour).UnixMilli()),
		Operations: slices.Repeat([]ir.Operation{&ir.Retry{ID: id}}, ir.MaxOperations),
	}
	digest, _ := transaction.Hash(n.heavy.Registry().Network())
	transaction.Signature = secrets.Key.Sign(digest)
	_, err = n.heavy.SubmitTransaction(t.Context(), "a", transaction.Encode())
	n.RequireNoError(err)
	n.requireService(256)
}

func TestAcknowledgementBehindLargeMessagesDoesNotExhaustMemory(t *testing.T) {
	t.Parallel()
	const batchCount, batchLength = 48, 16
	n := startBudgetNetwork(t)
	large := client.Message{Path: hubPath, Payload: make([]byte, 256<<10)}
	var largeID ir.MessageID
	for range batchCount {
		largeID = n.sendMessages(slices.Repeat([]client.Message{large}, batchLength)...)
	}
	n.sendMessages(slices.Repeat([]client.Message{{Path: bypassPath}}, ir.MaxOperations)...)
	testnet.WaitUntil(t, "only the large messages are unsettled", func() bool {
		overview, err := n.heavy.GetOverview(t.Context(), "a")
		return err == nil && overview.Totals.Settled == ir.MaxOperations
	})
	n.requireService(512)
	n.RequireNoError(n.heavy.Retry(t.Context(), largeID, bypassPath))
	n.MustRun("status", "--wait", n.heavy.FormatMessageID(largeID))
}

func TestPoliciesAndStalledChannelsOfOneClientDoNotHoldBackAnother(t *testing.T) {
	t.Parallel()
	n := startBudgetNetwork(t)
	var messages []client.Message
	for index := range 300 {
		successor := client.Message{Channel: fmt.Sprint(index), Ordered: true}
		head := successor
		head.Path = hubPath
		messages = append(messages, head, successor)
	}
	n.sendMessages(messages...)
	producer, err := n.heavy.NewProducer("a")
	n.RequireNoError(err)
	var isRefused atomic.Bool
	for index := range 256 {
		message := client.Message{Destination: "b", Path: hubPath, Timeout: time.Hour << (index % 8)}
		message.Policy.Protocols = slices.Repeat([]string{"light_client"}, 1+index/8)
		n.RequireNoError(producer.Send(t.Context(), message, func(_ ir.MessageID, err error) {
			isRefused.Store(ir.GetCode(err) == ir.CodeBacklogFull)
		}))
	}
	if n.RequireNoError(producer.Close(t.Context())); !isRefused.Load() {
		t.Fatal("the client has not reached its limit of policies")
	}
	light, err := client.Open(string(n.Directory), client.Options{RequestTimeout: time.Minute})
	n.RequireNoError(err)
	defer light.Close()
	for _, timeout := range []time.Duration{0, time.Hour} {
		id, err := light.Send(t.Context(), "a", client.Message{Destination: "b", Timeout: timeout})
		n.RequireNoError(err)
		testnet.WaitUntil(t, "the other client's message is rerouted", func() bool {
			status, err := light.GetStatus(t.Context(), id)
			return err == nil && status.State == client.StateExecuted
		})
	}
}
