package client_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// startOrderedSend returns a channel with the error of the message with payload.
func startOrderedSend(t *testing.T, producer *client.Producer, payload string) <-chan error {
	result := make(chan error, 1)
	recordResult := func(_ ir.MessageID, err error) { result <- err }
	if err := producer.Send(t.Context(), newOrderedMessage(payload, ""), recordResult); err != nil {
		result <- err
	}
	return result
}

func expectUnknownFate(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, client.ErrUnknownFate) {
		t.Fatalf("the error is %v, expected an unknown fate", err)
	}
}

func expectPayloads(t *testing.T, ledger *fakeLedger, expected ...string) {
	t.Helper()
	if saved := ledger.getPayloads(); !slices.Equal(saved, expected) {
		t.Errorf("the ledger saved %q, expected %q", saved, expected)
	}
}

func TestRateLimitedResubmissionSkipsNoOrderedMessage(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		var isHealed atomic.Bool
		refusalCount := 0
		ledger, sdk := startFakeLedger(t, func(*ir.ClientTransaction) fault {
			if !isHealed.Load() {
				return fault{disconnect: true, drop: true}
			}
			if refusalCount++; refusalCount <= 2 {
				return fault{operationRefusal: ir.CodeRateLimited}
			}
			return fault{}
		})
		producer := newProducer(t, sdk, client.ProducerOptions{StallTimeout: 5 * time.Second})
		expectUnknownFate(t, <-startOrderedSend(t, producer, "m1"))
		isHealed.Store(true)
		mustSucceed(t, <-startOrderedSend(t, producer, "m2"))
		expectPayloads(t, ledger, "m1", "m2")
	})
}

func TestPausedResubmissionFailsTheLaterMessagesOfItsChannel(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		var next atomic.Pointer[fault]
		next.Store(&fault{disconnect: true, drop: true})
		ledger, sdk := startFakeLedger(t, func(*ir.ClientTransaction) fault { return *next.Load() })
		producer := newProducer(t, sdk, client.ProducerOptions{StallTimeout: 5 * time.Second})
		expectUnknownFate(t, <-startOrderedSend(t, producer, "m1"))
		next.Store(&fault{operationRefusal: ir.CodePaused})
		err := <-startOrderedSend(t, producer, "m2")
		if ir.GetCode(err) != ir.CodePaused {
			t.Fatalf("m2 has the error %v, expected paused", err)
		}
		next.Store(&fault{})
		for deadline := time.Now().Add(time.Minute); ir.GetCode(err) == ir.CodePaused && time.Now().Before(deadline); {
			mustSucceed(t, producer.Flush(t.Context()))
			err = <-startOrderedSend(t, producer, "m2")
		}
		mustSucceed(t, err)
		expectPayloads(t, ledger, "m1", "m2")
	})
}

// The caller is told that m1 had no effect, so a resend of m2 would skip it.
func TestUnknownFateBehindARefusedMessageIsNotResent(t *testing.T) {
	for _, code := range []ir.Code{ir.CodePaused, ir.CodeRateLimited} {
		runSubtestInVirtualTime(t, string(code), func(t *testing.T) {
			var isHealed atomic.Bool
			var original ir.ProducerID
			hasSecond, transmitted := false, make(chan struct{})
			ledger, sdk := startFakeLedger(t, func(transaction *ir.ClientTransaction) fault {
				switch {
				case original == ir.ProducerID{}:
					original = transaction.Producer
					close(transmitted)
				case transaction.Producer != original:
					return fault{}
				case transaction.Sequence == 2 && !isHealed.Load():
					hasSecond = true
					return fault{disconnect: true, drop: true}
				}
				return fault{operationRefusal: code, omitsAnswer: !hasSecond}
			})
			producer := newProducer(t, sdk, client.ProducerOptions{StallTimeout: 5 * time.Second})
			first := startOrderedSend(t, producer, "m1")
			<-transmitted
			expectNoEffect(t, <-startOrderedSend(t, producer, "m2"), ir.CodeUnavailable)
			if err := <-first; err == nil || errors.Is(err, client.ErrUnknownFate) {
				t.Fatalf("m1 has the error %v, expected no effect", err)
			}
			isHealed.Store(true)
			mustSucceed(t, producer.Flush(t.Context()))
			mustSucceed(t, <-startOrderedSend(t, producer, "m1"))
			expectPayloads(t, ledger, "m1")
		})
	}
}

func TestRefusalAfterTheEndOfTheContextSkipsNoOrderedMessage(t *testing.T) {
	for name, refusal := range map[string]fault{
		"operation":   {operationRefusal: ir.CodePaused},
		"transaction": {refusal: ir.CodeBacklogFull},
	} {
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			returned := make(chan struct{})
			ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
				if ctx.Err() != nil {
					return fault{}
				}
				cancel()
				<-returned
				return refusal
			})
			_, err := sdk.Send(ctx, "A", newOrderedMessage("m1", ""))
			close(returned)
			expectUnknownFate(t, err)
			_, err = sdk.Send(t.Context(), "A", newOrderedMessage("m2", ""))
			mustSucceed(t, err)
			expectPayloads(t, ledger, "m1", "m2")
		})
	}
}

// startResends gives messages an unknown fate and then a transient refusal. chooseFault gets the later transactions.
func startResends(
	t *testing.T, messages []client.Message, chooseFault func(*ir.ClientTransaction) fault,
) (*fakeLedger, *client.Client) {
	var original ir.ProducerID
	operationCount := 0
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
		if original = cmp.Or(original, transaction.Producer); transaction.Producer != original {
			return chooseFault(transaction)
		}
		chosen := fault{operationRefusal: ir.CodePaused, omitsAnswer: ctx.Err() == nil}
		if operationCount += len(transaction.Operations); operationCount >= len(messages) {
			cancel()
		}
		return chosen
	})
	producer := newProducer(t, sdk, client.ProducerOptions{})
	results := make(chan error, len(messages))
	for _, message := range messages {
		mustSucceed(t, producer.Send(t.Context(), message, func(_ ir.MessageID, err error) { results <- err }))
	}
	_ = producer.Close(ctx) // The callbacks get the error.
	for range messages {
		expectUnknownFate(t, <-results)
	}
	return ledger, sdk
}

// The resend saves one message every 500 ms, and takes 6 s in total.
func TestProducerDoesNotStallBehindAResendThatSavesMessages(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		const messageCount = 14
		messages := slices.Repeat([]client.Message{newOrderedMessage("m1", "")}, messageCount)
		var started atomic.Pointer[fakeLedger]
		ledger, sdk := startResends(t, messages, func(*ir.ClientTransaction) fault {
			if current := started.Load(); current != nil {
				current.fenceSequence = 0 // The fake ledger would apply the resend's fence to the producer of m2.
			}
			return fault{acceptedCount: 1}
		})
		started.Store(ledger)
		producer := newProducer(t, sdk, client.ProducerOptions{StallTimeout: 4 * time.Second})
		mustSucceed(t, <-startOrderedSend(t, producer, "m2"))
		expectPayloads(t, ledger, append(slices.Repeat([]string{"m1"}, messageCount), "m2")...)
	})
}

// A ledger that was restored under rules version 4 refuses each new producer without a scope.
func TestResendOfAnUnknownFateSignsTheIncarnation(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		var original ir.ProducerID
		var isHealed atomic.Bool
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			switch original = cmp.Or(original, transaction.Producer); {
			case !isHealed.Load():
				return fault{disconnect: true, drop: true}
			case transaction.Producer == original:
				return fault{operationRefusal: ir.CodeRateLimited}
			case !transaction.IsScoped || transaction.Incarnation != 1:
				return fault{refusal: ir.CodeRolledBack}
			}
			return fault{}
		})
		ledger.rulesVersion.Store(4)
		ledger.incarnation.Store(1)
		producer := newProducer(t, sdk, client.ProducerOptions{StallTimeout: 3 * time.Second})
		expectUnknownFate(t, <-startOrderedSend(t, producer, "m1"))
		isHealed.Store(true)
		sdk.WaitForRecoveries()
		expectPayloads(t, ledger, "m1")
	})
}
