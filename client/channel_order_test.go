package client_test

import (
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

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

func TestOrderedProducerPipelinesUnderARateLimit(t *testing.T) {
	sequences := make(chan uint64, 100)
	_, sdk := startFakeLedger(t, func(transaction *ir.ClientTransaction) fault {
		sequences <- transaction.Sequence
		return fault{omitsAnswer: true}
	})
	sdk.Registry().GetLedgerByName("A").RateLimit = 10
	producer := newProducer(t, sdk, client.ProducerOptions{})
	for index := range 15 {
		message := newOrderedMessage(strconv.Itoa(index), "")
		mustSucceed(t, producer.Send(t.Context(), message, func(ir.MessageID, error) {}))
	}
	for sequence := uint64(0); sequence < 2; {
		select {
		case sequence = <-sequences:
		case <-time.After(20 * time.Second):
			t.Fatal("the producer sent no transaction behind an unanswered one")
		}
	}
}
