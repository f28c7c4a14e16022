package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// These tests are failures that operators of other systems reported; see journal/measurements/prior-art-scenarios.md.

func TestBacklogOnOneLinkDoesNotDelayOthers(t *testing.T) {
	f := newFixture(t)
	measureLatency := func() ir.Duration {
		start, id := f.Now, f.alpha.Send(1, newSend(bypass))[0]
		f.RunUntil(ir.Minute, "the execution", func() bool { return f.getVerdict(id) != 0 })
		return f.Now.Sub(start)
	}
	expected := measureLatency()
	f.hub.IsDown = true
	for range 5 {
		f.alpha.Send(ir.MaxOperations, newSend(hub))
	}
	expectEqual(t, "the latency beside a backlog", measureLatency(), expected)
	f.hub.IsDown = false
	expectEqual(t, "the latency beside a draining backlog", measureLatency(), expected)
	f.Finish(ir.Minute)
}

func TestRelayerResumesAfterPruning(t *testing.T) {
	f := newFixture(t)
	f.GetLink("alpha", "hub").IsCut = true
	f.alpha.Send(1, newSend(bypass))
	id := f.alpha.Send(1, newPinnedSend(0))[0]
	for range 17_000 { // more blocks than the retained checkpoints
		f.alpha.Include(nil, nil)
		f.Step()
	}
	_, err := f.alpha.GetCheckpoint(1)
	expectCode(t, err, ir.CodePruned)
	f.GetLink("alpha", "hub").IsCut = false
	f.Finish(ir.Minute)
	expectEqual(t, "the deciding attempt", f.beta.GetDestinationStatus(id).Packet.Attempt.Number, 1)
}

func TestFrozenLightClientStallsOnlyItsLink(t *testing.T) {
	f, link := newFixture(t), ir.LinkID(4) // from hub to beta
	f.alpha.Send(1, newSend(beta))
	f.RunUntil(ir.Minute, "the batch", func() bool { return f.hub.ReadBatch(link, 1) != nil })
	conflicting := f.ReadDelivery(link, 1)
	conflicting.Sequence++
	expectCode(t, f.beta.Submit(f.ReplaceBody(*conflicting, []byte{0}).Encode(), nil), "")
	f.Run(ir.Second)
	if f.beta.FindArrival(link, 99).Blocked == "" {
		t.Fatal("the status does not name the freeze")
	}
	routed, pinned := f.alpha.Send(1, newSend(beta))[0], f.alpha.Send(1, newPinnedSend(0))[0]
	f.Run(15 * ir.Second)
	f.expectVerdict(ir.VerdictExecuted, routed)
	expectEqual(t, "the pinned message's verdict", f.getVerdict(pinned), 0)
	f.reviseLink("hub", "beta", func(link *registry.Link) { link.UnfreezeCount++ })
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 3)
}

func TestLinkWorksAfterIdleYear(t *testing.T) {
	f := newFixture(t)
	first := f.alpha.Send(1, newSend(rollup))[0]
	f.Run(30 * ir.Second)
	f.Now = f.Now.Add(365 * 24 * ir.Hour)
	second := f.alpha.Send(1, newSend(rollup))[0]
	expectEqual(t, "the retry count", f.Finish(ir.Minute).Retries, 0)
	f.expectVerdict(ir.VerdictExecuted, first, second)
}

func TestOverlappingRelayersCostNoBlockSpace(t *testing.T) {
	f := newFixture(t)
	link := f.GetLink("alpha", "hub")
	link.IsCut = true
	for range 6 {
		f.alpha.Send(1, newSend(hub))
	}
	admittedCount := 0
	for _, last := range []uint64{2, 4, 6} {
		for sequence := uint64(1); sequence <= last; sequence++ {
			delivery := f.ReadDelivery(link.ID, sequence)
			if sequence <= last-2 {
				delivery.Evidence = nil // a repeat is dropped before its evidence is read
				expectCode(t, f.hub.Submit(delivery.Encode(), nil), ir.CodeDuplicateBatch)
			} else if f.hub.Submit(delivery.Encode(), nil) == nil {
				admittedCount++
			}
		}
	}
	expectEqual(t, "the admitted count", admittedCount, 6)
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 6)
}

func TestOldMessageIsNotStarvedByFailingOnes(t *testing.T) {
	f, expiring := newFixture(t), newSend(bypass)
	f.GetLedger("bypass").IsDown, expiring.Timeout = true, ir.Second
	f.GetLink("hub", "beta").Filter = func(*ir.Packet) bool { return false }
	old := f.alpha.Send(100, newPinnedSend(0))
	f.runLoad(3*ir.Second, 300, expiring) // their expiries exhaust the retry budget
	f.GetLink("hub", "beta").Filter = nil
	f.runLoad(8*ir.Second, 300, expiring)
	f.expectVerdict(ir.VerdictExecuted, old...)
	f.GetLedger("bypass").IsDown = false
	f.Finish(2 * ir.Minute)
}

func TestAlwaysFailingApplicationEmptiesQueue(t *testing.T) {
	f, send := newFixture(t), newOrderedSend("c")
	send.Payload = []byte("fail")
	ids := f.alpha.Send(20, send)
	expectEqual(t, "the retry count", f.Finish(ir.Minute).Retries, 0)
	f.expectVerdict(ir.VerdictApplicationError, ids...)
	expectEqual(t, "the proved result", string(f.Verify(f.Prove(ids[19])).Outcome.Result), "scripted failure")
}

func TestDiscardedBlockIsNeverAttested(t *testing.T) {
	f := newFixture(t)
	f.alpha.Post(newSend(beta))
	f.Run(200)
	_, err := f.alpha.GetCheckpoint(1)
	expectCode(t, err, ir.CodeUnavailable)
	expectEqual(t, "the outbox count", len(f.alpha.ListOutboxes()), 0)
	f.alpha.DiscardPending()
	expectEqual(t, "the next sequence", f.alpha.Send(1, newSend(beta))[0].Sequence, 1)
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 1)
}

func TestExpiryAtThirdHopLeavesNothingOnHubs(t *testing.T) {
	f, send := newFixture(t), newSend(rollup)
	send.Timeout = 10 * ir.Second
	f.GetLink("beta", "gamma").IsCut = true
	f.alpha.Send(1, send)
	f.Settle(15 * ir.Second)
	f.expectKeys(alpha, "outcome/", "outcome/rollup/1=expired:;")
	f.GetLink("beta", "gamma").IsCut = false
	f.Run(30 * ir.Second)
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 0)
	for _, ledger := range f.Ledgers {
		unsettled := ledger.ListUnsettled(inspect.UnsettledCursor{}, 1, inspect.UnsettledFilter{}, f.Now)
		expectEqual(t, "the held count", len(ledger.ListOutboxes())+len(unsettled), 0)
	}
}
