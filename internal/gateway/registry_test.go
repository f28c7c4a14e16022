package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestUnacceptedProfileNeitherExecutesNorFails(t *testing.T) {
	f := newFixture(t)
	f.Revise(registry.Records{Applications: []registry.Application{{Name: "script", Policy: ir.Policy{Protocols: []string{"light_client"}}}}})
	f.GetLedger("bypass").IsDown = true
	id := f.alpha.Send(1, newSend(beta))[0]
	path := ir.NewPath(f.GetLink("alpha", "hub").ID, f.GetLink("hub", "beta").ID)
	inject := func(receiver ir.LedgerID, sequence uint64, header ir.Header, payload []byte, attempt ir.Attempt) {
		packet := ir.NewPacket(f.Registry.Network(), header.Append(nil), payload, attempt)
		traversal, err := f.Carry(forge.Position{Sequence: sequence, Height: sequence, Time: f.Now}, packet)
		expectEqual(t, "the forging error", err, nil)
		expectCode(t, f.Ledgers[receiver-1].Submit(traversal.Deliveries[1].Encode(), nil), "")
	}
	inject(beta, 1, ir.Header{ID: id, Deadline: ir.Never}, nil, ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: path})
	inject(beta, 2, ir.Header{ID: id, Deadline: ir.Never}, nil, ir.Attempt{Number: 2, Kind: ir.KindCancel, Path: path})
	inject(beta, 3, ir.Header{ID: id, Deadline: 1}, nil, ir.Attempt{Number: 3, Kind: ir.KindDeliver, Path: path})
	expired := []ir.OutcomeRange{{First: 1, Count: 1, Outcome: ir.Outcome{Verdict: ir.VerdictExpired}}}
	header := ir.Header{ID: ir.MessageID{Stream: ir.Stream{Source: beta, Destination: alpha, Application: "script"}}}
	// These would make the message expired, conflicting and unknown.
	for index, commitment := range []ir.Hash{f.getSourceStatus(id).Digest, {1}, {}} {
		payload := ir.EncodeAcknowledgement([]ir.OutcomeGroup{{Commitment: commitment, Ranges: expired}})
		attempt := ir.Attempt{Number: 1, Kind: ir.KindAcknowledge, Path: path.Reverse()}
		inject(alpha, uint64(index+1), header, payload, attempt)
	}
	f.Run(ir.Second)
	expectEqual(t, "the destination's refusal count", f.countRefusals(beta, ir.CodePolicyViolation), 3)
	expectEqual(t, "the source's refusal count", f.countRefusals(alpha, ir.CodePolicyViolation), 3)
	expectEqual(t, "NeedsResolution", f.getSourceStatus(id).NeedsResolution, false)
	f.GetLedger("bypass").IsDown = false
	f.Finish(ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, id)
}

func TestSenderPolicyFailsMessage(t *testing.T) {
	f := newFixture(t)
	f.Revise(registry.Records{Applications: []registry.Application{{Name: "script", AllowedSenders: []string{"user"}}}})
	id := f.alpha.Send(1, newSend(beta))[0]
	f.Finish(ir.Minute)
	expectEqual(t, "the proved verdict", f.Verify(f.Prove(id)).Outcome.Verdict, ir.VerdictPolicyRefused)
}

func TestDoubleRotationInsideWindow(t *testing.T) {
	f := newFixture(t)
	id := f.alpha.Send(1, newSend(rollup))[0]
	f.Run(2 * ir.Second)
	f.RotateKeys(ir.Minute, f.Registry.Records().KeySets...)
	f.RotateKeys(ir.Minute, f.Registry.Records().KeySets...)
	expectEqual(t, "the verdict inside the window", f.getVerdict(id), 0)
	expectEqual(t, "the retry count", f.Finish(ir.Minute).Retries, 0)
	f.expectVerdict(ir.VerdictExecuted, id)
	f.Run(2 * ir.Minute)
	f.Verify(f.Prove(id))
}

func TestRevocationStopsKeysAtOnce(t *testing.T) {
	f := newFixture(t)
	earlier := f.alpha.Send(1, newSend(beta))[0]
	f.Settle(ir.Minute)
	proof := f.Prove(earlier)
	f.GetLink("hub", "beta").IsCut = true
	id := f.alpha.Send(1, newSend(beta))[0]
	f.Run(500)
	f.RotateKeys(0, f.Registry.Records().KeySets...)
	f.GetLink("hub", "beta").IsCut = false
	f.Run(ir.Second)
	expectEqual(t, "the refusal count", f.countRefusals(beta, ir.CodeInactiveProfile), 1)
	expectEqual(t, "the verdict", f.getVerdict(id), 0)
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 2)
	f.Verify(proof)
	f.Verify(f.Prove(earlier))
}

func TestUnauthorizedRevisionIsRefused(t *testing.T) {
	f, other := newFixture(t), newSeededFixture(t, 2)
	other.Revise(registry.Records{})
	expectCode(t, f.alpha.Submit((&ir.RevisionTransaction{Revision: other.Registry.Revisions()[0]}).Encode(), nil), ir.CodeInvalidRevision)
	f.Run(ir.Second)
	expectEqual(t, "the refusal count", f.countRefusals(alpha, ir.CodeInvalidRevision), 1)
}

func TestRemovedLinkIsAvoided(t *testing.T) {
	f := newFixture(t)
	f.GetLink("hub", "beta").IsCut = true
	f.alpha.Send(100, newSend(beta))
	f.reviseLink("hub", "beta", func(link *registry.Link) { link.Removed = true })
	f.alpha.Send(1, newSend(beta))
	expectEqual(t, "the execution count", f.Finish(15*ir.Second).Executed, 101)
	expectEqual(t, "the outbox count", len(f.hub.ListOutboxes()), 0)
}

func TestPausedLinkDelays(t *testing.T) {
	f := newFixture(t)
	f.reviseLink("hub", "beta", func(link *registry.Link) { link.Paused = true })
	pinned, routed := f.alpha.Send(1, newPinnedSend(0))[0], f.alpha.Send(1, newSend(beta))[0]
	f.Run(2 * ir.Second)
	expectEqual(t, "the routed message's verdict", f.getVerdict(routed), ir.VerdictExecuted)
	f.Run(ir.Minute)
	expectEqual(t, "the pinned message's verdict", f.getVerdict(pinned), 0)
	expectEqual(t, "the reason", f.beta.FindArrival(f.GetLink("hub", "beta").ID, 1).Blocked, "the link is paused")
	f.reviseLink("hub", "beta", func(link *registry.Link) { link.Paused = false })
	expectEqual(t, "the execution count", f.Finish(10*ir.Second).Executed, 2)
}

func TestRateLimits(t *testing.T) {
	f := newFixture(t)
	f.reviseLink("hub", "beta", func(link *registry.Link) { link.RateLimit = 20 })
	f.reviseLedger(alpha, func(ledger *registry.Ledger) { ledger.RateLimit = 100 })
	results := f.alpha.Execute(repeatSend(101, newPinnedSend(0))...)
	expectCode(t, results[99].Err, "")
	expectCode(t, results[100].Err, ir.CodeRateLimited)
	f.alpha.IgnoresLimits = true
	f.runLoad(4*ir.Second, 10, newPinnedSend(0))
	if executed := f.beta.GetOverview(f.Now).Totals.Executed; executed > 100+4*20/2+10 {
		t.Fatalf("%d messages passed the limited link in 4 s, expected one batch and half of the limit", executed)
	}
	f.Run(12 * ir.Second)
	if executed := f.beta.GetOverview(f.Now).Totals.Executed; executed > 17*20 {
		t.Fatalf("%d messages passed the limited link in 16 s, expected at most its limit and a burst of 1 s", executed)
	}
	expectEqual(t, "the execution count", f.Finish(2*ir.Minute).Executed, 500)
}

func TestFullBacklogsTowardsEachOtherDrain(t *testing.T) {
	f := newFixture(t)
	for _, id := range []ir.LedgerID{alpha, hub, beta} {
		f.reviseLedger(id, func(ledger *registry.Ledger) { ledger.Limits.BacklogBytes, ledger.Limits.OutboxBytes = 40<<10, 20<<10 })
	}
	f.GetLink("hub", "alpha").IsCut, f.GetLink("hub", "beta").IsCut = true, true
	forward, backward := newPinnedSend(0), newSend(alpha)
	backward.Via = []ir.LedgerID{beta, hub, alpha}
	for range 12 {
		f.alpha.Post(repeatSend(150, forward)...)
		f.beta.Execute(repeatSend(150, backward)...)
	}
	expectCode(t, f.alpha.Execute(forward)[0].Err, ir.CodeBacklogFull)
	expectCode(t, f.beta.Execute(backward)[0].Err, ir.CodeBacklogFull)
	f.GetLink("hub", "alpha").IsCut, f.GetLink("hub", "beta").IsCut = false, false
	report := f.Finish(2 * ir.Minute)
	expectEqual(t, "the execution count", report.Executed, report.Saved)
	if f.countRefusals(hub, ir.CodeBacklogFull) == 0 {
		t.Fatal("the hub's outboxes were never full")
	}
}
