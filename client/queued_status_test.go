package client

import (
	"testing"

	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

func TestQueuedMessageIsAtItsSource(t *testing.T) {
	source := &hopgatev1.SourceStatus{Id: "alpha/beta/inbox/7", Attempts: []*hopgatev1.Attempt{{Number: 0}}}
	status := new(Client).locate(t.Context(), source, nil)
	if status.At != "alpha" || status.BlockedBy != BlockedByCongestion || status.Reason == "" {
		t.Fatalf("the status is at %q, blocked by %q because %q; expected alpha, congestion and a reason",
			status.At, status.BlockedBy, status.Reason)
	}
}
