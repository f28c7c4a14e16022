package agents_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/registry"
)

// buildBacklog sends payloads of payloadSize bytes into the paused link for duration, and ends the pause.
func (f *fixture) buildBacklog(duration time.Duration, payloadSize int) {
	f.payload = make([]byte, payloadSize)
	f.reviseLink(func(link *registry.Link) { link.Paused = true })
	f.send(duration)
	f.reviseLink(func(link *registry.Link) { link.Paused = false })
}

// expectPromptExecution sends one message, which must execute with an overhead of at most 200 ms.
func (f *fixture) expectPromptExecution() {
	f.t.Helper()
	stream := ir.Stream{Source: source, Destination: destination, Application: inbox.Name}
	id := ir.MessageID{Stream: stream, Sequence: f.savedCount + 1}
	f.sendWithTimeout(0)
	floor := 2*finalityDelay + f.profile.Link.ChallengeWindow.Std()
	f.waitUntil(floor+200*time.Millisecond, "the new message executes", func() bool {
		return f.GetGateway(destination).GetDestinationStatus(id).Outcome.Verdict.IsExecuted()
	})
}

func TestIdleReceiverDrainsABacklogAtOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, committee.Name, 0)
	f.buildBacklog(20*time.Second, 16<<10)
	f.waitForExecution(2 * time.Second)
}

func TestNewMessagesPassABacklogThatTheReceiverLimits(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		f.reviseLink(func(link *registry.Link) { link.RateLimit = 20 })
		f.World.Filter = func(from, _ string, frame []byte) bool {
			if request, err := clientwire.DecodeRequest(frame); err == nil && from == f.profile.From.Relayers[1] {
				if delivery, err := ir.DecodeDelivery(request.Payload); err == nil && delivery.Link == linkID {
					t.Errorf("the standby submitted batch %d", delivery.Sequence)
				}
			}
			return true
		}
		f.buildBacklog(20*time.Second, 8)
		f.World.RunFor(2 * time.Second)
		f.expectPromptExecution()
		f.World.RunFor(2 * time.Second)
		for range 6 {
			f.expectPromptExecution()
			f.World.RunFor(time.Second / 2)
		}
		if executed := f.getOverview(destination).Totals.Executed; executed < f.savedCount/4 || executed == f.savedCount {
			t.Fatalf("%d of %d messages executed, expected a backlog that drains", executed, f.savedCount)
		}
		f.waitForExecution(20 * time.Second)
		f.waitForRelease()
		if count := f.getCounter("freezes") + f.getCounter("challenges"); count > 0 {
			t.Errorf("the link had %d freezes or challenges, expected 0", count)
		}
	})
}
