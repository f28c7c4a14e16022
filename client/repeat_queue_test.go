package client_test

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

// startLedgerWithFirstFault returns a ledger that applies every transmission after the first.
func startLedgerWithFirstFault(t *testing.T, next fault) (*fakeLedger, *client.Client) {
	return startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) (chosen fault) {
		chosen, next = next, fault{}
		return chosen
	})
}

// sendIgnoringErrors sends payloads, of which the ledger refuses the first, without a repeat or a Flush.
func sendIgnoringErrors(t *testing.T, payloads ...string) *fakeLedger {
	ledger, sdk := startLedgerWithFirstFault(t, fault{refusal: ir.CodeBacklogFull})
	producer := newProducer(t, sdk, client.ProducerOptions{})
	for _, payload := range payloads {
		t.Logf("%s: %v", payload, <-startOrderedSend(t, producer, payload))
	}
	return ledger
}

func TestEqualPayloadDoesNotResumeAChannelPastOtherFailures(t *testing.T) {
	expectPayloads(t, sendIgnoringErrors(t, "begin", "order 1", "begin", "order 2", "begin", "order 3"), "begin")
}

// A sender that repeats its one refused tick makes the same calls.
func TestKnownIssueEqualPayloadsCountAsARepeat(t *testing.T) {
	saved := sendIgnoringErrors(t, "tick", "tick", "commit").getPayloads()
	knownissue.Expect(t, len(saved) > 1, "commit is saved after one of two ticks")
}

func TestRepeatOfFailedPayloadsResumesAChannel(t *testing.T) {
	expectPayloads(t, sendIgnoringErrors(t, "a", "b", "c", "b", "d", "a", "b", "c", "b", "d", "e"),
		"a", "b", "c", "b", "d", "e")
	// Here the second b was a premature repeat.
	expectPayloads(t, sendIgnoringErrors(t, "a", "b", "c", "b", "d", "a", "b", "c", "d", "e"), "a", "b", "c", "d", "e")
}

// After each batch, the sender returns to its first failed message. It never calls Flush. Odd seeds have equal
// payloads and get no answer during a batch, and even seeds have unique payloads and continue after errors.
func TestSenderThatRepeatsInOrderResumesItsChannel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		random, faults := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
		payloads, hasEqualPayloads := make([]string, 40), seed%2 == 1
		for index := range payloads {
			if payloads[index] = strconv.Itoa(index); hasEqualPayloads {
				payloads[index] = strconv.Itoa(random.IntN(3))
			}
		}
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
			if faults.IntN(3) == 0 {
				return fault{refusal: ir.CodeBacklogFull}
			}
			return fault{}
		})
		producer := newProducer(t, sdk, client.ProducerOptions{BatchInterval: time.Microsecond})
		var savedCount atomic.Int64
		for roundCount := 0; int(savedCount.Load()) < len(payloads); roundCount++ {
			if roundCount == 1000 {
				t.Fatalf("seed %d: the channel refuses index %d of %q for good", seed, savedCount.Load(), payloads)
			}
			var pending sync.WaitGroup
			if hasEqualPayloads {
				ledger.mutex.Lock()
			}
			remaining := payloads[savedCount.Load():]
			for _, payload := range remaining[:1+random.IntN(len(remaining))] {
				pending.Add(1)
				if producer.Send(t.Context(), newOrderedMessage(payload, ""), func(_ ir.MessageID, err error) {
					if err == nil {
						savedCount.Add(1)
					}
					pending.Done()
				}) != nil {
					pending.Done()
				}
				if !hasEqualPayloads && random.IntN(4) == 0 {
					pending.Wait()
				}
			}
			if hasEqualPayloads {
				ledger.mutex.Unlock()
			}
			pending.Wait()
		}
		expectPayloads(t, ledger, payloads...)
		sdk.Close()
	}
}

func TestKnownIssueGapIsReportedOnce(t *testing.T) {
	ledger, sdk := startLedgerWithLostTransaction(t, ir.CodeRolledBack)
	_, err := sdk.Send(t.Context(), "A", newOrderedMessage("m1", ""))
	expectUnknownFate(t, err)
	_, err = sdk.Send(t.Context(), "A", newOrderedMessage("m2", ""))
	expectNoEffect(t, err, ir.CodeRolledBack)
	_, err = sdk.Send(t.Context(), "A", newOrderedMessage("m2", ""))
	knownissue.Expect(t, err == nil && len(ledger.getPayloads()) == 1, "the repeat of m2 is saved without m1")
}
