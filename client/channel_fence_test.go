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

// stoppedProducer is the result of startStoppedProducer.
type stoppedProducer struct {
	ledger   *fakeLedger
	producer *client.Producer
	// secondErr is the error of m2.
	secondErr error
}

// startStoppedProducer makes the ledger refuse m1 with code while m2 is in flight. The transaction of m2 gets
// secondFault, but only after the producer has abandoned it.
func startStoppedProducer(t *testing.T, code ir.Code, secondFault fault) stoppedProducer {
	var original ir.ProducerID
	var isAbandoned atomic.Bool
	hasSecond, transmitted := false, make(chan struct{})
	ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
		if original == (ir.ProducerID{}) {
			original = transaction.Producer
			close(transmitted)
		}
		switch {
		case transaction.Producer != original:
			return fault{}
		case transaction.Sequence == 1:
			return fault{operationRefusal: code, omitsAnswer: !hasSecond}
		case isAbandoned.Load():
			return secondFault
		}
		hasSecond = true
		return fault{disconnect: true, drop: true}
	})
	producer := newProducer(t, sdk, client.ProducerOptions{StallTimeout: 3 * time.Second})
	first := startOrderedSend(t, producer, "m1")
	<-transmitted
	secondErr := <-startOrderedSend(t, producer, "m2")
	isAbandoned.Store(true)
	if err := <-first; err == nil || errors.Is(err, client.ErrUnknownFate) {
		t.Fatalf("the error of m1 is %v, expected one without an effect", err)
	}
	return stoppedProducer{ledger: ledger, producer: producer, secondErr: secondErr}
}

// savePayloads resumes the channel first.
func (s stoppedProducer) savePayloads(t *testing.T, payloads ...string) {
	t.Helper()
	mustSucceed(t, s.producer.Flush(t.Context()))
	for _, payload := range payloads {
		mustSucceed(t, <-startOrderedSend(t, s.producer, payload))
	}
}

func TestStoppedChannelSkipsNoUnknownFate(t *testing.T) {
	t.Parallel()
	for _, code := range []ir.Code{ir.CodePaused, ir.CodeRateLimited} {
		runSubtestInVirtualTime(t, string(code), func(t *testing.T) {
			s := startStoppedProducer(t, code, fault{operationRefusal: code})
			expectNoEffect(t, s.secondErr, ir.CodeUnavailable)
			if err := <-startOrderedSend(t, s.producer, "m3"); err == nil || errors.Is(err, client.ErrUnknownFate) {
				t.Fatalf("the error of m3 is %v, expected one without an effect", err)
			}
			s.savePayloads(t, "m1", "m2", "m3")
			expectPayloads(t, s.ledger, "m1", "m2", "m3")
		})
	}
}

func TestPermanentRefusalExcludesTheMessagesInFlight(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		s := startStoppedProducer(t, ir.CodeNoPath, fault{operationRefusal: ir.CodePaused})
		expectNoEffect(t, s.secondErr, ir.CodeUnavailable)
		s.savePayloads(t, "m1", "m2")
		expectPayloads(t, s.ledger, "m1", "m2")
	})
}

func TestRefusedResubmissionOfAFencedMessageAddsNoGap(t *testing.T) {
	t.Parallel()
	for _, code := range []ir.Code{ir.CodeRolledBack, ir.CodeTransactionExpired} {
		runSubtestInVirtualTime(t, string(code), func(t *testing.T) {
			s := startStoppedProducer(t, ir.CodePaused, fault{refusal: code})
			s.savePayloads(t, "m1", "m2")
			expectPayloads(t, s.ledger, "m1", "m2")
		})
	}
}

// The second transaction has m2, a message of another channel, and an unordered one of the same channel.
func TestFenceExcludesOnlyTheOrderedMessagesOfItsChannel(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		messages := []client.Message{newOrderedMessage("m2", ""), newOrderedMessage("x", ""), newOrderedMessage("y", "")}
		messages[1].Channel, messages[2].Ordered = "other", false
		transmitted, signalTransmission := context.WithCancel(t.Context())
		defer signalTransmission()
		hasLast := false
		_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			if signalTransmission(); transaction.Sequence == 1 {
				return fault{operationRefusal: ir.CodeBacklogFull, omitsAnswer: !hasLast}
			}
			last := transaction.Operations[len(transaction.Operations)-1].(*ir.Send)
			chosen := fault{omitsAnswer: true, disconnect: !hasLast && !last.Ordered}
			hasLast = hasLast || !last.Ordered
			return chosen
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		producer := newProducer(t, sdk, client.ProducerOptions{})
		mustSucceed(t, producer.Send(ctx, newOrderedMessage("m1", ""), func(ir.MessageID, error) { cancel() }))
		<-transmitted.Done()
		var sendErrors []error
		for _, message := range messages {
			mustSucceed(t, producer.Send(ctx, message, func(_ ir.MessageID, err error) { sendErrors = append(sendErrors, err) }))
		}
		_ = producer.Close(ctx) // The callbacks get the error.
		for index, err := range sendErrors {
			if err == nil || errors.Is(err, client.ErrUnknownFate) != (index > 0) {
				t.Errorf("the error of message %d is %v, expected an unknown fate: %t", index, err, index > 0)
			}
		}
	})
}

// The ledger would save each message behind the refused one, in its transaction or in a later one. Version 0 is a
// replica that reports none.
func TestLedgerWithoutFencesGetsNoMessageBehindAnUnansweredOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, test := range []struct {
			rulesVersion uint32
			code         ir.Code
			bufferBytes  int // With 1, each message is a transaction.
		}{{2, ir.CodePaused, 0}, {2, ir.CodePaused, 1}, {3, ir.CodeNoPath, 0}, {3, ir.CodeNoPath, 1}, {0, ir.CodeTooLarge, 0}} {
			isAccepted := make(chan struct{})
			ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
				<-isAccepted
				if len(transaction.Operations) > 1 {
					t.Errorf("a transaction has %d messages of the channel, expected 1", len(transaction.Operations))
				}
				if getFirstPayload(transaction) == "m1" {
					return fault{operationRefusal: test.code}
				}
				return fault{}
			})
			ledger.rulesVersion.Store(test.rulesVersion)
			ledger.omitsRulesVersion.Store(test.rulesVersion == 0)
			producer := newProducer(t, sdk, client.ProducerOptions{BufferBytes: test.bufferBytes, BatchInterval: time.Nanosecond})
			first, second := startOrderedSend(t, producer, "m1"), startOrderedSend(t, producer, "m2")
			time.AfterFunc(100*time.Millisecond, func() { close(isAccepted) }) // A longer delay does not change the result.
			expectNoEffect(t, <-first, test.code)
			expectNoEffect(t, <-second, test.code)
			mustSucceed(t, producer.Flush(t.Context()))
			third, fourth := startOrderedSend(t, producer, "m3"), startOrderedSend(t, producer, "m4")
			mustSucceed(t, errors.Join(<-third, <-fourth))
			expectPayloads(t, ledger, "m3", "m4")
		}
	})
}
