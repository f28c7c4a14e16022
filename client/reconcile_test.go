package client_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

func reconcileChannels(ctx context.Context, sdk *client.Client) error {
	return sdk.ReconcileRestore(ctx, "A", client.Reconciliation{Channels: true})
}

func isReconciliation(transaction *ir.ClientTransaction) bool {
	_, isReconcile := transaction.Operations[0].(*ir.Reconcile)
	return isReconcile
}

// The restored ledger refuses every send for load until isAdmitting is set, and admits a reconciliation at any time.
func TestReconciliationOvertakesNoEarlierOrderedMessage(t *testing.T) {
	for _, name := range []string{"buffered", "in flight", "single", "keyed"} {
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
			var isAdmitting, isReconciled atomic.Bool
			transmitted := make(chan struct{})
			signalTransmission := sync.OnceFunc(func() { close(transmitted) })
			ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
				switch signalTransmission(); {
				case isReconciliation(transaction):
					isReconciled.Store(true)
				case !isAdmitting.Load():
					return fault{refusal: ir.CodeOverloaded}
				case !isReconciled.Load():
					return fault{operationRefusal: ir.CodeRolledBack}
				}
				return fault{}
			})
			producer := newProducer(t, sdk, client.ProducerOptions{BatchInterval: time.Second})
			var result <-chan error
			switch name {
			case "buffered":
				mustSucceed(t, producer.Send(t.Context(), client.Message{Destination: "B"}, func(ir.MessageID, error) {}))
				<-transmitted
				fallthrough
			case "in flight":
				result = startOrderedSend(t, producer, "m2")
			default:
				sendErrors := make(chan error, 1)
				result = sendErrors
				go func() {
					_, err := sdk.Send(t.Context(), "A", newOrderedMessage("m2", map[string]string{"keyed": "key"}[name]))
					sendErrors <- err
				}()
			}
			<-transmitted
			for range 2 { // The repeat of a call that has timed out waits too.
				ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
				err := reconcileChannels(ctx, sdk)
				if cancel(); !errors.Is(err, context.DeadlineExceeded) || isReconciled.Load() {
					t.Fatalf("the reconciliation has the error %v, expected a timeout without a transmission", err)
				}
			}
			isAdmitting.Store(true)
			mustSucceed(t, reconcileChannels(t.Context(), sdk))
			mustSucceed(t, <-startOrderedSend(t, producer, "lost"))
			expectNoEffect(t, <-result, ir.CodeRolledBack)
			expectPayloads(t, ledger, "lost")
		})
	}
}

func TestCallbackOfTheLastOrderedMessageCanReconcile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, sdk := startLedgerWithFirstFault(t, fault{operationRefusal: ir.CodeRolledBack})
		producer, result := newProducer(t, sdk, client.ProducerOptions{}), make(chan error, 1)
		mustSucceed(t, producer.Send(t.Context(), newOrderedMessage("m1", ""), func(ir.MessageID, error) {
			result <- reconcileChannels(t.Context(), sdk)
		}))
		mustSucceed(t, <-result)
	})
}

func (l *fakeLedger) GetOverview(
	context.Context, *connect.Request[hopgatev1.GetOverviewRequest],
) (*connect.Response[hopgatev1.GetOverviewResponse], error) {
	return connect.NewResponse(&hopgatev1.GetOverviewResponse{Restore: l.restore.Load()}), nil
}

// The ledger refuses the resend of m2 with code, which hides whether it would refuse it with rolled_back.
func TestReconciliationEndsARefusedResendOnlyOfAnUnreconciledClient(t *testing.T) {
	for _, code := range []ir.Code{ir.CodePaused, ir.CodeBacklogFull} {
		for _, unreconciledOwner := range []string{"admin", "other"} {
			runSubtestInVirtualTime(t, string(code)+", "+unreconciledOwner, func(t *testing.T) {
				var isResumed atomic.Bool
				ledger, sdk := startResends(t, []client.Message{newOrderedMessage("m2", "")}, func(*ir.ClientTransaction) fault {
					if isResumed.Load() {
						return fault{}
					}
					return fault{operationRefusal: code}
				})
				ledger.restore.Store(&hopgatev1.Restore{Incarnation: 1, UnreconciledOwners: []string{unreconciledOwner}})
				err, expected := reconcileChannels(t.Context(), sdk), []string{"next"}
				if unreconciledOwner == sdk.Name() {
					mustSucceed(t, err)
				} else {
					expectNoEffect(t, err, code)
					expected = []string{"m2", "next"}
				}
				isResumed.Store(true)
				_, err = sdk.Send(t.Context(), "A", newOrderedMessage("next", ""))
				mustSucceed(t, err)
				expectPayloads(t, ledger, expected...)
			})
		}
	}
}

func TestIdleProducerSavesTheLostMessagesAfterAReconciliation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var producers []ir.ProducerID
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			if !isReconciliation(transaction) && !slices.Contains(producers, transaction.Producer) {
				producers = append(producers, transaction.Producer)
			}
			if transaction.Producer == producers[0] && transaction.Sequence > 1 {
				return fault{refusal: ir.CodeRolledBack}
			}
			return fault{}
		})
		producer := newProducer(t, sdk, client.ProducerOptions{})
		mustSucceed(t, <-startOrderedSend(t, producer, "m1"))
		for _, payload := range []string{"lost 1", "lost 2"} {
			mustSucceed(t, reconcileChannels(t.Context(), sdk))
			mustSucceed(t, <-startOrderedSend(t, producer, payload))
		}
		if expectPayloads(t, ledger, "m1", "lost 1", "lost 2"); len(producers) != 2 {
			t.Errorf("the producer used %d IDs, expected 2", len(producers))
		}
	})
}

func TestReconciliationReplacesAProducerFromBeforeTheRestore(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			if transaction.Sequence > 1 {
				return fault{refusal: ir.CodeRolledBack}
			}
			return fault{}
		})
		_, err := sdk.Send(t.Context(), "A", newOrderedMessage("m1", ""))
		mustSucceed(t, err)
		mustSucceed(t, reconcileChannels(t.Context(), sdk))
	})
}

// Only the heartbeats report the restore to the first reconciliation.
func TestRepeatedReconciliationKeepsALaterStopAfterAFailedRefresh(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
			return fault{operationRefusal: ir.CodePaused}
		})
		ledger.incarnation.Store(1)
		mustSucceed(t, reconcileChannels(t.Context(), sdk))
		producer := newProducer(t, sdk, client.ProducerOptions{})
		expectNoEffect(t, <-startOrderedSend(t, producer, "m1"), ir.CodePaused)
		mustSucceed(t, sdk.ReviseLedger("A", func(ledger *registry.Ledger) { ledger.Incarnation = 1 }))
		mustSucceed(t, reconcileChannels(t.Context(), sdk))
		expectNoEffect(t, producer.Send(t.Context(), newOrderedMessage("m2", ""), func(ir.MessageID, error) {}), ir.CodePaused)
	})
}

// An operator has reconciled the restore, so the ledger refuses only the earlier incarnation.
func TestProducerThatAnOutageStoppedLearnsOfTheRestore(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var isDown, isRestored atomic.Bool
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
			switch {
			case isDown.Load():
				return fault{refusal: ir.CodeNotLeader}
			case isRestored.Load() && transaction.Incarnation == 0:
				return fault{refusal: ir.CodeRolledBack}
			}
			return fault{}
		})
		producer := newProducer(t, sdk, client.ProducerOptions{StallTimeout: time.Second})
		sendAndFlush := func(payload string) error {
			result := startOrderedSend(t, producer, payload)
			mustSucceed(t, producer.Flush(t.Context()))
			return <-result
		}
		mustSucceed(t, sendAndFlush("m1"))
		isDown.Store(true)
		expectNoEffect(t, sendAndFlush("m2"), ir.CodeUnavailable)
		ledger.incarnation.Store(1)
		isRestored.Store(true)
		isDown.Store(false)
		expectNoEffect(t, sendAndFlush("m2"), ir.CodeRolledBack)
		mustSucceed(t, sendAndFlush("m1 again"))
		expectPayloads(t, ledger, "m1", "m1 again")
	})
}
