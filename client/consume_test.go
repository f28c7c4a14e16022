package client

import (
	"testing"
	"time"

	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

func TestWorkerHandlesNoEntryAfterASuspensionBeyondItsLease(t *testing.T) {
	for suspension, expected := range map[time.Duration]int{0: 1, 2 * time.Hour: 0} {
		worker, expiry := &groupWorker{handle: func(GroupEntry) error { return nil }}, newLeaseExpiry(time.Hour)
		expiry.wall = expiry.wall.Add(-suspension) // A suspension advances only the wall clock.
		worker.expiresAt.Store(&expiry)
		if count, err := worker.handlePage(t.Context(), []*hopgatev1.InboxEntry{{}}); count != expected || err != nil {
			t.Errorf("after a suspension of %v the worker handled %d entries with the error %v, expected %d", suspension, count, err, expected)
		}
	}
}
