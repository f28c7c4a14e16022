package client_test

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

func TestProducerDividesRefusedTransactionsAndKeepsTheOrder(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
	})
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
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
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
	runInVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestProducerThatRefusesWhenOverloadedPassesOnTheTimeToRetry(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestProducerThatRefusesWhenOverloadedAcceptsNothingBehindALateAnswer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
	})
}

// startThreeFakeLedgers returns a client of A, which has links to B and C.
func startThreeFakeLedgers(t *testing.T, requestTimeout time.Duration, chooseFault func(*ir.ClientTransaction) fault) *client.Client {
	description, err := topology.Parse([]byte(`
ledgers: [{name: A, replicas: 4, finality_delay_ms: 20}, {name: B, replicas: 4}, {name: C, replicas: 4}]
links: [{between: [A, B], protocol: light_client}, {between: [A, C], protocol: light_client}]`))
	mustSucceed(t, err)
	ledger := newFakeLedger(chooseFault)
	return startFakeNetwork(t, description, client.Options{FailoverTimeout: time.Minute, RequestTimeout: requestTimeout},
		func(string) hopgatev1connect.LedgerServiceHandler { return ledger })
}

func TestQueuedSendPassesOneThatWaitsForTheRateLimitOfAnotherLink(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		const ledgerB = 2
		var refusalCount atomic.Int64
		var isBehind bool
		sdk := startThreeFakeLedgers(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			isBehind = isBehind || transaction.Sequence > 1
			switch {
			case transaction.Operations[0].(*ir.Send).Destination != ledgerB:
				return fault{}
			case !isBehind: // A refusal without a rate keeps the second send in the same producer.
				refusalCount.Add(1)
				return fault{refusal: ir.CodeOverloaded}
			}
			return fault{refusal: ir.CodeRateLimited, retryAfterMs: 2000, retryRate: 1}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var limited sync.WaitGroup
		defer limited.Wait()
		defer cancel()
		limited.Go(func() { _, _ = sdk.Send(ctx, "A", client.Message{Destination: "B"}) }) // It ends with ctx.
		testnet.WaitUntil(t, "the first send is refused", func() bool { return refusalCount.Load() > 0 })
		_, err := sdk.Send(ctx, "A", client.Message{Destination: "C"})
		mustSucceed(t, err)
	})
}

func TestRateLimitOfALinkFailsNoWriteAtItsTimeout(t *testing.T) {
	t.Parallel()
	const requestTimeout, retryAfter = 5 * time.Second, 7 * time.Second
	for name, write := range map[string]func(context.Context, *client.Client) error{
		"Send": func(ctx context.Context, sdk *client.Client) error {
			_, err := sdk.Send(ctx, "A", client.Message{Destination: "B"})
			return err
		},
		"keyed Send": func(ctx context.Context, sdk *client.Client) error {
			_, err := sdk.Send(ctx, "A", client.Message{Destination: "B", IdempotencyKey: "key"})
			return err
		},
		"SubmitTransaction": func(ctx context.Context, sdk *client.Client) error {
			transaction := ir.ClientTransaction{Ledger: 1, Sender: "admin", Sequence: 1, Operations: []ir.Operation{&ir.DetachArchive{}}}
			_, err := sdk.SubmitTransaction(ctx, "A", transaction.Encode())
			return err
		},
	} {
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
			var transmissionCount int
			sdk := startThreeFakeLedgers(t, requestTimeout, func(*ir.ClientTransaction) fault {
				if transmissionCount++; transmissionCount == 1 {
					return fault{refusal: ir.CodeRateLimited, retryAfterMs: uint32(retryAfter.Milliseconds()), retryRate: 1}
				}
				return fault{}
			})
			mustSucceed(t, write(t.Context(), sdk))
		})
	}
}

func TestProducerMergesTransactionsThatALateLeaderHasRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const messageCount, batchInterval = 50, 5 * time.Millisecond
		var resumeAt time.Time
		var admittedCount atomic.Int64
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
			if resumeAt.IsZero() {
				resumeAt = time.Now().Add(time.Second)
				time.Sleep(2 * messageCount * batchInterval) // All transactions queue behind the first.
			}
			if time.Now().Before(resumeAt) {
				return fault{refusal: ir.CodeOverloaded}
			}
			admittedCount.Add(1)
			return fault{}
		})
		producer := newProducer(t, sdk, client.ProducerOptions{BatchInterval: batchInterval})
		var results []sendResult
		for index := range messageCount {
			mustSucceed(t, producer.Send(t.Context(), newOrderedMessage(strconv.Itoa(index), ""),
				func(id ir.MessageID, err error) { results = append(results, sendResult{index, id, err}) }))
			time.Sleep(batchInterval)
		}
		mustSucceed(t, producer.Close(t.Context()))
		if saved := ledger.getPayloads(); checkResults(t, results, saved) > 0 || len(saved) != messageCount || admittedCount.Load() > 2 {
			t.Errorf("the ledger saved %d messages in %d transactions, expected %d in at most 2", len(saved), admittedCount.Load(), messageCount)
		}
	})
}

// The answer to m1 arrives during the wait that the refusal of m2 has started.
func TestEarlierAnswerDoesNotShortenTheWaitForARateLimit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var isRefused bool
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			switch {
			case getFirstPayload(transaction) == "m1":
				return fault{defersAnswer: true}
			case !isRefused:
				isRefused = true
				return fault{refusal: ir.CodeRateLimited, retryAfterMs: 2000, retryRate: 100}
			}
			return fault{}
		})
		producer := newProducer(t, sdk, client.ProducerOptions{StallTimeout: time.Second})
		for _, payload := range []string{"m1", "m2"} {
			mustSucceed(t, producer.Send(t.Context(), newOrderedMessage(payload, ""), func(ir.MessageID, error) {}))
			time.Sleep(100 * time.Millisecond)
		}
		mustSucceed(t, producer.Close(t.Context()))
		expectPayloads(t, ledger, "m1", "m2")
	})
}

// The leader refuses nothing. It only reads its stream slowly, so the backlog stays in the producer.
func TestProducerThatRefusesWhenOverloadedBoundsItsBacklogBehindASlowReader(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
			time.Sleep(200 * time.Millisecond)
			return fault{}
		})
		producer := newProducer(t, sdk, client.ProducerOptions{RefuseWhenOverloaded: true, BufferBytes: 1 << 30})
		message, startedAt := client.Message{Destination: "B", Payload: make([]byte, 200<<10)}, time.Now()
		for ir.GetCode(producer.Send(t.Context(), message, func(ir.MessageID, error) {})) != ir.CodeOverloaded {
			if time.Sleep(20 * time.Millisecond); time.Since(startedAt) > 5*time.Second {
				t.Fatal("Send accepts twice the leader's rate for 5 s, expected overloaded")
			}
		}
	})
}
