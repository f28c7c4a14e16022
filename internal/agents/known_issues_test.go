package agents_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

func TestKnownIssueRelayerOnASlowLinkRepeatsLargeBatches(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, messageCount, payloadSize = 500_000, 20, 200_000
	f := newFixture(t, committee.Name, 0)
	idleAt, uploadedBytes := map[string]time.Duration{}, 0
	f.World.Filter = func(from, to string, frame []byte) bool {
		if slices.Contains(f.profile.GetRelayers(), from) {
			uploadedBytes += len(frame)
			idleAt[from+to] = max(idleAt[from+to], f.World.Elapsed()) + time.Duration(len(frame))*time.Second/bytesPerSecond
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
	ratio := float64(uploadedBytes) / float64(f.savedCount*payloadSize)
	knownissue.Expect(t, ratio > 2.2, fmt.Sprintf("the relayers upload %.1f times the payloads", ratio))
}

func TestKnownIssueVoidedClaimsMakeTheSourceRefuseSends(t *testing.T) {
	t.Parallel()
	const window = 20 * time.Second
	f := newFixture(t, optimistic.Name, ir.Duration(window.Milliseconds()))
	for _, name := range f.listReplicas(destination) {
		f.World.SetLoad(name, actor.Load{Cores: 2, Utilization: 0.7}) // The pace of the drain then leaves a margin for the onset.
	}
	var refusedCount int
	offerMessages := func(duration time.Duration) {
		send := &ir.Send{Destination: destination, Application: inbox.Name, Payload: make([]byte, 256)}
		for range duration / sendInterval {
			f.Submit(source, f.SignOperations(source, slices.Repeat([]ir.Operation{send}, 8)...), func(response ir.Response) {
				if response.Err != nil {
					refusedCount++
				}
			})
			f.World.RunFor(sendInterval)
		}
	}
	if offerMessages(window + 4*time.Second); refusedCount > 0 {
		t.Fatalf("%d transactions are refused before the revocation, expected 0", refusedCount)
	}
	f.revokeKeySets(f.profile.KeySets[optimistic.RoleProposer])()
	offerMessages(window + 12*time.Second)
	knownissue.Expect(t, refusedCount > 0, fmt.Sprintf("the source refuses %d transactions for an idle link", refusedCount))
}
