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

// reportFrameParts calls the replica to as the transport does for a frame that arrives at bytesPerSecond from startAt: after
// each part of 32 KiB but the last, if 100 ms have passed since startAt and the previous call.
func (f *fixture) reportFrameParts(from, to string, frameSize, bytesPerSecond int, startAt time.Duration) {
	const partSize, minInterval = 32 << 10, 100 * time.Millisecond
	for size, reportedAt := partSize, startAt; size < frameSize; size += partSize {
		if partAt := startAt + time.Duration(size)*time.Second/time.Duration(bytesPerSecond); partAt-reportedAt >= minInterval {
			f.World.After(partAt-f.World.Elapsed(), func() { f.World.Post(to, func() { f.GetReplica(to).ReceivePartialFrame(from) }) })
			reportedAt = partAt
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
			f.reportFrameParts(from, to, len(frame), bytesPerSecond, startAt)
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
