package client_test

import (
	"encoding/binary"
	"sync"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// slowLeaderRun is the result of offerToSlowLeader. Its times count from the first send.
type slowLeaderRun struct {
	// maxWait is the longest time from a send to its admission, for the sends from settlingTime on.
	maxWait, lastRefusal time.Duration
	admittedCount        int
}

// offerToSlowLeader sends 1,000 messages/s for duration to a leader that needs getCost for each, and refuses nothing.
func offerToSlowLeader(t *testing.T, settlingTime, duration time.Duration, getCost func(elapsed time.Duration) time.Duration) (run slowLeaderRun) {
	var mutex sync.Mutex
	startedAt := time.Now()
	_, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(transaction *ir.ClientTransaction) fault {
		for _, operation := range transaction.Operations {
			time.Sleep(getCost(time.Since(startedAt)))
			sentAt := time.Duration(binary.BigEndian.Uint64(operation.(*ir.Send).Payload))
			mutex.Lock()
			if sentAt >= settlingTime {
				run.maxWait, run.admittedCount = max(run.maxWait, time.Since(startedAt)-sentAt), run.admittedCount+1
			}
			mutex.Unlock()
		}
		return fault{}
	})
	producer := newProducer(t, sdk, client.ProducerOptions{RefuseWhenOverloaded: true, BufferBytes: 1 << 30})
	for ; time.Since(startedAt) < duration; time.Sleep(time.Millisecond) {
		payload := make([]byte, 16<<10)
		binary.BigEndian.PutUint64(payload, uint64(time.Since(startedAt)))
		err := producer.Send(t.Context(), client.Message{Destination: "B", Payload: payload}, func(_ ir.MessageID, err error) {
			if err != nil {
				t.Errorf("an accepted message failed: %v", err)
			}
		})
		if ir.GetCode(err) == ir.CodeOverloaded {
			run.lastRefusal = time.Since(startedAt)
		} else {
			mustSucceed(t, err)
		}
	}
	mustSucceed(t, producer.Close(t.Context()))
	return run
}

func TestProducerThatRefusesWhenOverloadedAcceptsWhatItsLeaderAdmitsInASecond(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const settlingTime, duration, cost = 2 * time.Second, 22 * time.Second, 5 * time.Millisecond
		run := offerToSlowLeader(t, settlingTime, duration, func(time.Duration) time.Duration { return cost })
		if minCount := int((duration - 2*settlingTime) / cost * 3 / 4); run.maxWait > 1500*time.Millisecond || run.admittedCount < minCount {
			t.Errorf("five times the leader's capacity gives %+v, expected a wait of at most 1.5 s and at least %d messages", run, minCount)
		}
	})
}

func TestProducersRefusalsEndSoonAfterAStallOfItsLeader(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const stallStart, stallEnd = time.Second, 3 * time.Second
		run := offerToSlowLeader(t, 0, 9*time.Second, func(elapsed time.Duration) time.Duration {
			if elapsed >= stallStart && elapsed < stallEnd {
				return stallEnd - elapsed
			}
			return 500 * time.Microsecond
		})
		if run.lastRefusal == 0 || run.lastRefusal > stallEnd+2*time.Second {
			t.Errorf("the last refusal is at %s, expected one by 2 s after the stall's end at %s", run.lastRefusal, stallEnd)
		}
	})
}

// The refusals of the transactions behind the first one arrive 50 ms apart.
func TestProducerRepeatsNothingUntilTheTransactionsBehindARefusedOneAreAnswered(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const messageCount = 10
		transmissionCount := 0
		ledger, sdk := startFakeLedgerWithTimeout(t, time.Minute, func(*ir.ClientTransaction) fault {
			if transmissionCount++; transmissionCount == 1 {
				time.Sleep(300 * time.Millisecond)
				return fault{refusal: ir.CodeOverloaded}
			}
			time.Sleep(50 * time.Millisecond)
			return fault{}
		})
		producer := newProducer(t, sdk, client.ProducerOptions{})
		for range messageCount {
			mustSucceed(t, producer.Send(t.Context(), client.Message{Destination: "B"}, func(ir.MessageID, error) {}))
			time.Sleep(25 * time.Millisecond)
		}
		mustSucceed(t, producer.Close(t.Context()))
		if savedCount := len(ledger.getPayloads()); savedCount != messageCount || transmissionCount > messageCount+1 {
			t.Errorf("%d transmissions saved %d messages, expected %d transmissions and one that merges them", transmissionCount, savedCount, messageCount)
		}
	})
}
