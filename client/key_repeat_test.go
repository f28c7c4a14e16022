package client_test

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

func TestRepeatWithoutTheStoredResultKeepsTheGap(t *testing.T) {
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
		sdk.WaitForGaps()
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
}

// The ledger answers only the resubmission, as if the repeat's context were shorter than two finality delays.
func TestRepeatOfAKeyGetsTheResultOfItsResubmission(t *testing.T) {
	for payload, expected := range map[string]ir.Code{"m1": "", "changed": ir.CodeIdempotencyConflict} {
		t.Run(payload, func(t *testing.T) {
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
		_, err := sdk.Send(ctx, source, message)
		expectUnknownFate(t, err)
	}
	for index := range 100 {
		abandonMessage("B", "A", strconv.Itoa(index), strconv.Itoa(index))
	}
	abandonMessage("A", "B", "orders", "m1")
	_, err := sdk.Send(t.Context(), "A", newOrderedMessage("m2", ""))
	mustSucceed(t, err)
}
