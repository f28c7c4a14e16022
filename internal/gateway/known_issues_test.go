package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestKnownIssueStuckMessageRetainsLaterDigests(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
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

func TestKnownIssueDeadArchiverExpiresMessages(t *testing.T) {
	f := newFixture(t)
	f.reviseLedger(beta, func(ledger *registry.Ledger) { ledger.Limits.HistoryBytes = 256 })
	expectCode(t, f.beta.Execute(&ir.Archive{})[0].Err, "")
	for range 40 {
		f.alpha.Send(1, newSend(beta))
	}
	id := f.alpha.Send(1, newPinnedSend(30*ir.Second))[0]
	f.Run(ir.Minute)
	expectCode(t, f.beta.Execute(&ir.DetachArchive{})[0].Err, "")
	f.Settle(2 * ir.Minute)
	knownissue.Expect(t, f.getVerdict(id) == ir.VerdictExpired, "a ledger decides nothing while its history is full")
}
