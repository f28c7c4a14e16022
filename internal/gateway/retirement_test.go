package gateway_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func (f *fixture) setPhaseOfHub(phase registry.Phase) {
	f.t.Helper()
	f.Revise(f.listPhaseChangesOfHub(phase))
}

func (f *fixture) listPhaseChangesOfHub(phase registry.Phase) registry.Records {
	changes := registry.Records{PhaseChange: &registry.PhaseChange{Ledger: hub, Phase: phase}}
	for _, profile := range f.Registry.GetOutbound(hub) {
		if link := *profile.Link; phase == registry.PhaseRetired {
			link.Removed = true
			changes.Links = append(changes.Links, link)
		}
	}
	return changes
}

func TestDrainingLedgerSettlesSavedMessagesAndTakesNoNewOnes(t *testing.T) {
	f := newFixture(t)
	link := f.GetLink("alpha", "hub")
	link.IsCut = true
	inbound, outbound := f.alpha.Send(3, newSend(hub)), f.hub.Send(3, newSend(rollup))
	f.setPhaseOfHub(registry.PhaseDraining)
	expectCode(t, f.alpha.Execute(newSend(hub))[0].Err, ir.CodeNoPath)
	expectCode(t, f.hub.Execute(newSend(alpha))[0].Err, ir.CodeNoPath)
	link.IsCut = false
	transit := f.alpha.Send(1, newSend(beta))[0]
	f.Settle(ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, append(inbound, outbound...)...)
	expectEqual(t, "the intermediate ledger", f.Verify(f.Prove(transit)).Hops[0].To, "bypass")

	f.setPhaseOfHub(registry.PhaseActive)
	resumed := f.alpha.Send(1, newSend(hub))
	f.Finish(ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, resumed...)
}

func TestCancellingPhaseDecidesEveryMessageWithoutAPath(t *testing.T) {
	f := newFixture(t)
	deferral := newSend(hub)
	deferral.Payload = []byte("await:key")
	deferred := f.alpha.Send(1, deferral)
	f.GetLink("hub", "alpha").IsCut = true // The outcome of executed stays at hub.
	executed := f.alpha.Send(2, newSend(hub))
	f.Run(2 * ir.Second)
	f.GetLink("alpha", "hub").IsCut, f.GetLink("hub", "beta").IsCut = true, true
	orderedSend := newOrderedSend("c")
	orderedSend.Destination = hub
	ordered, outbound := f.alpha.Send(3, orderedSend), f.hub.Send(2, newSend(beta))
	bulk := append(f.alpha.Send(1000, newSend(hub)), f.alpha.Send(100, newSend(hub))...)
	f.setPhaseOfHub(registry.PhaseCancelling)
	f.Settle(ir.Minute)
	f.expectVerdict(ir.VerdictExecuted, executed...)
	f.expectVerdict(ir.VerdictCancelled, deferred[0], ordered[0], outbound[0], outbound[1], bulk[0], bulk[1099])
	f.expectVerdict(ir.VerdictChannelClosed, ordered[1:]...)
	earlyProof := f.Prove(bulk[0])
	// After no_path, the callbacks of lending and governance would defer forever.
	expectCode(t, f.hub.Execute(newSend(alpha))[0].Err, ir.CodeUnknownLedger)

	f.setPhaseOfHub(registry.PhaseRetired)
	expectCode(t, f.alpha.Execute(newSend(hub))[0].Err, ir.CodeUnknownLedger)
	f.Verify(earlyProof)
	for _, id := range []ir.MessageID{executed[0], deferred[0], outbound[0]} {
		f.Verify(f.Prove(id))
	}
	expectEqual(t, "the execution count", f.Finish(ir.Minute).Executed, 2)
}

func TestSettlementLinkCancelsNothingOutsideARetirement(t *testing.T) {
	f := newFixture(t)
	f.GetLink("alpha", "hub").IsCut = true
	id := f.alpha.Send(1, newSend(hub))[0]
	// Only the source gets the revision.
	revision := f.SignRevision(registry.Records{PhaseChange: &registry.PhaseChange{Ledger: hub, Phase: registry.PhaseCancelling}})
	expectCode(t, f.alpha.Submit(revision.Encode(), nil), "")
	f.RunUntil(ir.Minute, "the refusal", func() bool { return f.countRefusals(hub, ir.CodeNotExpired) > 0 })
	expectEqual(t, "the verdict", f.getVerdict(id), 0)
	expectCode(t, f.hub.Submit(revision.Encode(), nil), "")
	f.Settle(ir.Minute)
	f.expectVerdict(ir.VerdictCancelled, id)
}

func TestMessageToALostRetiredLedgerNeedsAResolution(t *testing.T) {
	f := newFixture(t)
	f.GetLink("hub", "alpha").IsCut = true
	shortSend := newSend(hub)
	shortSend.Timeout = 3 * ir.Second
	ids := append(f.alpha.Send(1, newSend(hub)), f.alpha.Send(1, shortSend)...)
	f.Run(ir.Second)
	f.hub.IsDown = true
	f.Run(5 * ir.Second) // The second message now waits on the settlement link.
	f.setPhaseOfHub(registry.PhaseRetired)
	f.Run(ir.Second)
	expectEqual(t, "the count of unknown outcomes", f.alpha.GetOverview(f.Now).Streams[0].NeedsResolution, 2)
	expectEqual(t, "the time of the next timer", f.alpha.GetNextWake(), ir.Never)
	for _, outbox := range f.alpha.ListOutboxes() {
		expectEqual(t, "the end of an outbox", outbox.Next, outbox.First)
	}
	for _, id := range ids {
		expectCode(t, f.alpha.Execute(&ir.Resolve{ID: id, Outcome: ir.Outcome{Verdict: ir.VerdictExecuted}})[0].Err, "")
	}
	expectEqual(t, "the backlog's size", f.alpha.GetOverview(f.Now).BacklogBytes, 0)
}

func TestRetiredLedgerTakesOnlyTheCallsOfQueueConsumers(t *testing.T) {
	t.Parallel()
	for rulesVersion, expected := range map[uint32]ir.Code{4: "", 5: ir.CodeUnknownLedger} {
		t.Run(strconv.Itoa(int(rulesVersion)), func(t *testing.T) {
			f := newFixtureWithRules(t, rulesVersion)
			f.alpha.Send(1, &ir.Send{Destination: hub, Application: inbox.Name})
			f.Settle(ir.Minute)
			f.setPhaseOfHub(registry.PhaseRetired)
			var results []ir.OperationResult
			transaction, saveResults := f.signCallAndCommit(), func(response ir.Response) { results = response.Results }
			if rulesVersion == 4 {
				f.hub.Include(transaction, saveResults) // A leader of 54749450 admits it.
			} else {
				expectCode(t, f.hub.Submit(transaction, saveResults), "")
			}
			f.hub.WaitForResponses()
			expectCode(t, results[0].Err, expected)
			expectCode(t, results[1].Err, "")
		})
	}
}

func TestKnownIssueRetiredLedgerRefusesACommitWithAnotherCall(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	f.alpha.Send(1, &ir.Send{Destination: hub, Application: inbox.Name})
	f.Settle(ir.Minute)
	f.setPhaseOfHub(registry.PhaseRetired)
	err := f.hub.Submit(f.signCallAndCommit(), nil)
	knownissue.Expect(t, err != nil && err.Code == ir.CodeUnknownLedger, "a commit of the inbox fails with the other call of its transaction")
}

func TestKnownIssueWaitingLeaderMissesARetirementAfterLargeRevisions(t *testing.T) {
	t.Parallel()
	awaitsHub := func(descriptionSize int) bool {
		f := newSeededFixture(t, 1)
		witness := f.GetLedger("beta")
		f.alpha.IsDown = true
		for range 2 {
			signed, err := f.Registry.SignRevision(strings.Repeat("x", descriptionSize), registry.Records{}, f.GetOperatorKeys())
			expectEqual(t, "the signing error", err, nil)
			f.Registry, err = f.Registry.Apply(signed)
			expectEqual(t, "the revision's error", err, nil)
			for _, ledger := range f.Ledgers {
				if !ledger.IsDown {
					expectCode(t, ledger.Submit((&ir.RevisionTransaction{Revision: signed}).Encode(), nil), "")
				}
			}
			f.Run(5 * ir.Second)
		}
		changes := f.listPhaseChangesOfHub(registry.PhaseRetired)
		expectCode(t, witness.Submit(f.SignRevision(changes).Encode(), nil), "")
		f.Run(5 * ir.Second)
		for range 3 {
			f.alpha.PreviewRevisions(witness.AnswerWitnessQuery(f.alpha.EncodeWitnessQuery()))
		}
		return slices.ContainsFunc(f.alpha.ListWitnesses(), func(listed statemachine.Witness) bool { return listed.Ledger == hub })
	}
	expectEqual(t, "alpha awaits the retired hub after small revisions", awaitsHub(10), false)
	knownissue.Expect(t, awaitsHub(600<<10), "a leader awaits a witness whose retirement follows over 1 MiB of revisions that it lacks")
}

// signCallAndCommit returns a transaction with a call of an application without cursors, and a commit of the inbox.
func (f *fixture) signCallAndCommit() []byte {
	return f.signHubCalls(
		&ir.Call{Application: "script", Input: []byte("set:key")}, &ir.Call{Application: "inbox", Input: inbox.EncodeCommit(1)})
}

func (f *fixture) signHubCalls(calls ...ir.Operation) []byte {
	return f.hub.Sign(ir.ClientTransaction{Producer: f.hub.NewProducer(), Sequence: 1, Operations: calls, KeyCreatedAt: f.Now, IsScoped: true})
}

func TestLedgerRetiredUnderRulesVersion4AdmitsOnlyRepeatsAndTheCallsOfQueueConsumers(t *testing.T) {
	f := newFixtureWithRules(t, 4)
	f.alpha.Send(1, &ir.Send{Destination: hub, Application: inbox.Name})
	f.Settle(ir.Minute)
	call := &ir.Call{Application: "script", Input: []byte("set:key")}
	earlier := f.signHubCalls(call)
	requireSuccess := func(response ir.Response) {
		expectCode(t, response.Err, "")
		expectCode(t, response.Results[0].Err, "")
	}
	expectCode(t, f.hub.Submit(earlier, requireSuccess), "")
	f.setPhaseOfHub(registry.PhaseRetired)

	expectCode(t, f.hub.Submit(f.signHubCalls(call), nil), ir.CodeUnknownLedger)
	expectCode(t, f.hub.Submit(earlier, requireSuccess), "")
	expectCode(t, f.hub.Execute(&ir.Call{Application: "inbox", Input: inbox.EncodeCommit(1)})[0].Err, "")
}

func TestRestoreReportsAnOpenRangeForASourceThatWasRetiredWithoutItsStreamEnds(t *testing.T) {
	t.Parallel()
	for order, expectedCount := range map[string]int{"retire, restore": 1, "restore, retire": 1, "restore, ends, retire": 0} {
		f := newSeededFixture(t, 1)
		id := f.hub.Send(2, newSend(alpha))[1]
		f.Settle(ir.Minute)
		for step := range strings.SplitSeq(order, ", ") {
			switch step {
			case "retire":
				f.setPhaseOfHub(registry.PhaseRetired)
			case "restore":
				f.restoreAlpha()
			case "ends":
				ends := f.hub.GetStreamEnds(alpha)
				expectCode(t, f.alpha.Submit((&ir.StreamEndsTransaction{StreamEnds: ends, Certificate: f.certify(hub, ends)}).Encode(), nil), "")
				f.Run(ir.Second)
			}
		}
		ranges := slices.DeleteFunc(f.alpha.GetOverview(f.Now).Restore.UnknownRanges, func(lost inspect.SequenceRange) bool {
			return lost != inspect.SequenceRange{Stream: id.Stream, First: 3, Last: ir.IncarnationSpan}
		})
		expectEqual(t, order+": the count of open ranges", len(ranges), expectedCount)
	}
}
