package node

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/actor"
)

func TestThreadsGrowAtOnceAndShrinkLate(t *testing.T) {
	const interval = threadRetention / 2
	scaler := threadScaler{count: 1, minCount: 1, maxCount: 8}
	for index, step := range []struct {
		cpuPercent    float64
		expectedCount int
	}{{10, 1}, {100, 3}, {300, 8}, {10, 8}, {300, 8}, {40, 8}, {40, 2}, {0, 2}, {0, 1}} {
		if scaler.updateCount(actor.Load{OwnCores: step.cpuPercent / 100}, interval); scaler.count != step.expectedCount {
			t.Fatalf("step %d gives %d threads, expected %d", index, scaler.count, step.expectedCount)
		}
	}
}
