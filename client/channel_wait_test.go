package client_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// startRefusedResends returns a ledger that refuses every resend of messages, and saves unordered messages.
func startRefusedResends(t *testing.T, messages []client.Message) (*fakeLedger, *client.Client) {
	return startResends(t, messages, func(transaction *ir.ClientTransaction) fault {
		if transaction.Operations[0].(*ir.Send).Ordered {
			return fault{operationRefusal: ir.CodeBacklogFull}
		}
		return fault{}
	})
}

func TestBlockedSendsGetTheRefusalWithoutAStreamEach(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		const sendCount = 200
		ledger, sdk := startRefusedResends(t, []client.Message{newOrderedMessage("m1", "")})
		var senders sync.WaitGroup
		for range sendCount {
			senders.Go(func() {
				_, err := sdk.Send(t.Context(), "A", newOrderedMessage("m2", ""))
				if ir.GetCode(err) != ir.CodeBacklogFull || errors.Is(err, client.ErrUnknownFate) {
					t.Errorf("m2 has the error %v, expected backlog_full without an effect", err)
				}
			})
		}
		senders.Wait()
		if streamCount := ledger.streamCount.Load(); streamCount >= sendCount {
			t.Errorf("the client opened %d streams for %d blocked sends, expected fewer", streamCount, sendCount)
		}
	})
}

// The producer's stream has no heartbeat after its first.
func TestRefusedResendsDoNotBlockOtherMessagesOfAProducer(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T) {
		for _, continues := range []bool{false, true} {
			ledger, sdk := startRefusedResends(t, newChannelMessages(50, "m1"))
			ledger.omitsHeartbeats.Store(true)
			producer := newProducer(t, sdk, client.ProducerOptions{ContinueAfterRefusal: continues})
			messages := append(newChannelMessages(50, "m2"), client.Message{Destination: "B", Payload: []byte("other")})
			results := make(chan error, len(messages))
			for _, message := range messages {
				mustSucceed(t, producer.Send(t.Context(), message, func(_ ir.MessageID, err error) { results <- err }))
			}
			timeout := time.AfterFunc(30*time.Second, sdk.Close)
			for range len(messages) - 1 {
				expectNoEffect(t, <-results, ir.CodeBacklogFull)
			}
			mustSucceed(t, <-results)
			timeout.Stop()
			expectPayloads(t, ledger, "other")
		}
	})
}
