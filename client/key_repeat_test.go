package client_test

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

func TestRepeatWithoutTheStoredResultKeepsTheGap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, isTransmitted := range []bool{false, true} {
			ctx, cancel := context.WithCancel(t.Context())
			ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
				switch {
				case ctx.Err() == nil:
					cancel()
					return fault{operationRefusal: ir.CodePaused, omitsAnswer: true}
				case getFirstPayload(transaction) == "changed":
					return fault{refusal: ir.CodeIdempotencyConflict}
				}
				return fault{}
			})
			_, err := sdk.Send(ctx, "A", newOrderedMessage("m1", "key 1"))
			expectUnknownFate(t, err)
			sdk.WaitForRecoveries()
			if isTransmitted {
				_, err = sdk.Send(t.Context(), "A", newOrderedMessage("changed", "key 1"))
				expectNoEffect(t, err, ir.CodeIdempotencyConflict)
			} else {
				_, err = sdk.Send(ctx, "A", newOrderedMessage("m1", "key 1"))
				expectUnknownFate(t, err)
			}
			_, err = sdk.Send(t.Context(), "A", newOrderedMessage("m2", "key 2"))
			expectPayloads(t, ledger)
			expectNoEffect(t, err, ir.CodePaused)
		}
	})
}

// The ledger answers only the resubmission, as if the repeat's context were shorter than two finality delays.
func TestRepeatOfAKeyGetsTheResultOfItsResubmission(t *testing.T) {
	for payload, expected := range map[string]ir.Code{"m1": "", "changed": ir.CodeIdempotencyConflict} {
		runSubtestInVirtualTime(t, payload, func(t *testing.T) {
			firstCtx, cancelFirst := context.WithCancel(t.Context())
			repeatCtx, cancelRepeat := context.WithCancel(t.Context())
			repeatBlocked, transmissionCount := make(chan struct{}), 0
			_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
				switch transmissionCount++; {
				case getFirstPayload(transaction) != "m1":
					return fault{refusal: ir.CodeIdempotencyConflict}
				case transmissionCount == 1:
					cancelFirst()
				case transmissionCount == 2:
					<-repeatBlocked
					return fault{}
				default:
					cancelRepeat()
				}
				return fault{omitsAnswer: true}
			})
			_, err := sdk.Send(firstCtx, "A", newOrderedMessage("m1", "key 1"))
			expectUnknownFate(t, err)
			go func() {
				sdk.WaitForBlockedSends()
				close(repeatBlocked)
			}()
			id, err := sdk.Send(repeatCtx, "A", newOrderedMessage(payload, "key 1"))
			if expected != "" {
				expectNoEffect(t, err, expected)
			} else if err != nil || id.Sequence != 1 {
				t.Errorf("the repeat returned sequence %d and the error %v, expected sequence 1", id.Sequence, err)
			}
		})
	}
}

func TestResubmissionsToAStalledSourceDoNotDelayAnother(t *testing.T) {
	runSubtestInVirtualTime(t, "with keys", func(t *testing.T) { checkResubmissionsToAStalledSource(t, true) })
	runSubtestInVirtualTime(t, "without keys", func(t *testing.T) { checkResubmissionsToAStalledSource(t, false) })
}

func checkResubmissionsToAStalledSource(t *testing.T, isKeyed bool) {
	var cancelFunctions sync.Map // by payload
	_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
		payload := getFirstPayload(transaction)
		cancel, isFirst := cancelFunctions.LoadAndDelete(payload)
		if isFirst {
			cancel.(context.CancelFunc)()
		}
		return fault{omitsAnswer: isFirst || payload != "m1" && payload != "m2"}
	})
	sdk.Registry().GetLedgerByName("B").FinalityDelay = ir.Hour // A resubmission keeps its slot for that long.
	abandonMessage := func(source, destination, channel, payload string) {
		ctx, cancel := context.WithCancel(t.Context())
		cancelFunctions.Store(payload, cancel)
		message := newOrderedMessage(payload, payload)
		message.Destination, message.Channel = destination, channel
		if isKeyed {
			_, err := sdk.Send(ctx, source, message)
			expectUnknownFate(t, err)
			return
		}
		producer, err := sdk.NewProducer(source)
		mustSucceed(t, err)
		message.IdempotencyKey = ""
		mustSucceed(t, producer.Send(ctx, message, func(_ ir.MessageID, sendErr error) { err = sendErr }))
		_ = producer.Close(ctx) // The callback gets the error.
		expectUnknownFate(t, err)
	}
	for index := range 100 {
		abandonMessage("B", "A", strconv.Itoa(index), strconv.Itoa(index))
	}
	abandonMessage("A", "B", "orders", "m1")
	_, err := sdk.Send(t.Context(), "A", newOrderedMessage("m2", ""))
	mustSucceed(t, err)
}

// startLedgerWithConcurrentGaps gives one message per entry of refusals an unknown fate, while all are in flight. The
// entry's key is the payload and the idempotency key.
func startLedgerWithConcurrentGaps(t *testing.T, refusals map[string]fault) (*fakeLedger, *client.Client) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isAbandoned atomic.Bool
	transmitted := map[string]bool{}
	ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
		if _, isSend := transaction.Operations[0].(*ir.Send); !isSend {
			return fault{}
		}
		payload := getFirstPayload(transaction)
		if isAbandoned.Load() {
			return refusals[payload]
		}
		if transmitted[payload] = true; len(transmitted) == len(refusals) {
			cancel()
		}
		return fault{disconnect: true, drop: true}
	})
	sendErrors := make(chan error, len(refusals))
	for key := range refusals {
		go func() {
			_, err := sdk.Send(ctx, "A", newOrderedMessage(key, key))
			sendErrors <- err
		}()
	}
	for range refusals {
		expectUnknownFate(t, <-sendErrors)
	}
	isAbandoned.Store(true)
	sdk.WaitForRecoveries()
	return ledger, sdk
}

func TestRepeatOfAKeyKeepsTheGapOfAnotherKey(t *testing.T) {
	for _, repeatedKeys := range [][]string{{"m1"}, {"m2"}, {"m1", "m2"}, {"m2", "m1"}} {
		runSubtestInVirtualTime(t, strings.Join(repeatedKeys, ","), func(t *testing.T) {
			codes := map[string]ir.Code{"m1": ir.CodePaused, "m2": ir.CodeBacklogFull}
			ledger, sdk := startLedgerWithConcurrentGaps(t,
				map[string]fault{"m1": {operationRefusal: codes["m1"]}, "m2": {operationRefusal: codes["m2"]}})
			for _, key := range repeatedKeys {
				_, err := sdk.Send(t.Context(), "A", newOrderedMessage(key, key))
				expectNoEffect(t, err, codes[key])
				delete(codes, key)
			}
			for _, code := range codes {
				_, err := sdk.Send(t.Context(), "A", newOrderedMessage("m3", ""))
				expectNoEffect(t, err, code)
				resumeChannel(t, sdk)
			}
			_, err := sdk.Send(t.Context(), "A", newOrderedMessage("next", ""))
			mustSucceed(t, err)
			expectPayloads(t, ledger, "next")
		})
	}
}

func TestReconciliationKeepsTheGapOfAConcurrentRefusal(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		ledger, sdk := startLedgerWithConcurrentGaps(t,
			map[string]fault{"m1": {refusal: ir.CodeRolledBack}, "m2": {operationRefusal: ir.CodePaused}})
		mustSucceed(t, sdk.ReconcileRestore(t.Context(), "A", client.Reconciliation{Channels: true}))
		_, err := sdk.Send(t.Context(), "A", newOrderedMessage("m3", ""))
		expectNoEffect(t, err, ir.CodePaused)
		expectPayloads(t, ledger)
	})
}

// The ledger answers nothing, as during a long finality delay.
func TestKeyedResubmissionsAreAsConcurrentAsKeyedWrites(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const channelCount = 100
		var cancelFunctions sync.Map // by payload
		resubmitted := make(chan struct{}, channelCount)
		_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			if cancel, isFirst := cancelFunctions.LoadAndDelete(getFirstPayload(transaction)); isFirst {
				cancel.(context.CancelFunc)()
			} else {
				resubmitted <- struct{}{}
			}
			return fault{omitsAnswer: true}
		})
		sdk.Registry().GetLedgerByName("A").FinalityDelay = ir.Hour
		for index := range channelCount {
			ctx, cancel := context.WithCancel(t.Context())
			message := newOrderedMessage(strconv.Itoa(index), strconv.Itoa(index))
			message.Channel = message.IdempotencyKey
			cancelFunctions.Store(message.Channel, cancel)
			_, err := sdk.Send(ctx, "A", message)
			expectUnknownFate(t, err)
		}
		for count := range channelCount {
			select {
			case <-resubmitted:
			case <-time.After(20 * time.Second):
				t.Fatalf("%d resubmissions are in flight, expected %d", count, channelCount)
			}
		}
	})
}
