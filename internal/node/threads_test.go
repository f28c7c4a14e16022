package node

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

func TestThreadsGrowAtOnceAndShrinkLate(t *testing.T) {
	scaler := threadScaler{count: 1, minCount: 1, maxCount: 8}
	for index, step := range []struct {
		used          actor.Millicores
		expectedCount int
	}{{100, 1}, {1000, 3}, {3000, 8}, {100, 8}, {3000, 8}, {400, 8}, {400, 2}, {0, 2}, {0, 1}} {
		previousCount := scaler.count
		hasChanged := scaler.updateCount(step.used, threadRetention/2)
		if scaler.count != step.expectedCount || hasChanged != (previousCount != step.expectedCount) {
			t.Fatalf("step %d gives %d threads (changed: %t), expected %d",
				index, scaler.count, hasChanged, step.expectedCount)
		}
	}
	if fixed := (threadScaler{}); fixed.updateCount(8*actor.Core, time.Hour) {
		t.Fatal("the zero value changed the number of threads")
	}
}
