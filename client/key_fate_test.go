package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

func expectEarlierWrite(t *testing.T, err error, code ir.Code, isUnknown bool) {
	t.Helper()
	if expectNoEffect(t, err, code); errors.Is(err, client.ErrEarlierWriteUnknown) != isUnknown {
		t.Errorf("the error is %v, expected that its match with ErrEarlierWriteUnknown is %t", err, isUnknown)
	}
}

func TestFailedRepeatOfASavedKeyNamesTheEarlierWrite(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var next atomic.Pointer[fault]
		next.Store(&fault{})
		_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault { return *next.Load() })
		generateKey := func() string {
			key, err := sdk.NewIdempotencyKey(t.Context(), "A")
			mustSucceed(t, err)
			return key
		}
		sendMessage := func(message client.Message) error {
			_, err := sdk.Send(t.Context(), "A", message)
			return err
		}
		saved := []client.Message{
			{Destination: "B", IdempotencyKey: generateKey()}, {Destination: "B", IdempotencyKey: "dated", KeyCreatedAt: time.Now()},
		}
		for _, message := range saved {
			mustSucceed(t, sendMessage(message))
		}
		next.Store(&fault{refusal: ir.CodeBacklogFull})
		for _, message := range saved {
			expectEarlierWrite(t, sendMessage(message), ir.CodeBacklogFull, true)
		}
		expectEarlierWrite(t, sendMessage(client.Message{Destination: "B", IdempotencyKey: generateKey()}), ir.CodeBacklogFull, false)
		// Another process may have had a registry with that ledger.
		expectEarlierWrite(t, sendMessage(client.Message{Destination: "C", IdempotencyKey: "key"}), ir.CodeUnknownLedger, true)
		expectEarlierWrite(t, sendMessage(client.Message{Destination: "C", IdempotencyKey: generateKey()}), ir.CodeUnknownLedger, false)
	})
}

func TestConflictOfOneKeySaysNothingAboutTheNextKey(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
			return fault{operationRefusal: ir.CodeIdempotencyConflict}
		})
		producer := newProducer(t, sdk, client.ProducerOptions{})
		firstErr := make(chan error, 1)
		mustSucceed(t, producer.Send(t.Context(), newOrderedMessage("m1", "key 1"), func(_ ir.MessageID, err error) { firstErr <- err }))
		expectEarlierWrite(t, <-firstErr, ir.CodeIdempotencyConflict, false)
		expectEarlierWrite(t, producer.Send(t.Context(), newOrderedMessage("m2", "key 2"), nil), ir.CodeIdempotencyConflict, true)
	})
}

func TestExpiredKeyLeavesAGap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			if getFirstPayload(transaction) == "m1" {
				return fault{refusal: ir.CodeTransactionExpired}
			}
			return fault{}
		})
		sendMessage := func(payload string) error {
			key, err := sdk.NewIdempotencyKey(t.Context(), "A")
			mustSucceed(t, err)
			_, err = sdk.Send(t.Context(), "A", newOrderedMessage(payload, key))
			return err
		}
		expectUnknownFate(t, sendMessage("m1"))
		expectNoEffect(t, sendMessage("m2"), ir.CodeTransactionExpired)
		resumeChannel(t, sdk)
		mustSucceed(t, sendMessage("m3"))
		expectPayloads(t, ledger, "m3")
	})
}

func TestEndedContextHasItsOwnCode(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault { return fault{omitsAnswer: true} })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := sdk.Send(ctx, "A", client.Message{Destination: "B"})
		if expectUnknownFate(t, err); ir.GetCode(err) != ir.CodeContextEnded || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the error is %v with the code %s, expected that of the context with context_ended", err, ir.GetCode(err))
		}
		_, err = sdk.Send(ctx, "A", client.Message{Destination: "B", IdempotencyKey: "key"})
		expectEarlierWrite(t, err, ir.CodeContextEnded, true)
	})
}
