package virtualnet_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/ir"
)

// overloadRun offers a load from alpha to gamma over beta. gamma takes batches of about capacity messages per second.
type overloadRun struct {
	*pair
	capacity int
	load     offeredLoad
}

const overloadPayloadSize, overloadTransactionLength = 1 << 10, 10

func startOverload(t *testing.T, sourceFinality string, capacity int) *overloadRun {
	t.Helper()
	r := &overloadRun{pair: startSquareWithFinality(t, "", sourceFinality), capacity: capacity}
	var idleAt time.Duration
	receivers := r.listReplicas(gamma)
	r.World.Filter = func(_, to string, frame []byte) bool {
		if clientwire.Kind(frame[0]) != clientwire.KindSubmit || len(frame) < overloadPayloadSize || !slices.Contains(receivers, to) {
			return true
		}
		now := r.World.Elapsed()
		if idleAt > now+loadInterval {
			return false
		}
		idleAt = max(idleAt, now-loadInterval) + time.Duration(len(frame)/overloadPayloadSize)*time.Second/time.Duration(r.capacity)
		return true
	}
	return r
}

// offerRate offers rate messages per second for duration. It returns how many of them alpha did not refuse, and the longest
// delay of a queue that it has heard of.
func (r *overloadRun) offerRate(rate int, duration time.Duration) (admittedCount int, longestDelay ir.Duration) {
	refusedCount, count := r.load.refusedCount, rate/int(time.Second/loadInterval)
	send := &ir.Send{
		Destination: gamma, Application: inbox.Name, Via: []ir.LedgerID{alpha, beta, gamma}, Payload: make([]byte, overloadPayloadSize),
	}
	for range duration / loadInterval {
		for range count / overloadTransactionLength {
			r.offerLoad(&r.load, alpha, overloadTransactionLength, send)
		}
		r.World.RunFor(loadInterval)
		admittedCount += count
		for _, queue := range r.GetGateway(alpha).ListCongestedQueues(r.GetReplica(r.GetLeader(alpha)).GetTime()) {
			longestDelay = max(longestDelay, queue.Delay)
		}
	}
	return admittedCount - (r.load.refusedCount - refusedCount), longestDelay
}

func TestNewLeaderContinuesTheLimitOfAnOverloadedLink(t *testing.T) {
	r := startOverload(t, "200", 50)
	r.offerRate(100, 20*time.Second)
	r.World.PowerOff(r.GetLeader(alpha))
	r.World.RunFor(time.Second)
	r.waitForLeader(alpha)
	if admittedCount, _ := r.offerRate(200, 1500*time.Millisecond); admittedCount > 150 {
		t.Errorf("the new leader admits %d of 300 messages in 1.5 s, expected at most 150", admittedCount)
	}
}

func TestLimitOfASlowLinkStaysNearItsCapacityOnceTheQueueIsEmpty(t *testing.T) {
	const capacity, duration = 50, 30 * time.Second
	r := startOverload(t, "200", capacity)
	r.offerRate(2*capacity, 12*time.Second)
	admittedCount, delay := r.offerRate(6*capacity, duration)
	if minCount := capacity * int(duration/time.Second) * 85 / 100; delay > 3*ir.Second || admittedCount < minCount {
		t.Errorf("alpha admits %d messages and the link is %d ms late, expected at least %d and at most 3000", admittedCount, delay, minCount)
	}
}

// A hint cannot precede the first messages, which have their finality delay ahead of them.
func TestKnownIssueLongFinalityFillsAQueueBeforeItsLimit(t *testing.T) {
	r := startOverload(t, "6000", 50)
	_, delay := r.offerRate(100, 30*time.Second)
	knownissue.Expect(t, delay > 3*ir.Second, fmt.Sprintf("the link is %d ms late at twice its capacity with 6 s of finality", delay))
}

// The queue is short when the capacity returns, so its drain does not show that capacity.
func TestKnownIssueLimitOutlastsALongSlowPeriod(t *testing.T) {
	const rate = 100
	r := startOverload(t, "200", 10*rate)
	r.offerRate(rate, 10*time.Second)
	r.capacity = rate / 4
	r.offerRate(rate, 30*time.Second)
	r.capacity = 10 * rate
	r.offerRate(5*rate, 5*time.Second) // A producer now sends its backlog.
	admittedCount, _ := r.offerRate(5*rate, time.Second)
	knownissue.Expect(t, admittedCount < 5*rate,
		fmt.Sprintf("5 s after a slow period of 30 s, alpha admits %d messages/s, and the capacity is %d", admittedCount, r.capacity))
}
