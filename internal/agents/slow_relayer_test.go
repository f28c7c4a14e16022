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

func TestStandbyKeepsALinkAlthoughTheSlowPrimaryWinsRaces(t *testing.T) {
	t.Parallel()
	const submissionInterval = 300 * time.Millisecond
	f := newFixture(t, "light_client", 0)
	var nextSubmissionAt time.Duration
	f.World.Filter = func(from, _ string, frame []byte) bool {
		if from != f.profile.From.Relayers[0] || !isDelivery(frame) {
			return true
		}
		isDue := f.World.Elapsed() >= nextSubmissionAt
		if isDue {
			nextSubmissionAt = f.World.Elapsed() + submissionInterval
		}
		return isDue
	}
	f.send(25 * time.Second) // The standby takes over twice.
	for range 20 {
		f.send(time.Second)
		if count := f.savedCount - f.getOverview(destination).Totals.Executed; count > uint64(time.Second/sendInterval) {
			t.Fatalf("%d messages wait, expected at most those of 1 s", count)
		}
	}
}
