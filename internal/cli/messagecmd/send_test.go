package messagecmd

import (
	"testing"

	"github.com/fallowmere/hopgate/client"
)

func TestWaitFailsIfTheResultThatReportsUnsentMessagesIsUnknown(t *testing.T) {
	for id, isFailure := range map[string]bool{"A/B/governance/1": true, "A/B/inbox/1": false} {
		status := &client.Status{ID: id, State: client.StateExecuted, Verdict: "executed", ResultUnknown: true}
		if err := checkOutcome(status); (err != nil) != isFailure {
			t.Errorf("%s has the error %v, expected one: %t", id, err, isFailure)
		}
	}
}
