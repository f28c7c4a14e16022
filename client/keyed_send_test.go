package client_test

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

func startKeyedSend(t *testing.T, producer *client.Producer, payload string) <-chan error {
	result := make(chan error, 1)
	if err := producer.Send(t.Context(), newOrderedMessage(payload, payload), func(_ ir.MessageID, err error) { result <- err }); err != nil {
		result <- err
	}
	return result
}

func TestProducerRepeatsARateLimitedKeyUnlessItsRefusalIsStored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, detailPrefix := range []string{"", ir.StoredPrefix} {
			transactionCount := 0
			ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
				if transactionCount++; transactionCount == 1 {
					return fault{operationRefusal: ir.CodeRateLimited, firstDetailPrefix: detailPrefix}
				}
				return fault{}
			})
			ledger.rulesVersion.Store(4)
			err := <-startKeyedSend(t, newProducer(t, sdk, client.ProducerOptions{}), "m1")
			if detailPrefix == "" {
				mustSucceed(t, err)
				expectPayloads(t, ledger, "m1")
			} else {
				expectNoEffect(t, err, ir.CodeRateLimited)
				expectPayloads(t, ledger)
			}
		}
	})
}

func TestStoredBacklogRefusalOfRulesVersion4IsDefinite(t *testing.T) {
	const backlogDetail = "A holds 9 bytes of unsettled messages, its limit is 9; retry when they have settled"
	for detail, isStored := range map[string]bool{
		backlogDetail: true, ir.UnstoredPrefix + backlogDetail: false, "the ledger remembers 9 producers already": false,
	} {
		runInVirtualTime(t, func(t *testing.T) {
			ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
				return fault{operationRefusal: ir.CodeBacklogFull, firstDetailPrefix: detail}
			})
			ledger.rulesVersion.Store(4)
			err := <-startKeyedSend(t, newProducer(t, sdk, client.ProducerOptions{}), "m1")
			if ir.GetCode(err) != ir.CodeBacklogFull || errors.Is(err, client.ErrEarlierWriteUnknown) == isStored {
				t.Errorf("the error is %v, expected backlog_full that is definite: %t", err, isStored)
			}
		})
	}
}

// A resend would get the key's stored refusal forever.
func TestRefusedKeyedUnknownFateOfAProducerLeavesAGap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		transmissionCount := 0
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
			switch transmissionCount++; transmissionCount {
			case 1:
				return fault{operationRefusal: ir.CodePaused, disconnect: true}
			case 2:
				return fault{refusal: ir.CodeUnauthorized}
			}
			return fault{}
		})
		ledger.rulesVersion.Store(4)
		producer := newProducer(t, sdk, client.ProducerOptions{})
		expectUnknownFate(t, <-startKeyedSend(t, producer, "m1"))
		sdk.WaitForRecoveries()
		if err := <-startKeyedSend(t, producer, "m2"); err == nil || !strings.Contains(err.Error(), "ResumeChannel") {
			t.Errorf("the next message has the error %v, expected a gap", err)
		}
		expectPayloads(t, ledger)
	})
}

func TestBatchedKeyedUnknownFateLeavesAGapThatItsKeyEnds(t *testing.T) {
	for _, isAbandoned := range []bool{false, true} {
		runSubtestInVirtualTime(t, strconv.FormatBool(isAbandoned), func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			returned, transmissionCount := make(chan struct{}), 0
			var isBatched atomic.Bool
			ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
				switch transmissionCount++; {
				case transmissionCount == 1:
					if isBatched.Store(ir.GetSendKey(transaction.Operations[0]) != nil); !isAbandoned {
						cancel()
						<-returned
					}
					return fault{operationRefusal: ir.CodePaused, disconnect: isAbandoned}
				case transmissionCount == 2 && isAbandoned:
					return fault{refusal: ir.CodeUnauthorized}
				}
				return fault{}
			})
			ledger.rulesVersion.Store(4)
			sdk.AddKeyedWrites(1, 100)
			_, err := sdk.Send(ctx, "A", newOrderedMessage("m1", "key 1"))
			close(returned)
			if expectUnknownFate(t, err); !isBatched.Load() {
				t.Fatal("the send has a transaction of its own")
			}
			sdk.WaitForRecoveries()
			_, err = sdk.Send(t.Context(), "A", newOrderedMessage("m2", "key 2"))
			expectNoEffect(t, err, ir.CodePaused)
			for _, number := range []string{"1", "2"} {
				_, err = sdk.Send(t.Context(), "A", newOrderedMessage("m"+number, "key "+number))
				mustSucceed(t, err)
			}
			expectPayloads(t, ledger, "m1", "m2")
		})
	}
}

func TestBatchedKeyedSendUsesItsOwnTransactionAfterAnUnstoredRefusal(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, refusal := range []fault{{refusal: ir.CodeRolledBack}, {operationRefusal: ir.CodeRateLimited}} {
			ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
				if ir.GetSendKey(transaction.Operations[0]) != nil {
					return refusal
				}
				return fault{}
			})
			ledger.rulesVersion.Store(4)
			sdk.AddKeyedWrites(1, 100)
			_, err := sdk.Send(t.Context(), "A", newOrderedMessage("m1", "key 1"))
			mustSucceed(t, err)
			expectPayloads(t, ledger, "m1")
		}
	})
}

func TestRateLimitOfTheSourceLeavesTheKeyOfASingleSendUnused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var isLimited atomic.Bool
		isLimited.Store(true)
		ledger := newFakeLedger(func(*ir.ClientTransaction) fault {
			if isLimited.Load() {
				return fault{operationRefusal: ir.CodeRateLimited}
			}
			return fault{}
		})
		description := &topology.Topology{
			Ledgers: []topology.Ledger{{Name: "A", Replicas: 4, RateLimit: 2}, {Name: "B", Replicas: 4}},
			Links:   []topology.Link{{Between: []string{"A", "B"}, Protocol: "light_client"}},
		}
		sdk := startFakeNetwork(t, description, client.Options{FailoverTimeout: time.Minute},
			func(string) hopgatev1connect.LedgerServiceHandler { return ledger })
		ledger.rulesVersion.Store(4)
		_, err := sdk.Send(t.Context(), "A", newOrderedMessage("m1", "key 1"))
		expectEarlierWrite(t, err, ir.CodeRateLimited, true)
		isLimited.Store(false)
		_, err = sdk.Send(t.Context(), "A", newOrderedMessage("m1", "key 1"))
		mustSucceed(t, err)
		expectPayloads(t, ledger, "m1")
	})
}

// The client's registry lacks the source's rate limit, so the send takes its key's own transaction.
func TestUnstoredRefusalIsAnUnknownFateOnlyAfterAnUnansweredTransmission(t *testing.T) {
	for _, hasUnanswered := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T) {
			var isLimited atomic.Bool
			isLimited.Store(true)
			isFirst, startedAt := true, time.Now()
			ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
				switch {
				case !transaction.KeepsKeysUnused && getFirstPayload(transaction) == "m1":
					return fault{operationRefusal: ir.CodeRateLimited}
				case hasUnanswered && isFirst:
					isFirst = false
					return fault{disconnect: true, drop: true}
				case isLimited.Load():
					return fault{refusal: ir.CodeRateLimited, refusalDetail: ir.UnstoredPrefix + "no tokens"}
				}
				return fault{}
			})
			ledger.rulesVersion.Store(5)
			_, err := sdk.Send(t.Context(), "A", newOrderedMessage("m1", "key 1"))
			if hasUnanswered {
				expectUnknownFate(t, err)
			} else {
				expectEarlierWrite(t, err, ir.CodeRateLimited, true)
			}
			if elapsed := time.Since(startedAt); elapsed > time.Second {
				t.Errorf("the refusal took %v, expected no wait", elapsed)
			}
			isLimited.Store(false)
			for _, message := range []client.Message{newOrderedMessage("m1", "key 1"), newOrderedMessage("m2", "")} {
				_, err = sdk.Send(t.Context(), "A", message)
				mustSucceed(t, err)
			}
			expectPayloads(t, ledger, "m1", "m2")
		})
	}
}
