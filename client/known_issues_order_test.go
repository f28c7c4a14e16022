package client_test

import (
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
