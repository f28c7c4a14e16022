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

func TestKnownIssueDeferredMessageExpiresBehindThoseOfAnotherClient(t *testing.T) {
	t.Parallel()
	getVerdict := func(otherCount int) ir.Verdict {
		f, send := newSeededFixture(t, 1), newScriptSend("", "await:room")
		for range 2 {
			f.alpha.Send(otherCount/2, newScriptSend("", "await:never"))
		}
		// The source resends a client's oldest waiting message with the same options, which runs it out of turn.
		oldest := newScriptSend("", "await:never")
		oldest.Timeout, send.Timeout = 30*ir.Second, 30*ir.Second
		expectCode(t, f.executeAsUser(oldest), "")
		expectCode(t, f.executeAsUser(send), "")
		stream := ir.Stream{Source: f.alpha.ID, Destination: beta, Application: "script"}
		id := ir.MessageID{Stream: stream, Sequence: uint64(otherCount) + 2}
		f.Run(5 * ir.Second)
		expectEqual(t, "the deferral's reason", f.beta.GetDestinationStatus(id).DeferralReason, "key room is not set")
		f.callScript(f.beta, "set:room")
		f.RunUntil(ir.Minute, "the verdict", func() bool { return f.getVerdict(id) != 0 })
		return f.getVerdict(id)
	}
	expectEqual(t, "the verdict behind 100 deferred messages", getVerdict(100), ir.VerdictExecuted)
	knownissue.Expect(t, getVerdict(6000) == ir.VerdictExpired, "a message that could run waits behind 6,000 that keep deferring")
}
