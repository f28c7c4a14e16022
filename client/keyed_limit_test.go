package client

import (
	"testing"
	"testing/synctest"

	"github.com/fallowmere/hopgate/internal/virtualtime"
	"github.com/fallowmere/hopgate/ir"
)

func TestKeyedResubmissionWaitsForCapacityOrASlot(t *testing.T) {
	for _, released := range []string{"capacity", "slot", "both"} {
		t.Run(released, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := &Client{keyedLimits: map[ir.LedgerID]*keyedLimit{}}
				releaseCapacity := c.acquireResubmissionSlot(1, maxKeyedBytes, true)
				var releaseSlot func(error)
				for range maxConcurrentResubmissions {
					releaseSlot = c.acquireResubmissionSlot(1, 0, false)
				}
				acquired := make(chan func(error), 1)
				go func() { acquired <- c.acquireResubmissionSlot(1, 0, true) }()
				if synctest.Wait(); len(acquired) > 0 {
					t.Fatal("the resubmission started although the capacity and all slots are in use")
				}
				if released != "capacity" {
					releaseSlot(nil)
				}
				if released != "slot" {
					releaseCapacity(nil)
				}
				if synctest.Wait(); len(acquired) == 0 {
					t.Errorf("the resubmission still waits after the release of %s", released)
					releaseSlot(nil)
				}
				if (<-acquired)(nil); released == "slot" {
					releaseCapacity(nil)
				}
				if !c.getKeyedLimit(1).bytes.TryAcquire(maxKeyedBytes) {
					t.Error("the resubmission has leaked capacity of the keyedLimit")
				}
			})
		})
	}
}
