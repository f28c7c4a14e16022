package virtualnet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/ir"
)

// overloadRun offers a load from alpha to gamma over beta. gamma takes batches of about capacity messages per second.
type overloadRun struct {
	*pair
	capacity int
	load     offeredLoad
}

const overloadPayloadSize = 1 << 10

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
		r.offerLoad(&r.load, alpha, count, send)
		r.World.RunFor(loadInterval)
		admittedCount += count
		for _, queue := range r.GetGateway(alpha).ListCongestedQueues(r.GetReplica(r.GetLeader(alpha)).GetTime()) {
			longestDelay = max(longestDelay, queue.Delay)
		}
	}
	return admittedCount - (r.load.refusedCount - refusedCount), longestDelay
}

func TestProbe(t *testing.T) {
	r := startOverload(t, "200", 50)
	for i := range 40 {
		a, d := r.offerRate(100+min(i/8, 1)*200, 2*time.Second)
		t.Log(2*i, a/2, d, r.getOverview(gamma).Totals.Executed)
	}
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
