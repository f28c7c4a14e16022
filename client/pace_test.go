package client_test

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

func TestProducerDividesRefusedTransactionsAndKeepsTheOrder(t *testing.T) {
	const messageCount, maxLength = 400, 50
	var lastSequence uint64
	ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
		if transaction.Sequence > lastSequence+1 {
			return fault{} // The ledger reports the gap.
		}
		if len(transaction.Operations) > maxLength {
			return fault{refusal: ir.CodeOverloaded, retryAfterMs: 1, retryRate: 6 * maxLength}
		}
		lastSequence = transaction.Sequence
		return fault{}
	})
	producer := newProducer(t, sdk, client.ProducerOptions{BatchInterval: 50 * time.Millisecond})
	var results []sendResult
	for index := range messageCount {
		mustSucceed(t, producer.Send(t.Context(), newOrderedMessage(strconv.Itoa(index), ""),
			func(id ir.MessageID, err error) { results = append(results, sendResult{index, id, err}) }))
	}
	mustSucceed(t, producer.Close(t.Context()))
	if saved := ledger.getPayloads(); checkResults(t, results, saved) > 0 || len(saved) != messageCount {
		t.Errorf("the ledger saved %d messages, expected %d", len(saved), messageCount)
	}
}

func TestEveryKindOfWriteWaitsForTheTimeToRetry(t *testing.T) {
	const retryAfter = 600 * time.Millisecond // above every other backoff
	for name, write := range map[string]func(context.Context, *client.Client) error{
		"Send": func(ctx context.Context, sdk *client.Client) error {
			_, err := sdk.Send(ctx, "A", client.Message{Destination: "B"})
			return err
		},
		"SubmitTransaction": func(ctx context.Context, sdk *client.Client) error {
			transaction := ir.ClientTransaction{Ledger: 1, Sender: "admin", Sequence: 1, Operations: []ir.Operation{&ir.DetachArchive{}}}
			_, err := sdk.SubmitTransaction(ctx, "A", transaction.Encode())
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var refusedAt time.Time
			_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
				if refusedAt.IsZero() {
					refusedAt = time.Now()
					return fault{refusal: ir.CodeOverloaded, retryAfterMs: uint32(retryAfter.Milliseconds()), retryRate: 100}
				}
				if elapsed := time.Since(refusedAt); elapsed < retryAfter {
					t.Errorf("the repeat came after %s, expected at least %s", elapsed, retryAfter)
				}
				return fault{}
			})
			mustSucceed(t, write(t.Context(), sdk))
		})
	}
}

func TestRefusedSendHoldsBackNoOtherOperation(t *testing.T) {
	var refusalCount atomic.Int64
	_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
		if send, isSend := transaction.Operations[0].(*ir.Send); !isSend || len(send.Payload) > 0 {
			return fault{}
		}
		refusalCount.Add(1)
		return fault{refusal: ir.CodeOverloaded, retryAfterMs: 60_000, retryRate: 1}
	})
	ctx, cancel := context.WithCancel(t.Context())
	sendErr := make(chan error)
	go func() {
		_, err := sdk.Send(ctx, "A", client.Message{Destination: "B"})
		sendErr <- err
	}()
	testnet.WaitUntil(t, "the send is refused", func() bool { return refusalCount.Load() > 0 })
	mustSucceed(t, sdk.DetachArchive(t.Context(), "A"))
	testnet.WaitUntil(t, "a send takes another producer", func() bool {
		attempt, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		_, err := sdk.Send(attempt, "A", client.Message{Destination: "B", Payload: []byte("accepted")})
		return err == nil
	})
	cancel()
	if err := <-sendErr; !errors.Is(err, context.Canceled) {
		t.Errorf("Send returned %v, expected the context's error", err)
	}
}

func TestProducerThatRefusesWhenOverloadedPassesOnTheTimeToRetry(t *testing.T) {
	_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
		return fault{refusal: ir.CodeOverloaded, retryAfterMs: 300, retryRate: 10}
	})
	producer := newProducer(t, sdk, client.ProducerOptions{RefuseWhenOverloaded: true})
	var refusal *ir.Error
	testnet.WaitUntil(t, "Send fails", func() bool {
		return errors.As(producer.Send(t.Context(), client.Message{Destination: "B"}, func(ir.MessageID, error) {}), &refusal)
	})
	if refusal.Code != ir.CodeOverloaded || refusal.RetryAfter != 300 {
		t.Errorf("Send returned %+v, expected overloaded with a RetryAfter of 300 ms", *refusal)
	}
}

func TestProducerThatRefusesWhenOverloadedAcceptsNothingBehindALateAnswer(t *testing.T) {
	var transmissionCount atomic.Int64
	_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
		if transmissionCount.Add(1) == 1 { // The rate limits nothing.
			return fault{refusal: ir.CodeOverloaded, retryAfterMs: 1, retryRate: 1_000_000}
		}
		return fault{omitsAnswer: true}
	})
	producer := newProducer(t, sdk, client.ProducerOptions{RefuseWhenOverloaded: true})
	testnet.WaitUntil(t, "Send fails with overloaded", func() bool {
		return ir.GetCode(producer.Send(t.Context(), client.Message{Destination: "B"}, func(ir.MessageID, error) {})) == ir.CodeOverloaded
	})
}
