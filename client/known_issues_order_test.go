package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

// The sender repeats nothing and does not call Flush.
func TestKnownIssueEqualPayloadResumesAStoppedChannel(t *testing.T) {
	next := fault{refusal: ir.CodeBacklogFull}
	ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) (chosen fault) {
		chosen, next = next, fault{}
		return chosen
	})
	producer := newProducer(t, sdk, client.ProducerOptions{})
	for _, payload := range []string{"begin", "order 1", "begin", "order 2"} {
		t.Logf("%s: %v", payload, <-startOrderedSend(t, producer, payload))
	}
	knownissue.Expect(t, len(ledger.getPayloads()) > 0, "a later message with the refused payload resumes its channel")
}

// The ledger answers as after an outage that is longer than ir.DefaultValidity.
func TestKnownIssueChannelSkipsAnExpiredUnknownFate(t *testing.T) {
	var original ir.ProducerID
	ledger, sdk := startFakeLedger(t, func(transaction *ir.ClientTransaction) fault {
		switch original {
		case ir.ProducerID{}:
			original = transaction.Producer
			return fault{disconnect: true, drop: true}
		case transaction.Producer:
			return fault{refusal: ir.CodeTransactionExpired}
		}
		return fault{}
	})
	producer := newProducer(t, sdk, client.ProducerOptions{})
	expectUnknownFate(t, <-startOrderedSend(t, producer, "m1"))
	err := <-startOrderedSend(t, producer, "m2")
	knownissue.Expect(t, err == nil && ledger.getPayloads()[0] == "m2", "m2 is saved without m1")
}

// Each transaction holds one of 64 streams for a finality delay, so 1,000 channels need at least 16 delays.
func TestKnownIssueResendsOfChannelsShareNoTransaction(t *testing.T) {
	channels := []string{"c1", "c2", "c3", "c4"}
	var messages []client.Message
	for _, channel := range channels {
		message := newOrderedMessage("m1", "")
		message.Channel = channel
		messages = append(messages, message)
	}
	var resendCount atomic.Int64
	_, sdk := startResends(t, messages, func(transaction *ir.ClientTransaction) fault {
		if string(transaction.Operations[0].(*ir.Send).Payload) == "m1" {
			resendCount.Add(1)
		}
		return fault{}
	})
	for _, message := range messages {
		message.Payload = []byte("m2")
		_, err := sdk.Send(t.Context(), "A", message)
		mustSucceed(t, err)
	}
	knownissue.Expect(t, resendCount.Load() >= int64(len(channels)), "each channel is resent in its own transaction")
}

func TestKnownIssueUnansweredResendReportsAnOutdatedRefusal(t *testing.T) {
	transactionCount, resumed := 0, make(chan struct{})
	_, sdk := startResends(t, []client.Message{newOrderedMessage("m1", "")}, func(*ir.ClientTransaction) fault {
		switch transactionCount++; transactionCount {
		case 1:
			return fault{operationRefusal: ir.CodePaused}
		case 2:
			close(resumed)
		}
		return fault{omitsAnswer: true}
	})
	<-resumed
	err := <-startOrderedSend(t, newProducer(t, sdk, client.ProducerOptions{}), "m2")
	knownissue.Expect(t, ir.GetCode(err) == ir.CodePaused, "m2 fails with paused after the ledger has resumed")
}
