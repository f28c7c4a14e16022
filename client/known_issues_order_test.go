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
