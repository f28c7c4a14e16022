package agents_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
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

func TestRelayerOnASlowLinkUploadsLargeBatchesOnce(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, messageCount, payloadSize = 500_000, 20, 200_000
	f := newFixture(t, committee.Name, 0)
	idleAt, uploadedBytes := map[string]time.Duration{}, 0
	f.World.Filter = func(from, to string, frame []byte) bool {
		if slices.Contains(f.profile.GetRelayers(), from) {
			uploadedBytes += len(frame)
			startAt := max(idleAt[from+to], f.World.Elapsed())
			idleAt[from+to] = startAt + time.Duration(len(frame))*time.Second/bytesPerSecond
			// The transport reports the parts of a large frame at this interval.
			const partInterval = 100 * time.Millisecond
			for partAt := startAt + partInterval; partAt < idleAt[from+to]; partAt += partInterval {
				f.World.After(partAt-f.World.Elapsed(), func() { f.World.Post(to, func() { f.GetReplica(to).ReceivePartialFrame(from) }) })
			}
			f.World.SetLinkDelay(from, to, idleAt[from+to]-f.World.Elapsed())
		}
		return true
	}
	f.payload = make([]byte, payloadSize)
	for range messageCount {
		f.sendWithTimeout(10 * ir.Minute)
	}
	f.World.RunFor(time.Second)
	f.waitForExecution(5 * time.Minute)
	// Each of the two relayers may upload a batch once.
	if ratio := float64(uploadedBytes) / float64(f.savedCount*payloadSize); ratio > 2.2 {
		t.Errorf("the relayers upload %.1f times the payloads, expected at most 2.2", ratio)
	}
}
