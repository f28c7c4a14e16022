package client_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

func TestRefusalStopsAnOrderedChannelUntilTheCallerResumesIt(t *testing.T) {
	var isFull atomic.Bool
	ledger, sdk := startFakeLedger(t, func(*ir.ClientTransaction) fault {
		if isFull.Swap(false) {
			return fault{refusal: ir.CodeBacklogFull}
		}
		return fault{}
	})
	producer := newProducer(t, sdk, client.ProducerOptions{})
	expectResult := func(payload string, isRefused bool) {
		t.Helper()
		result := make(chan error, 1)
		err := producer.Send(t.Context(), newOrderedMessage(payload, ""),
			func(_ ir.MessageID, err error) { result <- err })
		if err == nil {
			err = <-result
		}
		if (ir.GetCode(err) == ir.CodeBacklogFull) != isRefused {
			t.Fatalf("message %s has the error %v, expected a refusal: %v", payload, err, isRefused)
		}
	}
	isFull.Store(true)
	expectResult("1", true)
	expectResult("2", true)
	expectResult("1", false)
	expectResult("2", false)
	isFull.Store(true)
	expectResult("3", true)
	mustSucceed(t, producer.Flush(t.Context()))
	expectResult("4", false)
	producer = newProducer(t, sdk, client.ProducerOptions{ContinueAfterRefusal: true})
	isFull.Store(true)
	expectResult("5", true)
	expectResult("6", false)
	if saved, expected := ledger.getPayloads(), []string{"1", "2", "4", "6"}; !slices.Equal(saved, expected) {
		t.Errorf("the ledger saved %v, expected %v", saved, expected)
	}
}
