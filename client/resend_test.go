package client_test

import (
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
}

func TestPausedResubmissionFailsTheLaterMessagesOfItsChannel(t *testing.T) {
	t.Parallel()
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
		err = <-startOrderedSend(t, producer, "m2")
	}
	mustSucceed(t, err)
	expectPayloads(t, ledger, "m1", "m2")
}

// The caller is told that m1 had no effect, so a resend of m2 would skip it.
func TestUnknownFateBehindARefusedMessageIsNotResent(t *testing.T) {
	for _, code := range []ir.Code{ir.CodePaused, ir.CodeRateLimited} {
		t.Run(string(code), func(t *testing.T) {
			t.Parallel()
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
			expectUnknownFate(t, <-startOrderedSend(t, producer, "m2"))
			if err := <-first; err == nil || errors.Is(err, client.ErrUnknownFate) {
				t.Fatalf("m1 has the error %v, expected no effect", err)
			}
			isHealed.Store(true)
			mustSucceed(t, <-startOrderedSend(t, producer, "m1"))
			expectPayloads(t, ledger, "m1")
		})
	}
}
