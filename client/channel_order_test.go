package client_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

func TestRefusalStopsAnOrderedChannelUntilTheCallerResumesIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var isFull atomic.Bool
		ledger, sdk := startFakeLedger(t, func(*ir.ClientTransaction) fault {
			if isFull.Swap(false) {
				return fault{refusal: ir.CodeBacklogFull}
			}
			return fault{}
		})
		producer := newProducer(t, sdk, client.ProducerOptions{})
		expectResult := func(payload string, isRefused bool) {
			t.Helper()
			result := make(chan error, 1)
			err := producer.Send(t.Context(), newOrderedMessage(payload, ""),
				func(_ ir.MessageID, err error) { result <- err })
			if err == nil {
				err = <-result
			}
			if (ir.GetCode(err) == ir.CodeBacklogFull) != isRefused {
				t.Fatalf("message %s has the error %v, expected a refusal: %v", payload, err, isRefused)
			}
		}
		isFull.Store(true)
		expectResult("1", true)
		expectResult("2", true)
		expectResult("1", true)
		mustSucceed(t, producer.Flush(t.Context()))
		expectResult("1", false)
		expectResult("2", false)
		isFull.Store(true)
		expectResult("3", true)
		mustSucceed(t, producer.Flush(t.Context()))
		expectResult("4", false)
		producer = newProducer(t, sdk, client.ProducerOptions{ContinueAfterRefusal: true})
		isFull.Store(true)
		expectResult("5", true)
		expectResult("6", false)
		if saved, expected := ledger.getPayloads(), []string{"1", "2", "4", "6"}; !slices.Equal(saved, expected) {
			t.Errorf("the ledger saved %v, expected %v", saved, expected)
		}
	})
}

func TestOrderedProducerPipelinesUnderARateLimit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		sequences := make(chan uint64, 100)
		_, sdk := startFakeLedger(t, func(transaction *ir.ClientTransaction) fault {
			sequences <- transaction.Sequence
			return fault{omitsAnswer: true}
		})
		sdk.Registry().GetLedgerByName("A").RateLimit = 10
		producer := newProducer(t, sdk, client.ProducerOptions{})
		for index := range 15 {
			message := newOrderedMessage(strconv.Itoa(index), "")
			mustSucceed(t, producer.Send(t.Context(), message, func(ir.MessageID, error) {}))
		}
		for sequence := uint64(0); sequence < 2; {
			select {
			case sequence = <-sequences:
			case <-time.After(20 * time.Second):
				t.Fatal("the producer sent no transaction behind an unanswered one")
			}
		}
	})
}

// stoppableLedger fails the client's first poll while isDown is set, so that no transaction is transmitted.
type stoppableLedger struct {
	*fakeLedger
	isDown atomic.Bool
}

func (l *stoppableLedger) ListRevisions(
	context.Context, *connect.Request[hopgatev1.ListRevisionsRequest],
) (*connect.Response[hopgatev1.ListRevisionsResponse], error) {
	if l.isDown.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the ledger is down"))
	}
	return connect.NewResponse(&hopgatev1.ListRevisionsResponse{}), nil
}

func TestOutageStopsAnOrderedChannel(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := &stoppableLedger{fakeLedger: newFakeLedger(func(*ir.ClientTransaction) fault { return fault{} })}
		ledger.isDown.Store(true)
		sdk := startFakeNetwork(t, &topology.Topology{
			Ledgers: []topology.Ledger{{Name: "A", Replicas: 4}, {Name: "B", Replicas: 4}},
			Links:   []topology.Link{{Between: []string{"A", "B"}, Protocol: "light_client"}},
		}, client.Options{}, func(string) hopgatev1connect.LedgerServiceHandler { return ledger })
		producer := newProducer(t, sdk, client.ProducerOptions{StallTimeout: time.Millisecond})
		results := make(chan error, 1)
		recordResult := func(_ ir.MessageID, err error) { results <- err }
		mustSucceed(t, producer.Send(t.Context(), newOrderedMessage("1", ""), recordResult))
		if err := <-results; ir.GetCode(err) != ir.CodeUnavailable || errors.Is(err, client.ErrUnknownFate) {
			t.Fatalf("message 1 has the error %v, expected unavailable without an effect", err)
		}
		ledger.isDown.Store(false)
		err := producer.Send(t.Context(), newOrderedMessage("2", ""), recordResult)
		mustSucceed(t, producer.Flush(t.Context()))
		if saved := ledger.getPayloads(); ir.GetCode(err) != ir.CodeUnavailable || len(saved) > 0 {
			t.Errorf("message 2 has the error %v, and the ledger saved %q, expected a stopped channel", err, saved)
		}
	})
}

func TestRateLimitOfOneDestinationDoesNotPaceAnother(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var hasRefused atomic.Bool
		ledger := newFakeLedger(nil)
		ledger.chooseFault = func(transaction *ir.ClientTransaction) fault {
			if len(transaction.Operations) > 1 && !hasRefused.Swap(true) {
				return fault{acceptedCount: 1}
			}
			return fault{}
		}
		description := &topology.Topology{
			Ledgers: []topology.Ledger{{Name: "A", Replicas: 4}, {Name: "B", Replicas: 4}, {Name: "C", Replicas: 4}},
			Links: []topology.Link{
				{Between: []string{"A", "B"}, Protocol: "light_client", RateLimit: 10},
				{Between: []string{"A", "C"}, Protocol: "light_client"},
			},
		}
		sdk := startFakeNetwork(t, description, client.Options{},
			func(string) hopgatev1connect.LedgerServiceHandler { return ledger })
		sdk.Registry().GetLedgerByName("A").FinalityDelay = ir.Hour // The producer keeps its lowered rate for that long.
		producer := newProducer(t, sdk, client.ProducerOptions{})
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		defer sdk.Close()
		sendMessages := func(destination string, messageCount int) {
			for range messageCount {
				message := client.Message{Destination: destination, Ordered: true}
				mustSucceed(t, producer.Send(ctx, message, func(ir.MessageID, error) {}))
			}
			mustSucceed(t, producer.Flush(ctx))
		}
		for !hasRefused.Load() {
			sendMessages("B", 3)
		}
		earlierCount := len(ledger.getPayloads())
		sendMessages("C", 1000) // At the rate for B, these take 200 s.
		if savedCount := len(ledger.getPayloads()) - earlierCount; savedCount != 1000 {
			t.Errorf("the ledger saved %d messages to C, expected 1000", savedCount)
		}
	})
}
