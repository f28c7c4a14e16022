package audit_test

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/ir"
)

const seedCount = 40

func TestValidHistoriesAreClean(t *testing.T) {
	current := buildRegistry(t)
	for name, change := range map[string]func(*scenario){
		"first attempts":        func(*scenario) {},
		"events alone":          func(s *scenario) { s.sends, s.observations = nil, nil },
		"retry on another path": func(s *scenario) { s.retryMessage(2, ir.KindDeliver, bypassPath) },
		"cancellation closes the channel": func(s *scenario) {
			s.retryMessage(129, ir.KindCancel, mainPath)
			s.setVerdict(129, ir.VerdictCancelled)
			s.setVerdict(130, ir.VerdictChannelClosed)
		},
		"expiry over the settlement link": func(s *scenario) {
			s.retryMessage(130, ir.KindExpire, ir.NewPath(ir.GetSettlementLink(alpha, rollup)))
			s.setVerdict(130, ir.VerdictExpired)
			decision := s.findDecision(130)
			decision.time, s.observations[129].ObservedAt = decision.Message.Deadline+1, decision.Message.Deadline+401
		},
		"advanced stream": func(s *scenario) {
			skipped := s.findEntry(event.Saved, alpha, 130)
			for _, e := range s.entries {
				if e.ID.Sequence == 130 {
					e.ID.Sequence = 4097
				}
			}
			s.sends[129].ID, s.observations[129].ID = skipped.ID, skipped.ID
			advanced := &entry{Event: event.Event{Kind: event.Advanced, ID: skipped.ID}, ledger: alpha,
				time: skipped.time}
			s.entries = slices.Insert(s.entries, slices.Index(s.entries, skipped), advanced)
		},
		"resolved without a decision": func(s *scenario) {
			s.removeEntries(s.findDecision(130))
			settled := s.findEntry(event.Settled, alpha, 130)
			s.repeatEntry(settled).Kind, s.repeatEntry(settled).Kind = event.OutcomeUnknown, event.Resolved
		},
		"receiver's clock is behind": func(s *scenario) { s.shiftClock(rollup, -1000) },
		"exact challenge window":     func(s *scenario) { s.findEntry(event.Claimed, rollup, 2).time += 1000 },
		"later claim with another root": func(s *scenario) {
			_, second := s.repeatClaim(2, 1001)
			second.Claim.Root[0]++
		},
		"later batch with the same checkpoint time": func(s *scenario) {
			_, claimed := s.repeatClaim(130, 1002)
			claimed.Claim.Height++
			s.repeatAcceptance(130, claimed.Claim).time += 1002
		},
		"application error is no gap": func(s *scenario) { s.setVerdict(1, ir.VerdictApplicationError) },
		"unanswered send was saved":   func(s *scenario) { s.sends[1].Result, s.sends[1].ID.Sequence = audit.SendUnknown, 0 },
		"refused send was not saved": func(s *scenario) {
			s.sends = append(s.sends, &audit.Send{ID: ir.MessageID{Stream: testStream}, Result: audit.SendRefused})
		},
	} {
		s := newScenario(current, 130)
		change(s)
		for seed := range uint64(seedCount) {
			if report := s.runAudit(seed); report.GetVerdict() != audit.VerdictClean || report.Settled != 130 {
				t.Fatalf("%s, seed %d: %s", name, seed, report.FormatText())
			}
		}
	}
}

// repeatAcceptance inserts and returns an Accepted event for claim, after that of sequence.
func (s *scenario) repeatAcceptance(sequence uint64, claim *event.Claim) *entry {
	first := s.findEntry(event.Accepted, rollup, sequence)
	second := *first
	second.Claim = claim
	s.entries = slices.Insert(s.entries, slices.Index(s.entries, first)+1, &second)
	return &second
}

func TestConflictWithAnotherMessageIsNoFalseOutcome(t *testing.T) {
	s := newScenario(buildRegistry(t), 3)
	s.findDecision(3).Message.Payload[0]++
	s.findEntry(event.Settled, alpha, 3).Verdict, s.observations[2].Verdict = ir.VerdictIDConflict, ir.VerdictIDConflict
	for seed := range uint64(seedCount) {
		if report := s.runAudit(seed); report.Violations != 1 || report.Examples[0].Rule != audit.RuleMessageAltered {
			t.Fatalf("seed %d: expected only the other message in: %s", seed, report.FormatText())
		}
	}
}

func TestEachViolationIsDetectedInEveryInterleaving(t *testing.T) {
	current := buildRegistry(t)
	for index, test := range []struct {
		expected audit.Rule
		change   func(*scenario)
	}{
		{audit.RuleDecidedTwice, func(s *scenario) { s.repeatEntry(s.findDecision(1)) }},
		{audit.RuleDuplicateForward, func(s *scenario) { s.repeatEntry(s.findEntry(event.Forwarded, hub, 1)) }},
		{audit.RuleDuplicateForward, func(s *scenario) {
			s.retryMessage(1, ir.KindDeliver, bypassPath)
			s.repeatEntry(s.findEntry(event.Forwarded, hub, 1))
		}},
		{audit.RuleAttemptRepeated, func(s *scenario) { s.repeatEntry(s.findEntry(event.Saved, alpha, 1)).Kind = event.Attempted }},
		{audit.RuleSettledTwice, func(s *scenario) { s.repeatEntry(s.findEntry(event.Settled, alpha, 1)) }},

		{audit.RuleUnknownAttempt, func(s *scenario) { s.findDecision(2).Attempt.Number = 7 }},
		{audit.RuleUnknownAttempt, func(s *scenario) { s.findDecision(2).Attempt.Path = bypassPath }},
		{audit.RuleUnknownAttempt, func(s *scenario) { s.repeatEntry(s.findEntry(event.Forwarded, hub, 1)).ID.Sequence = 1 << 60 }},
		{audit.RuleBrokenChain, func(s *scenario) { s.findDecision(2).Previous = s.findDecision(1).Previous }},
		{audit.RuleBrokenChain, func(s *scenario) { s.findEntry(event.Forwarded, hub, 2).Previous[7]++ }},
		{audit.RuleInvalidPath, func(s *scenario) { s.findDecision(2).Attempt.Path = ir.NewPath(2, 6, 8) }},
		{audit.RuleInvalidPath, func(s *scenario) { s.findDecision(2).Attempt.Path = ir.NewPath(2, 4, 6, 998) }},
		{audit.RuleInvalidPath, func(s *scenario) { s.retryMessage(2, ir.KindDeliver, ir.NewPath(ir.GetSettlementLink(alpha, rollup))) }},
		{audit.RuleWrongLedger, func(s *scenario) { s.repeatEntry(s.findEntry(event.Forwarded, hub, 1)).ledger = bypass }},
		{audit.RuleWrongLedger, func(s *scenario) { s.findDecision(3).ledger = gamma }},
		{audit.RuleMessageAltered, func(s *scenario) { s.findDecision(2).Message.Payload[5]++ }},
		{audit.RuleMessageAltered, func(s *scenario) { s.findDecision(2).Message.Deadline++ }},
		{audit.RuleMessageAltered, func(s *scenario) { s.sends[1].Sender = "other" }},
		{audit.RuleMessageAltered, func(s *scenario) { s.sends[1].Timeout = ir.Hour }},

		{audit.RuleReportedNotSaved, func(s *scenario) { s.sends[2].ID.Sequence = 4 }},
		{audit.RuleSequenceNotDense, func(s *scenario) { s.addMessage(5) }},
		{audit.RuleIDReused, func(s *scenario) { s.sends[1].ID.Sequence = 1 }},
		{audit.RuleRefusedYetSaved, func(s *scenario) { s.sends[1].Result = audit.SendRefused }},
		{audit.RuleSavedTwice, func(s *scenario) {
			s.sends = s.sends[:2]
			s.findEntry(event.Saved, alpha, 3).Message.Payload, s.findDecision(3).Message.Payload = s.sends[1].Payload, s.sends[1].Payload
		}},
		{audit.RuleNoOutcome, func(s *scenario) {
			s.observations = nil
			s.removeEntries(s.findDecision(3), s.findEntry(event.Settled, alpha, 3))
		}},
		{audit.RuleNotSettled, func(s *scenario) { s.removeEntries(s.findEntry(event.Settled, alpha, 3)) }},
		{audit.RuleVerdictMismatch, func(s *scenario) { s.findEntry(event.Settled, alpha, 2).Verdict = ir.VerdictExpired }},
		{audit.RuleVerdictMismatch, func(s *scenario) { s.observations[1].Verdict = ir.VerdictExpired }},
		{audit.RuleOutcomeOfOtherMessage, func(s *scenario) {
			s.findDecision(3).Message.Payload[0]++
			s.observations[2].Verdict = ir.VerdictIDConflict
		}},
		{audit.RuleOutcomeOfOtherMessage, func(s *scenario) {
			s.findDecision(3).Message.Payload[0]++
			s.findEntry(event.Settled, alpha, 3).Verdict = ir.VerdictIDConflict
		}},
		{audit.RuleFalseConflict, func(s *scenario) {
			s.findEntry(event.Settled, alpha, 3).Verdict = ir.VerdictIDConflict
		}},
		{audit.RuleFalseConflict, func(s *scenario) { s.observations[2].Verdict = ir.VerdictIDConflict }},
		{audit.RuleOutcomeUnknown, func(s *scenario) {
			s.findEntry(event.Settled, alpha, 3).Kind = event.OutcomeUnknown
		}},
		{audit.RuleOutcomeWithoutDecision, func(s *scenario) {
			s.removeEntries(s.findDecision(3))
			s.repeatEntry(s.findEntry(event.Settled, alpha, 3)).Kind = event.OutcomeUnknown
		}},
		{audit.RuleOutcomeWithoutDecision, func(s *scenario) { s.removeEntries(s.findDecision(3)) }},
		{audit.RuleExpiredBeforeDeadline, func(s *scenario) { s.setVerdict(3, ir.VerdictExpired) }},
		{audit.RuleExecutedAfterDeadline, func(s *scenario) { s.findDecision(3).time += ir.Time(ir.DefaultTimeout) }},
		{audit.RuleCancelledWithoutAttempt, func(s *scenario) { s.setVerdict(3, ir.VerdictCancelled) }},
		{audit.RuleCancelledWithoutAttempt, func(s *scenario) { // No ledger retires.
			s.retryMessage(3, ir.KindExpire, ir.NewPath(ir.GetSettlementLink(alpha, rollup)))
			s.setVerdict(3, ir.VerdictCancelled)
		}},
		{audit.RuleReportedBeforeFinal, func(s *scenario) { s.sends[1].ReportedAt-- }},
		{audit.RuleObservedBeforeFinal, func(s *scenario) { s.observations[1].ObservedAt-- }},

		{audit.RuleSavedOutOfOrder, func(s *scenario) { s.sends[1].Order = 9 }},
		{audit.RuleSavedOutOfOrder, func(s *scenario) { s.findEntry(event.Saved, alpha, 3).Message.ChannelSequence = 4 }},
		{audit.RuleExecutedOutOfOrder, func(s *scenario) {
			second, third := s.findDecision(2), s.findDecision(3)
			*second, *third = *third, *second
		}},
		{audit.RuleExecutedOutOfOrder, func(s *scenario) { s.removeEntries(s.findDecision(1)) }},
		{audit.RuleExecutedAfterFailure, func(s *scenario) { s.setVerdict(2, ir.VerdictPolicyRefused) }},
		{audit.RuleClosedWithoutFailure, func(s *scenario) { s.setVerdict(3, ir.VerdictChannelClosed) }},

		{audit.RuleHopCount, func(s *scenario) { s.findDecision(2).HopCount = 3 }},
		{audit.RuleHopMissing, func(s *scenario) { s.removeEntries(s.findEntry(event.Forwarded, beta, 2)) }},
		{audit.RuleWindowShortened, func(s *scenario) { s.findDecision(2).time -= 1001 }},
		{audit.RuleWindowShortened, func(s *scenario) { s.findEntry(event.Claimed, rollup, 2).time += 1001 }},
		{audit.RuleWindowShortened, func(s *scenario) {
			s.shiftClock(rollup, ir.Minute)
			s.findDecision(2).time -= 1001
		}},
		{audit.RuleWindowShortened, func(s *scenario) { s.shiftClock(rollup, -1001) }},
		{audit.RuleWindowShortened, func(s *scenario) {
			s.findEntry(event.Claimed, rollup, 2).pruned = true
			s.findDecision(2).time -= 1001
		}},
		{audit.RuleWindowShortened, func(s *scenario) { s.repeatClaim(2, 1001) }},
		{audit.RuleWindowShortened, func(s *scenario) {
			first, _ := s.repeatClaim(2, 1001)
			first.Claim.Root[0]++
		}},
		{audit.RuleWindowShortened, func(s *scenario) { s.removeEntries(s.findEntry(event.Claimed, rollup, 2)) }},
		{audit.RuleWindowShortened, func(s *scenario) { s.removeEntries(s.findEntry(event.Accepted, rollup, 2)) }},
		{audit.RuleWindowShortened, func(s *scenario) {
			// The next checkpoint has the same time, and its batch is accepted 2 ms early.
			_, claimed := s.repeatClaim(3, 1002)
			claimed.Claim.Height++
			s.repeatAcceptance(3, claimed.Claim)
		}},
		{audit.RuleExecutedByOtherKind, func(s *scenario) { s.retryMessage(2, ir.KindCancel, mainPath) }},
	} {
		s := newScenario(current, 3)
		test.change(s)
		for seed := range uint64(seedCount) {
			report := s.runAudit(seed)
			if report.ViolationsByRule[test.expected.Name] == 0 || report.ViolationsByPromise[test.expected.Promise] == 0 ||
				(report.DuplicateForwards > 0) != (test.expected == audit.RuleDuplicateForward) {
				t.Errorf("case %d, seed %d: expected %v in: %s", index, seed, test.expected, report.FormatText())
				break
			}
		}
	}
}

func TestPrunedEventsAreUnverifiable(t *testing.T) {
	current := buildRegistry(t)
	for ledger, kind := range map[ir.LedgerID]event.Kind{alpha: event.Saved, beta: event.Forwarded, rollup: event.Decided} {
		for sequence := uint64(1); sequence <= 2; sequence++ {
			s := newScenario(current, 3)
			s.findEntry(kind, ledger, sequence).pruned = true
			for seed := range uint64(seedCount) {
				if report := s.runAudit(seed); report.GetVerdict() != audit.VerdictIncomplete || report.Unverifiable != 1 || len(report.Gaps) != 1 {
					t.Fatalf("ledger %d, sequence %d, seed %d: %s", ledger, sequence, seed, report.FormatText())
				}
			}
		}
	}
}

func TestPrunedClaimIsUnverifiable(t *testing.T) {
	s := newScenario(buildRegistry(t), 3)
	s.findEntry(event.Claimed, rollup, 2).pruned = true
	for seed := range uint64(seedCount) {
		if report := s.runAudit(seed); report.GetVerdict() != audit.VerdictIncomplete || report.Unverifiable != 1 {
			t.Fatalf("seed %d: %s", seed, report.FormatText())
		}
	}
}

func TestEarlierTrafficIsIgnoredAndLaterTrafficChecked(t *testing.T) {
	current := buildRegistry(t)
	for seed := range uint64(seedCount) {
		s := newScenario(current, 4)
		s.sends, s.observations = s.sends[2:], s.observations[2:]
		expectedViolations := seed / 2 % 2
		if expectedViolations == 1 {
			s.removeEntries(s.findEntry(event.Forwarded, beta, 4))
		}
		auditor := audit.New(audit.Config{Registry: current})
		// The audit starts after the source has saved message 2, and the others have passed message 1.
		auditor.StartLog(alpha, 3, startTime+2)
		auditor.StartLog(rollup, 3, startTime+2)
		for _, ledger := range []ir.LedgerID{hub, beta, gamma} {
			auditor.StartLog(ledger, 1, startTime+2)
		}
		s.feed(auditor, seed)
		if report := auditor.Finish(audit.ExpectSettled); report.Violations != expectedViolations || report.Earlier != 1 || report.Unverifiable != 0 {
			t.Fatalf("seed %d: %s", seed, report.FormatText())
		}
	}
}

func TestMessagesInFlightArePending(t *testing.T) {
	s := newScenario(buildRegistry(t), 3)
	s.observations = s.observations[:2]
	s.removeEntries(s.findDecision(3), s.findEntry(event.Settled, alpha, 3), s.findEntry(event.Settled, alpha, 2))
	auditor := audit.New(audit.Config{Registry: s.registry})
	s.feed(auditor, 0)
	if undecided, unsettled := auditor.CountOutstanding(); undecided != 1 || unsettled != 2 {
		t.Errorf("%d undecided and %d unsettled, expected 1 and 2", undecided, unsettled)
	}
	// After the cut, an event may be read without its cause.
	auditor.MarkCut()
	late := s.findEntry(event.Forwarded, hub, 3).Event
	late.ID.Sequence = 4
	auditor.RecordBlock(hub, &event.Block{Index: 4, Time: startTime, Events: []event.Event{late}})
	if report := auditor.Finish(audit.ExpectNothing); report.GetVerdict() != audit.VerdictClean || report.Pending != 2 || report.Unacknowledged != 1 {
		t.Error(report.FormatText())
	}
}

func BenchmarkFourHopMessage(b *testing.B) {
	s := newScenario(buildRegistry(b), 1)
	auditor, indices := audit.New(audit.Config{Registry: s.registry}), map[ir.LedgerID]uint64{}
	block := &event.Block{Events: make([]event.Event, 1)}
	for sequence := uint64(1); b.Loop(); sequence++ {
		s.sends[0].ID.Sequence, s.sends[0].Order, s.observations[0].ID.Sequence = sequence, sequence, sequence
		auditor.RecordSend(s.sends[0])
		for _, e := range s.entries {
			indices[e.ledger]++
			e.ID.Sequence, e.Message.ChannelSequence = sequence, sequence
			block.Index, block.Time, block.Events[0] = indices[e.ledger], e.time, e.Event
			auditor.RecordBlock(e.ledger, block)
		}
		auditor.RecordObservation(*s.observations[0])
	}
	if report := auditor.Finish(audit.ExpectSettled); report.Violations > 0 {
		b.Fatal(report.FormatText())
	}
}
