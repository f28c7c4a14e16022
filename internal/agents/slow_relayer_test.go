package agents_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
)

func TestStandbyTakesOverFromASlowPrimary(t *testing.T) {
	const submissionInterval = 300 * time.Millisecond
	runForEachProtocol(t, func(_ *testing.T, f *fixture) {
		// The primary gets one batch through per submissionInterval, so its link never stalls.
		var nextSubmissionAt time.Duration
		f.World.Filter = func(from, _ string, frame []byte) bool {
			if from != f.profile.From.Relayers[0] || clientwire.Kind(frame[0]) != clientwire.KindSubmit {
				return true
			}
			if f.World.Elapsed() < nextSubmissionAt {
				return false
			}
			nextSubmissionAt = f.World.Elapsed() + submissionInterval
			return true
		}
		f.send(30 * time.Second)
		f.waitForExecution(10 * time.Second)
	})
}
