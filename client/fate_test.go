package client_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func getFirstPayload(transaction *ir.ClientTransaction) string {
	return string(transaction.Operations[0].(*ir.Send).Payload)
}

func newOrderedMessage(payload, key string) client.Message {
	return client.Message{
		Destination: "B", Channel: "orders", Ordered: true, Payload: []byte(payload), IdempotencyKey: key,
	}
}

func TestStallAfterAnOverloadRefusalIsAnUnknownFate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		next := fault{refusal: ir.CodeOverloaded}
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Second, func(*ir.ClientTransaction) (chosen fault) {
			chosen, next = next, fault{omitsAnswer: true}
			return chosen
		})
		results := sendNumbers(t, newProducer(t, sdk, client.ProducerOptions{StallTimeout: time.Second}), 1)
		if checkResults(t, results, ledger.getPayloads()) != 1 {
			t.Errorf("the results are %v, expected an error", results)
		}
	})
}

func TestSendDoesNotReadItsPayloadAfterItReturns(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var hasReturned atomic.Bool
		ledger, sdk := startFakeLedger(t, func(*ir.ClientTransaction) fault {
			cancel()
			return fault{disconnect: !hasReturned.Load(), drop: !hasReturned.Load()}
		})
		payload := []byte("first")
		if _, err := sdk.Send(ctx, "A", client.Message{Destination: "B", Payload: payload}); err == nil {
			t.Fatal("the cancelled send succeeded")
		}
		copy(payload, "later")
		hasReturned.Store(true)
		if _, err := sdk.Send(t.Context(), "A", client.Message{Destination: "B", Payload: payload}); err != nil {
			t.Fatal(err)
		}
		if saved := ledger.getPayloads(); !slices.Equal(saved, []string{"first", "later"}) {
			t.Errorf("the ledger saved %q, expected first and later", saved)
		}
	})
}

func TestCallDoesNotReadItsInputAfterItReturns(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var hasReturned atomic.Bool
		inputs := make(chan string, 1)
		_, sdk := startFakeLedger(t, func(transaction *ir.ClientTransaction) fault {
			if hasReturned.Load() && len(inputs) < cap(inputs) {
				inputs <- string(transaction.Operations[0].(*ir.Call).Input)
			}
			cancel()
			return fault{disconnect: true, drop: true}
		})
		input := []byte("first")
		if _, err := sdk.Call(ctx, "A", client.Call{Application: "inbox", Input: input}); err == nil {
			t.Fatal("the cancelled call succeeded")
		}
		copy(input, "later")
		hasReturned.Store(true)
		if first, second := <-inputs, <-inputs; first != "first" || second != "first" {
			t.Errorf("the retransmissions have the inputs %q and %q, expected first", first, second)
		}
	})
}

func TestKeyedRepeatIgnoresALoweredPayloadLimit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, sdk := startFakeLedger(t, func(*ir.ClientTransaction) fault { return fault{} })
		message := client.Message{Destination: "B", Payload: make([]byte, 2000), IdempotencyKey: "order-17"}
		first, err := sdk.Send(t.Context(), "A", message)
		if err != nil {
			t.Fatal(err)
		}
		mustSucceed(t, sdk.ReviseLedger("A", func(ledger *registry.Ledger) { ledger.Limits.PayloadBytes = 1000 }))
		if repeated, err := sdk.Send(t.Context(), "A", message); repeated != first || err != nil {
			t.Errorf("the repeat returned %v and %v, expected %v", repeated, err, first)
		}
	})
}

func TestRefusedRepeatOfAnUnknownFateHasAnUnknownFate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var next atomic.Pointer[fault]
		next.Store(&fault{omitsAnswer: true})
		_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
			defer cancel()
			return *next.Load()
		})
		sendWithKey := func(ctx context.Context, key string) error {
			_, err := sdk.Send(ctx, "A", client.Message{Destination: "B", IdempotencyKey: key})
			return err
		}
		if err := sendWithKey(ctx, "saved"); !errors.Is(err, client.ErrUnknownFate) {
			t.Fatalf("the first send returned %v, expected an unknown fate", err)
		}
		next.Store(&fault{refusal: ir.CodeBacklogFull})
		if err := sendWithKey(t.Context(), "saved"); !errors.Is(err, client.ErrUnknownFate) {
			t.Errorf("the refused repeat returned %v, expected an unknown fate", err)
		}
		err := sendWithKey(t.Context(), "new")
		if errors.Is(err, client.ErrUnknownFate) || ir.GetCode(err) != ir.CodeBacklogFull ||
			!strings.Contains(err.Error(), "earlier write with its idempotency key") {
			t.Errorf("a new key returned %v, expected backlog_full that mentions earlier writes", err)
		}
	})
}

// The network delays m1 until its sender has given up, and delivers it after m2 was sent.
func TestOrderedMessageDoesNotOvertakeAnUnknownFate(t *testing.T) {
	type sendFunction func(ctx context.Context, sdk *client.Client, producer *client.Producer, payload string) error
	senders := map[string]sendFunction{
		"producer": func(ctx context.Context, _ *client.Client, producer *client.Producer, payload string) error {
			finished := make(chan error, 1)
			done := func(_ ir.MessageID, err error) { finished <- err }
			if err := producer.Send(context.WithoutCancel(ctx), newOrderedMessage(payload, ""), done); err != nil {
				return err
			}
			return <-finished
		},
		"send": func(ctx context.Context, sdk *client.Client, _ *client.Producer, payload string) error {
			_, err := sdk.Send(ctx, "A", newOrderedMessage(payload, ""))
			return err
		},
		"key": func(ctx context.Context, sdk *client.Client, _ *client.Producer, payload string) error {
			_, err := sdk.Send(ctx, "A", newOrderedMessage(payload, payload))
			return err
		},
	}
	for firstName, sendFirst := range senders {
		for secondName, sendSecond := range senders {
			runSubtestInVirtualTime(t, firstName+" then "+secondName, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				var delayed atomic.Pointer[ir.ClientTransaction]
				var isHealed atomic.Bool
				ledger, sdk := startFakeLedger(t, func(transaction *ir.ClientTransaction) fault {
					if getFirstPayload(transaction) != "m1" || isHealed.Load() {
						return fault{}
					}
					delayed.Store(transaction)
					cancel()
					return fault{disconnect: true, drop: true}
				})
				producer := newProducer(t, sdk, client.ProducerOptions{StallTimeout: 5 * time.Second})
				if err := sendFirst(ctx, sdk, producer, "m1"); !errors.Is(err, client.ErrUnknownFate) {
					t.Fatalf("m1 has the error %v, expected an unknown fate", err)
				}
				other := newOrderedMessage("other", "other")
				other.Channel = "other"
				if _, err := sdk.Send(t.Context(), "A", other); err != nil {
					t.Fatalf("another channel has the error %v", err)
				}
				shortCtx, cancelShort := context.WithTimeout(t.Context(), 500*time.Millisecond)
				defer cancelShort()
				if err := sendSecond(shortCtx, sdk, producer, "m2"); err == nil || errors.Is(err, client.ErrUnknownFate) {
					t.Fatalf("m2 has the error %v while the fate of m1 is unknown, expected no effect", err)
				}
				isHealed.Store(true)
				mustSucceed(t, producer.Flush(t.Context()))
				if err := sendSecond(t.Context(), sdk, producer, "m2"); err != nil {
					t.Fatal(err)
				}
				ledger.apply(delayed.Load())
				if saved := ledger.getPayloads(); !slices.Equal(saved, []string{"other", "m1", "m2"}) {
					t.Errorf("the ledger saved %q, expected other, m1 and m2", saved)
				}
			})
		}
	}
}

func TestChannelContinuesOnceAnUnknownFateHasExpired(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, sdk := startLedgerWithLostTransaction(t, ir.CodeTransactionExpired)
		if _, err := sdk.Send(t.Context(), "A", newOrderedMessage("m1", "")); !errors.Is(err, client.ErrUnknownFate) {
			t.Fatalf("m1 has the error %v, expected an unknown fate", err)
		}
		_, err := sdk.Send(t.Context(), "A", newOrderedMessage("m2", ""))
		if saved := ledger.getPayloads(); err != nil || !slices.Equal(saved, []string{"m1", "m2"}) {
			t.Errorf("m2 has the error %v, and the ledger saved %q, expected m1 and m2", err, saved)
		}
	})
}

// A restored ledger needs the time to tell a new producer from one of its lost blocks.
func TestTransactionWithoutAKeyHasItsSigningTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var createdAt atomic.Int64
		ledger, sdk := startFakeLedger(t, func(transaction *ir.ClientTransaction) fault {
			createdAt.Store(int64(transaction.KeyCreatedAt))
			return fault{}
		})
		ledger.rulesVersion.Store(3)
		startedAt := time.Now().UnixMilli()
		_, err := sdk.Send(t.Context(), "A", client.Message{Destination: "B"})
		if at := createdAt.Load(); err != nil || at < startedAt || at > time.Now().UnixMilli() {
			t.Errorf("the send returned %v with the creation time %d, expected about %d", err, at, startedAt)
		}
	})
}

// A restored ledger treats every transaction with Acknowledged 0 as the first of its producer.
func TestTransactionThatAcknowledgesNothingHasTheLedgersTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		dates := make(chan ir.Time, 100)
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			dates <- transaction.KeyCreatedAt
			return fault{omitsAnswer: true}
		})
		localTime := time.Now()
		ledger.timeMs.Store(uint64(localTime.Add(-10 * time.Minute).UnixMilli()))
		producer := newProducer(t, sdk, client.ProducerOptions{})
		for _, payload := range []string{"m1", "m2"} {
			startOrderedSend(t, producer, payload)
			if date := <-dates; date >= ir.Time(localTime.UnixMilli()) {
				t.Errorf("%s has KeyCreatedAt %d, expected about %d", payload, date, ledger.timeMs.Load())
			}
		}
	})
}
