package client

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestHedgeDelayHedgesATenthOfReads(t *testing.T) {
	const readCount = 10_000
	var hedge hedgeDelay
	random := rand.New(rand.NewPCG(1, 2))
	for _, mean := range []time.Duration{3 * time.Millisecond, 200 * time.Millisecond, 10 * time.Millisecond} {
		hedgedCount := 0
		for range readCount {
			latency := time.Duration(random.ExpFloat64() * float64(mean))
			if latency > hedge.getDelay() {
				hedgedCount++
			}
			hedge.recordLatency(latency)
		}
		if hedgedCount < readCount*9/100 || hedgedCount > readCount*12/100 {
			t.Errorf("at a mean latency of %v, %d of %d reads are hedged, expected a tenth", mean, hedgedCount, readCount)
		}
	}
	for range readCount {
		hedge.recordLatency(0)
	}
	if delay := hedge.getDelay(); delay < minHedgeDelay {
		t.Errorf("the delay is %v, expected at least %v", delay, minHedgeDelay)
	}
}
