package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

func TestKnownIssueStuckMessageRetainsLaterDigests(t *testing.T) {
	f := newFixture(t)
	f.hub.IsDown = true
	f.alpha.Send(1, newPinnedSend(ir.Hour))
	settled := f.alpha.Send(1, newSend(beta))[0]
	for range 2 * gateway.RetainedDigests / 4096 {
		f.alpha.Send(4096, newSend(beta))
	}
	f.Run(2 * ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, settled)
	isRetained := f.getSourceStatus(settled).Digest != ir.Hash{}
	f.hub.IsDown = false
	f.Settle(2 * ir.Minute)
	f.runLoad(ir.Minute, 1, newSend(beta))
	expectEqual(t, "the digest after the stuck message has settled", f.getSourceStatus(settled).Digest, ir.Hash{})
	knownissue.Expect(t, isRetained, "one unsettled message retains the digests of all later ones")
}

func TestKnownIssueOutboxToADeadLedgerRetainsLaterCheckpoints(t *testing.T) {
	f := newFixture(t)
	f.hub.IsDown = true
	f.alpha.Send(1, newSend(beta))
	f.Settle(ir.Minute)
	f.callScript(f.alpha, "set:key")
	height := f.alpha.GetOverview(f.Now).Height
	for range 20_000 {
		f.alpha.Include([]byte("malformed"), nil)
		f.Step()
	}
	checkpoint, _ := f.alpha.GetCheckpoint(height)
	knownissue.Expect(t, checkpoint.Height == height, "one batch in an outbox retains all later checkpoints")
}
