package client_test

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

func expectNoEffect(t *testing.T, err error, expected ir.Code) {
	t.Helper()
	if ir.GetCode(err) != expected || errors.Is(err, client.ErrUnknownFate) {
		t.Fatalf("the error is %v, expected %s without an effect", err, expected)
	}
}

func resumeChannel(t *testing.T, sdk *client.Client) {
	t.Helper()
	mustSucceed(t, sdk.ResumeChannel(t.Context(), "A", client.Channel{Destination: "B", Name: "orders"}))
}

// startLedgerWithLostTransaction returns a ledger that drops the first transaction and refuses its repeats with code.
func startLedgerWithLostTransaction(t *testing.T, code ir.Code) (*fakeLedger, *client.Client) {
	var original ir.Signature
	return startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
		switch original {
		case ir.Signature{}:
			original = transaction.Signature
			return fault{disconnect: true, drop: true}
		case transaction.Signature:
			return fault{refusal: code}
		}
		return fault{}
	})
}

// The ledger answers as after an outage that is longer than ir.DefaultValidity.
func TestChannelDoesNotSkipAnExpiredUnknownFate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, sdk := startLedgerWithLostTransaction(t, ir.CodeTransactionExpired)
		producer := newProducer(t, sdk, client.ProducerOptions{})
		expectUnknownFate(t, <-startOrderedSend(t, producer, "m1"))
		mustSucceed(t, <-startOrderedSend(t, producer, "m2"))
		expectPayloads(t, ledger, "m1", "m2")
	})
}

// The expired transaction may be a repeat of a key that the ledger has saved and pruned since.
func TestExpiredKeyedUnknownFateIsNotSignedAgain(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		ledger, sdk := startLedgerWithLostTransaction(t, ir.CodeTransactionExpired)
		_, err := sdk.Send(t.Context(), "A", newOrderedMessage("m1", "key 1"))
		expectUnknownFate(t, err)
		_, err = sdk.Send(t.Context(), "A", newOrderedMessage("m2", "key 2"))
		expectPayloads(t, ledger)
		expectNoEffect(t, err, ir.CodeTransactionExpired)
		for _, message := range []client.Message{newOrderedMessage("m1", "key 1"), newOrderedMessage("m2", "key 2")} {
			_, err = sdk.Send(t.Context(), "A", message)
			mustSucceed(t, err)
		}
		expectPayloads(t, ledger, "m1", "m2")
	})
}

// The ledger may have applied m1 in a lost block, or before it pruned the producer.
func TestUndecidableFateFailsEveryMessageUntilResumeChannel(t *testing.T) {
	for _, code := range []ir.Code{ir.CodeRolledBack, ir.CodeTransactionExpired} {
		startLedger := func(t *testing.T) (*fakeLedger, *client.Client) {
			ledger, sdk := startLedgerWithLostTransaction(t, code)
			ledger.rulesVersion.Store(3) // The client signs with its own time, which is then long past.
			ledger.timeMs.Store(uint64(time.Now().Add((ir.DefaultValidity + ir.ProducerRetention).Std()).UnixMilli()))
			return ledger, sdk
		}
		runSubtestInVirtualTime(t, string(code)+" of a producer", func(t *testing.T) {
			ledger, sdk := startLedger(t)
			producer := newProducer(t, sdk, client.ProducerOptions{})
			expectUnknownFate(t, <-startOrderedSend(t, producer, "m1"))
			expectNoEffect(t, <-startOrderedSend(t, producer, "m2"), code)
			expectNoEffect(t, <-startOrderedSend(t, producer, "m3"), code)
			mustSucceed(t, producer.Flush(t.Context()))
			expectNoEffect(t, <-startOrderedSend(t, producer, "m2"), code)
			resumeChannel(t, sdk)
			mustSucceed(t, <-startOrderedSend(t, producer, "m1"))
			expectPayloads(t, ledger, "m1")
		})
		runSubtestInVirtualTime(t, string(code)+" of a single send", func(t *testing.T) {
			ledger, sdk := startLedger(t)
			_, err := sdk.Send(t.Context(), "A", newOrderedMessage("m1", ""))
			expectUnknownFate(t, err)
			for _, key := range []string{"", "", "key 2"} {
				_, err = sdk.Send(t.Context(), "A", newOrderedMessage("m2", key))
				expectNoEffect(t, err, code)
			}
			resumeChannel(t, sdk)
			_, err = sdk.Send(t.Context(), "A", newOrderedMessage("m1", ""))
			mustSucceed(t, err)
			expectPayloads(t, ledger, "m1")
		})
	}
}

func TestResendWhoseTransactionIsRefusedSkipsNoMessage(t *testing.T) {
	for _, code := range []ir.Code{ir.CodeTransactionExpired, ir.CodeRolledBack} {
		runSubtestInVirtualTime(t, string(code), func(t *testing.T) {
			var first ir.ProducerID
			messages := []client.Message{newOrderedMessage("m1", ""), newOrderedMessage("m2", "")}
			ledger, sdk := startResends(t, messages, func(transaction *ir.ClientTransaction) fault {
				if first = cmp.Or(first, transaction.Producer); transaction.Producer == first {
					return fault{refusal: code}
				}
				return fault{}
			})
			err := <-startOrderedSend(t, newProducer(t, sdk, client.ProducerOptions{}), "m3")
			if code == ir.CodeRolledBack {
				expectNoEffect(t, err, code)
				expectPayloads(t, ledger)
				return
			}
			mustSucceed(t, err)
			expectPayloads(t, ledger, "m1", "m2", "m3")
		})
	}
}

// An operator reconciles the restore after the first refusal.
func TestRestoreStopsAnOrderedChannelUntilItsClientReconciles(t *testing.T) {
	for name, refusal := range map[string]fault{
		"operation":   {operationRefusal: ir.CodeRolledBack},
		"transaction": {refusal: ir.CodeRolledBack},
	} {
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
			ledger, sdk := startLedgerWithFirstFault(t, refusal)
			producer := newProducer(t, sdk, client.ProducerOptions{})
			expectNoEffect(t, <-startOrderedSend(t, producer, "m1"), ir.CodeRolledBack)
			expectNoEffect(t, <-startOrderedSend(t, producer, "m2"), ir.CodeRolledBack)
			mustSucceed(t, sdk.ReconcileRestore(t.Context(), "A", client.Reconciliation{Channels: true}))
			mustSucceed(t, <-startOrderedSend(t, producer, "lost"))
			expectPayloads(t, ledger, "lost")
		})
	}
}

func TestReconciliationCoversAnUnknownFate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, sdk := startLedgerWithLostTransaction(t, ir.CodeRolledBack)
		producer := newProducer(t, sdk, client.ProducerOptions{})
		expectUnknownFate(t, <-startOrderedSend(t, producer, "m1"))
		mustSucceed(t, sdk.ReconcileRestore(t.Context(), "A", client.Reconciliation{Channels: true}))
		mustSucceed(t, <-startOrderedSend(t, producer, "m1"))
		expectPayloads(t, ledger, "m1")
	})
}

func TestRestoreAfterTheEndOfTheContextFailsTheNextMessage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		returned := make(chan struct{})
		_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
			if ctx.Err() != nil {
				return fault{}
			}
			cancel()
			<-returned
			return fault{refusal: ir.CodeRolledBack}
		})
		_, err := sdk.Send(ctx, "A", newOrderedMessage("m1", ""))
		close(returned)
		expectUnknownFate(t, err)
		_, err = sdk.Send(t.Context(), "A", newOrderedMessage("m2", ""))
		expectNoEffect(t, err, ir.CodeRolledBack)
	})
}

// The ledger cannot apply sequence 2 without sequence 1, so nothing resubmits it.
func TestUnansweredTransactionBehindARefusedOneStopsItsChannel(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		var original ir.ProducerID
		transmitted, isSigned := make(chan struct{}), make(chan struct{})
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			switch {
			case original == ir.ProducerID{}:
				original = transaction.Producer
				close(transmitted)
				<-isSigned
			case transaction.Producer != original:
				return fault{}
			}
			return fault{refusal: ir.CodeNotLeader, omitsAnswer: transaction.Sequence == 2}
		})
		// With BufferBytes 1, Send returns only when the previous message has left the queue.
		producer := newProducer(t, sdk, client.ProducerOptions{StallTimeout: 3 * time.Second, BufferBytes: 1})
		sendUnordered := func() {
			mustSucceed(t, producer.Send(t.Context(), client.Message{Destination: "B"}, func(ir.MessageID, error) {}))
		}
		sendUnordered()
		<-transmitted
		first := startOrderedSend(t, producer, "m1")
		sendUnordered()
		close(isSigned)
		firstErr := <-first
		secondErr := <-startOrderedSend(t, producer, "m2")
		expectPayloads(t, ledger)
		expectNoEffect(t, firstErr, ir.CodeUnavailable)
		expectNoEffect(t, secondErr, ir.CodeUnavailable)
	})
}

// The ledger stores the refusal under the key, so the client cannot send m1 again.
func TestRefusedKeyedUnknownFateFailsTheNextMessageUnlessItsKeyIsRepeated(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, omitsAnswer := range []bool{false, true} {
			for _, next := range []client.Message{newOrderedMessage("m2", "key 2"), newOrderedMessage("m1", "key 1")} {
				ctx, cancel := context.WithCancel(t.Context())
				returned := make(chan struct{})
				ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
					if ctx.Err() != nil {
						return fault{}
					}
					cancel()
					<-returned
					return fault{operationRefusal: ir.CodePaused, omitsAnswer: omitsAnswer}
				})
				_, err := sdk.Send(ctx, "A", newOrderedMessage("m1", "key 1"))
				close(returned)
				expectUnknownFate(t, err)
				_, err = sdk.Send(t.Context(), "A", next)
				if expectNoEffect(t, err, ir.CodePaused); next.IdempotencyKey != "key 1" {
					_, err = sdk.Send(t.Context(), "A", next)
					expectNoEffect(t, err, ir.CodePaused)
					resumeChannel(t, sdk)
				}
				_, err = sdk.Send(t.Context(), "A", newOrderedMessage("m1", "key 3"))
				mustSucceed(t, err)
				expectPayloads(t, ledger, "m1")
			}
		}
	})
}

func TestReconciliationEndsAStopFromBeforeTheRestore(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, sdk := startLedgerWithFirstFault(t, fault{refusal: ir.CodeBacklogFull})
		producer := newProducer(t, sdk, client.ProducerOptions{})
		expectNoEffect(t, <-startOrderedSend(t, producer, "m2"), ir.CodeBacklogFull)
		mustSucceed(t, sdk.ReconcileRestore(t.Context(), "A", client.Reconciliation{Channels: true}))
		for _, payload := range []string{"lost", "m2"} {
			mustSucceed(t, <-startOrderedSend(t, producer, payload))
		}
		expectPayloads(t, ledger, "lost", "m2")
	})
}

// m1 is missing, either in a lost block or as an unknown fate that the ledger cannot decide.
func TestStoppedChannelDoesNotSaveAFailedMessageBeforeAMissingOne(t *testing.T) {
	checkRepair := func(t *testing.T, ledger *fakeLedger, producer *client.Producer, code ir.Code, method string, resume func()) {
		expectNoEffect(t, <-startOrderedSend(t, producer, "m2"), code)
		for _, payload := range []string{"m1", "m2"} {
			err := <-startOrderedSend(t, producer, payload)
			if expectNoEffect(t, err, code); !strings.Contains(err.Error(), method) {
				t.Errorf("the error of %s is %v, expected one that names %s", payload, err, method)
			}
		}
		resume()
		for _, payload := range []string{"m1", "m2"} {
			mustSucceed(t, <-startOrderedSend(t, producer, payload))
		}
		expectPayloads(t, ledger, "m1", "m2")
	}
	runSubtestInVirtualTime(t, "restore", func(t *testing.T) {
		ledger, sdk := startLedgerWithFirstFault(t, fault{refusal: ir.CodeRolledBack})
		producer := newProducer(t, sdk, client.ProducerOptions{})
		checkRepair(t, ledger, producer, ir.CodeRolledBack, "Flush", func() { mustSucceed(t, producer.Flush(t.Context())) })
	})
	runSubtestInVirtualTime(t, "expiry", func(t *testing.T) {
		ledger, sdk := startLedgerWithLostTransaction(t, ir.CodeTransactionExpired)
		ledger.rulesVersion.Store(3) // The client signs with its own time, which is then long past.
		ledger.timeMs.Store(uint64(time.Now().Add(2 * ir.ProducerRetention.Std()).UnixMilli()))
		producer := newProducer(t, sdk, client.ProducerOptions{})
		expectUnknownFate(t, <-startOrderedSend(t, producer, "m1"))
		checkRepair(t, ledger, producer, ir.CodeTransactionExpired, "ResumeChannel", func() { resumeChannel(t, sdk) })
	})
}

// The sender of m1 never gets the refusal, so only a gap tells it that the channel lacks m1.
func TestPermanentRefusalOfAnUnknownFateIsAGap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
			if ctx.Err() != nil {
				return fault{}
			}
			cancel()
			return fault{operationRefusal: ir.CodeNoPath, omitsAnswer: true}
		})
		producer, result := newProducer(t, sdk, client.ProducerOptions{}), make(chan error, 1)
		mustSucceed(t, producer.Send(t.Context(), newOrderedMessage("m1", ""), func(_ ir.MessageID, err error) { result <- err }))
		_ = producer.Close(ctx) // The callback gets the error.
		expectUnknownFate(t, <-result)
		_, err := sdk.Send(t.Context(), "A", newOrderedMessage("m2", ""))
		expectNoEffect(t, err, ir.CodeNoPath)
		expectPayloads(t, ledger)
	})
}

func TestResumeChannelRefusesAnotherSender(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, sdk := startLedgerWithFirstFault(t, fault{})
		expectNoEffect(t, sdk.ResumeChannel(t.Context(), "A", client.Channel{Destination: "B", Sender: "other"}), ir.CodeInvalidArgument)
	})
}

// The ledger has been restored, and gets m2 again only once the client waits for it or has reconciled.
func TestReconciliationSavesNoUnknownFateBeforeTheLostMessages(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var isAwaited atomic.Bool
		ctx, cancel := context.WithCancel(t.Context())
		isReconciled := false
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			_, isSend := transaction.Operations[0].(*ir.Send)
			switch isReconciled = isReconciled || !isSend; {
			case isReconciled:
				return fault{}
			case isAwaited.Load():
				return fault{operationRefusal: ir.CodeRolledBack}
			}
			cancel()
			return fault{disconnect: true, drop: true}
		})
		_, err := sdk.Send(ctx, "A", newOrderedMessage("m2", "key 2"))
		expectUnknownFate(t, err)
		go func() {
			sdk.WaitForBlockedSends()
			isAwaited.Store(true)
		}()
		mustSucceed(t, sdk.ReconcileRestore(t.Context(), "A", client.Reconciliation{Channels: true}))
		_, err = sdk.Send(t.Context(), "A", newOrderedMessage("lost", ""))
		mustSucceed(t, err)
		expectPayloads(t, ledger, "lost")
	})
}

func TestRepeatedReconciliationEndsNoLaterStop(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			if send, isSend := transaction.Operations[0].(*ir.Send); isSend && string(send.Payload) == "m1" {
				return fault{operationRefusal: ir.CodePaused}
			}
			return fault{}
		})
		mustSucceed(t, sdk.ReconcileRestore(t.Context(), "A", client.Reconciliation{Channels: true}))
		producer := newProducer(t, sdk, client.ProducerOptions{})
		expectNoEffect(t, <-startOrderedSend(t, producer, "m1"), ir.CodePaused)
		mustSucceed(t, sdk.ReconcileRestore(t.Context(), "A", client.Reconciliation{Channels: true}))
		expectNoEffect(t, <-startOrderedSend(t, producer, "m2"), ir.CodePaused)
		expectPayloads(t, ledger)
	})
}

func TestReconciledGapHidesNoLaterRefusal(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		type interruption struct {
			fault
			cancel   func()
			returned chan struct{}
		}
		interruptions := make(chan interruption, 1)
		var lastFault fault
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			if send, isSend := transaction.Operations[0].(*ir.Send); !isSend || string(send.Payload) != "m1" {
				return fault{}
			}
			select {
			case next := <-interruptions:
				next.cancel()
				<-next.returned
				lastFault = next.fault
			default:
			}
			return lastFault
		})
		sendWithUnknownFate := func(refusal fault) {
			ctx, cancel := context.WithCancel(t.Context())
			returned := make(chan struct{})
			defer close(returned)
			interruptions <- interruption{refusal, cancel, returned}
			_, err := sdk.Send(ctx, "A", newOrderedMessage("m1", "key 1"))
			expectUnknownFate(t, err)
		}
		sendWithUnknownFate(fault{refusal: ir.CodeRolledBack})
		mustSucceed(t, sdk.ReconcileRestore(t.Context(), "A", client.Reconciliation{Channels: true, Keys: true}))
		sendWithUnknownFate(fault{operationRefusal: ir.CodePaused})
		sdk.WaitForRecoveries()
		_, err := sdk.Send(t.Context(), "A", newOrderedMessage("m2", "key 2"))
		expectNoEffect(t, err, ir.CodePaused)
		expectPayloads(t, ledger)
	})
}

// The refusal of m2 stops the channel, which also fails the rate-limited m1, so no later answer ends the overload.
func TestIdleProducerIsNotOverloaded(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		secondCount, transmitted := 0, make(chan struct{}, 1)
		_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			switch transaction.Sequence {
			case 1:
				transmitted <- struct{}{}
				return fault{operationRefusal: ir.CodeRateLimited, omitsAnswer: secondCount == 0}
			case 2:
				secondCount++
				return fault{operationRefusal: ir.CodePaused, disconnect: secondCount == 1}
			}
			return fault{}
		})
		producer := newProducer(t, sdk, client.ProducerOptions{RefuseWhenOverloaded: true})
		startOrderedSend(t, producer, "m1")
		<-transmitted
		expectNoEffect(t, <-startOrderedSend(t, producer, "m2"), ir.CodePaused)
		mustSucceed(t, producer.Flush(t.Context()))
		mustSucceed(t, <-startOrderedSend(t, producer, "m1"))
	})
}
