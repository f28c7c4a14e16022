package client_test

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// newChannelMessages returns a message for each of channelCount channels, whose payload is suffix after its channel.
func newChannelMessages(channelCount int, suffix string) (messages []client.Message) {
	for index := range channelCount {
		message := newOrderedMessage(strconv.Itoa(index)+" "+suffix, "")
		message.Channel = strconv.Itoa(index)
		messages = append(messages, message)
	}
	return messages
}

func sendAllMessages(t *testing.T, sdk *client.Client, messages []client.Message) {
	t.Helper()
	producer := newProducer(t, sdk, client.ProducerOptions{StallTimeout: 30 * time.Second})
	for _, message := range messages {
		mustSucceed(t, producer.Send(t.Context(), message, func(_ ir.MessageID, err error) {
			if err != nil {
				t.Errorf("message %q failed: %v", message.Payload, err)
			}
		}))
	}
	mustSucceed(t, producer.Close(t.Context()))
}

func TestResendsOfChannelsShareTransactions(t *testing.T) {
	for name, test := range map[string]struct{ channelCount, paddingSize, maxTransactionCount int }{
		"one group":                   {300, 0, 3},
		"more messages than a group":  {1000, 0, 6},
		"more bytes than a group":     {8, 50 << 10, 12},
		"channel above a transaction": {2, 256<<10 - 8, 8},
	} {
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
			var messages []client.Message
			for index := range 7 {
				suffix := strconv.Itoa(index) + strings.Repeat(" ", test.paddingSize)
				messages = append(messages, newChannelMessages(test.channelCount, suffix)...)
			}
			var transactionCount atomic.Int64
			ledger, sdk := startResends(t, messages, func(transaction *ir.ClientTransaction) fault {
				if !strings.HasSuffix(string(transaction.Operations[0].(*ir.Send).Payload), " 7") {
					transactionCount.Add(1)
				}
				return fault{}
			})
			sendAllMessages(t, sdk, newChannelMessages(test.channelCount, "7"))
			if count := int(transactionCount.Load()); count > test.maxTransactionCount {
				t.Errorf("the resend took %d transactions, expected at most %d", count, test.maxTransactionCount)
			}
			saved := map[string]string{}
			for _, payload := range ledger.getPayloads() {
				fields := strings.Fields(payload)
				saved[fields[0]] += fields[1]
			}
			for channel, indexes := range saved {
				if indexes != "01234567" {
					t.Fatalf("channel %s has the messages %s, expected 01234567", channel, indexes)
				}
			}
		})
	}
}

// The ledger refuses everything after a message of another channel than 0, as its fence for all channels does.
func TestRefusedResendsStarveNoOtherChannel(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		var started atomic.Pointer[fakeLedger]
		messages := newChannelMessages(8, "m1")
		messages[0].Application = "other"
		ledger, sdk := startResends(t, messages, func(transaction *ir.ClientTransaction) fault {
			current := started.Load()
			if current == nil || transaction.Operations[0].(*ir.Send).Channel != "0" {
				return fault{operationRefusal: ir.CodeBacklogFull, detailPrefix: ir.NotRunPrefix}
			}
			current.fenceSequence = 0 // The fake ledger would apply the resend's fence to the producer of m2.
			return fault{acceptedCount: 1}
		})
		started.Store(ledger)
		messages[0].Payload = []byte("0 m2")
		_, err := sdk.Send(t.Context(), "A", messages[0])
		mustSucceed(t, err)
		expectPayloads(t, ledger, "0 m1", "0 m2")
	})
}

// The overload delays the answer to the second resend by 1 s, in which the producer of m2 gets heartbeats.
func TestUnansweredResendReportsNoOutdatedRefusal(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		transactionCount, resumed := 0, make(chan struct{})
		faults := slices.Concat([]fault{{operationRefusal: ir.CodePaused}},
			slices.Repeat([]fault{{refusal: ir.CodeOverloaded}}, 6))
		ledger, sdk := startResends(t, []client.Message{newOrderedMessage("m1", "")}, func(*ir.ClientTransaction) fault {
			if transactionCount++; transactionCount == 2 {
				close(resumed)
			}
			if transactionCount <= len(faults) {
				return faults[transactionCount-1]
			}
			return fault{}
		})
		<-resumed
		mustSucceed(t, <-startOrderedSend(t, newProducer(t, sdk, client.ProducerOptions{}), "m2"))
		expectPayloads(t, ledger, "m1", "m2")
	})
}

func TestLargeRefusedResendBacksOffUntilASenderWaits(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		const refusalCount = 4
		payload, transactionCount := strings.Repeat("x", 256<<10), 0
		refusalTimes := make(chan time.Time, refusalCount)
		messages := []client.Message{newOrderedMessage(payload, "")}
		ledger, sdk := startResends(t, messages, func(*ir.ClientTransaction) fault {
			if transactionCount++; transactionCount > refusalCount {
				return fault{}
			}
			refusalTimes <- time.Now()
			return fault{operationRefusal: ir.CodeBacklogFull}
		})
		first, _, _, last := <-refusalTimes, <-refusalTimes, <-refusalTimes, <-refusalTimes
		if duration := last.Sub(first); duration < 7*time.Second {
			t.Errorf("%d refused resends took %v, expected at least 7s", refusalCount, duration)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second) // The current backoff is 8 s.
		defer cancel()
		_, err := sdk.Send(ctx, "A", newOrderedMessage("m2", ""))
		mustSucceed(t, err)
		if saved := ledger.getPayloads(); !slices.Equal(saved, []string{payload, "m2"}) {
			t.Errorf("the ledger saved %.10q, expected the large payload and m2", saved)
		}
	})
}
