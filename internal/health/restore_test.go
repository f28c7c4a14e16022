package health_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/testnet"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
)

func TestChannelThatARestoreClosedBlamesNoMessage(t *testing.T) {
	current := testnet.Init(t, testnet.Options{Topology: formatTopology("protocol: light_client")}).LoadRegistry()
	current.GetLedgerByName("A").Incarnation = 1
	for failedSequence, expected := range []string{"the restore of A", "A/B/inbox/1 failed"} {
		observed := newHealthyObservation(current)
		observed.Ledgers["A"].Overview.ClosedChannels = []*hopgatev1.ClosedChannel{{
			Destination: "B", Application: "inbox", Sender: "admin", FailedSequence: uint64(failedSequence),
		}}
		reason := ""
		for _, finding := range health.Diagnose(*observed.Observation) {
			if finding.Cause == health.CauseChannelClosed {
				reason = finding.Reason
			}
		}
		if !strings.Contains(reason, expected) {
			t.Errorf("the reason is %q, expected it to contain %q", reason, expected)
		}
	}
}
