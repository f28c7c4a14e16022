package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

func TestKnownIssueRefusalForOneDestinationDelaysAnother(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const limitDuration = 5 * time.Second
		limitEndsAt := time.Now().Add(limitDuration)
		ledger := newFakeLedger(func(transaction *ir.ClientTransaction) fault {
			isLimited := time.Now().Before(limitEndsAt) && slices.ContainsFunc(transaction.Operations, func(operation ir.Operation) bool {
				send, isSend := operation.(*ir.Send)
				return isSend && string(send.Payload) == "B"
			})
			if isLimited {
				return fault{refusal: ir.CodeOverloaded, retryAfterMs: 500, retryRate: 10}
			}
			return fault{}
		})
		sdk := startFakeNetwork(t, newTopology("AB", "AC"), client.Options{}, func(string) hopgatev1connect.LedgerServiceHandler { return ledger })
		producer, startedAt := newProducer(t, sdk, client.ProducerOptions{}), time.Now()
		var delay time.Duration
		for _, destination := range []string{"B", "C"} {
			mustSucceed(t, producer.Send(t.Context(), client.Message{Destination: destination, Payload: []byte(destination)},
				func(_ ir.MessageID, err error) {
					if err != nil {
						t.Errorf("the message to %s fails: %v", destination, err)
					}
					if destination == "C" {
						delay = time.Since(startedAt)
					}
				}))
		}
		mustSucceed(t, producer.Close(t.Context()))
		knownissue.Expect(t, delay >= limitDuration, fmt.Sprintf("a message to C waits %s behind one to the limited B", delay))
	})
}
