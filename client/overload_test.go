package client_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

func TestRateLimitDelaysAProducersOrderedMessages(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const messageCount = 40
		ledger, sdk := startFakeLedger(t, func(*ir.ClientTransaction) fault { return fault{acceptedCount: 3} })
		sdk.Registry().GetLedgerByName("A").RateLimit = 10
		producer := newProducer(t, sdk, client.ProducerOptions{BufferBytes: 4000})
		var results []sendResult
		for index := range messageCount {
			mustSucceed(t, producer.Send(t.Context(), newOrderedMessage(strconv.Itoa(index), ""),
				func(id ir.MessageID, err error) { results = append(results, sendResult{index, id, err}) }))
		}
		mustSucceed(t, producer.Close(t.Context()))
		if saved := ledger.getPayloads(); checkResults(t, results, saved) > 0 || len(results) != messageCount {
			t.Errorf("the ledger saved %v with %d callbacks, expected all %d messages", saved, len(results), messageCount)
		}
	})
}

// streamRefuser refuses every stream at its admission.
type streamRefuser struct {
	hopgatev1connect.UnimplementedLedgerServiceHandler
}

func (streamRefuser) SubmitStream(
	context.Context, *connect.BidiStream[hopgatev1.SubmitStreamRequest, hopgatev1.SubmitStreamResponse],
) error {
	refusal := connect.NewError(connect.CodeResourceExhausted, nil)
	detail, _ := connect.NewErrorDetail(&hopgatev1.Error{Code: string(ir.CodeOverloaded)})
	refusal.AddDetail(detail)
	return refusal
}

func TestProducerRefusesWhileItsStreamIsRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		sdk := startFakeNetwork(t, newTopology("AB"), client.Options{},
			func(string) hopgatev1connect.LedgerServiceHandler { return streamRefuser{} })
		producer := newProducer(t, sdk, client.ProducerOptions{RefuseWhenOverloaded: true})
		testnet.WaitUntil(t, "Send fails with overloaded", func() bool {
			err := producer.Send(t.Context(), client.Message{Destination: "B"}, func(ir.MessageID, error) {})
			return ir.GetCode(err) == ir.CodeOverloaded
		})
	})
}

func sendLargeKeyedMessages(ctx context.Context, sdk *client.Client, count int) []error {
	errs := make([]error, count)
	var sends sync.WaitGroup
	for index := range errs {
		sends.Go(func() {
			message := client.Message{Destination: "B", Payload: make([]byte, 256<<10)}
			message.IdempotencyKey = fmt.Sprint(index)
			_, errs[index] = sdk.Send(ctx, "A", message)
		})
	}
	sends.Wait()
	return errs
}

// streamCounter is a fake ledger that counts its streams.
type streamCounter struct {
	*fakeLedger
	streamCount atomic.Int64
}

func (s *streamCounter) SubmitStream(
	ctx context.Context, stream *connect.BidiStream[hopgatev1.SubmitStreamRequest, hopgatev1.SubmitStreamResponse],
) error {
	s.streamCount.Add(1)
	return s.fakeLedger.SubmitStream(ctx, stream)
}

func TestKeyedWritesInFlightStayBelowTheClientsShare(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const messageCount, maxInFlightCount = 100, 32
		ledger, maxExcess := &streamCounter{}, int64(0)
		ledger.fakeLedger = newFakeLedger(nil)
		ledger.chooseFault = func(*ir.ClientTransaction) fault {
			maxExcess = max(maxExcess, ledger.streamCount.Load()-int64(len(ledger.payloads)))
			time.Sleep(5 * time.Millisecond)
			return fault{}
		}
		sdk := startFakeNetwork(t, newTopology("AB"), client.Options{FailoverTimeout: time.Minute},
			func(string) hopgatev1connect.LedgerServiceHandler { return ledger })
		errs := sendLargeKeyedMessages(t.Context(), sdk, messageCount)
		if len(ledger.getPayloads()) != messageCount || maxExcess > maxInFlightCount {
			t.Errorf("%d writes were in flight, expected at most %d; the errors are %v", maxExcess, maxInFlightCount, errs)
		}
	})
}

func TestWaitingKeyedWritesFailWithThoseInFlight(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		sdk := startFakeNetwork(t, newTopology("AB"), client.Options{RequestTimeout: 2 * time.Second},
			func(string) hopgatev1connect.LedgerServiceHandler { return streamRefuser{} })
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second) // One timeout after another would take longer.
		defer cancel()
		errs := sendLargeKeyedMessages(ctx, sdk, 400)
		index := slices.IndexFunc(errs, func(err error) bool { return ir.GetCode(err) != ir.CodeOverloaded })
		if index >= 0 {
			t.Errorf("send %d has the error %v, expected overloaded", index, errs[index])
		}
	})
}
