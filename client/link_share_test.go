package client_test

import (
	"strconv"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

func TestLedgerRateLimitFailsNoMessageThatALinkShareDelayed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const messageCount = 20
		detailPrefix := ir.LinkSharePrefix
		ledger, sdk := startFakeLedger(t, func(transaction *ir.ClientTransaction) fault {
			chosen := fault{acceptedCount: 5, detailPrefix: detailPrefix}
			if len(transaction.Operations) > chosen.acceptedCount {
				detailPrefix = ""
			}
			return chosen
		})
		sdk.Registry().GetLedgerByName("A").RateLimit = 100
		producer := newProducer(t, sdk, client.ProducerOptions{})
		var results []sendResult
		for index := range messageCount {
			message := client.Message{Destination: "B", Payload: []byte(strconv.Itoa(index))}
			mustSucceed(t, producer.Send(t.Context(), message,
				func(id ir.MessageID, err error) { results = append(results, sendResult{index, id, err}) }))
		}
		mustSucceed(t, producer.Close(t.Context()))
		if saved := ledger.getPayloads(); checkResults(t, results, saved) > 0 || len(saved) != messageCount {
			t.Errorf("the ledger saved %v, expected all %d messages", saved, messageCount)
		}
	})
}
