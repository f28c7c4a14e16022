package audit_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
)

func TestRenumberedLogIsAGapOnlyIfItWasFollowedBeforeTheRestore(t *testing.T) {
	for firstIndex, expectedCount := range map[uint64]int{1: 1, ir.IncarnationSpan + 1: 0} {
		auditor := audit.New(audit.Config{Registry: buildRegistry(t)})
		for _, index := range []uint64{firstIndex, ir.IncarnationSpan + 1, ir.IncarnationSpan + 2} {
			auditor.RecordBlock(1, &event.Block{Index: index})
		}
		if gaps := auditor.Finish(audit.ExpectNothing).Gaps; len(gaps) != expectedCount {
			t.Errorf("a log that starts at %d has the gaps %v, expected %d", firstIndex, gaps, expectedCount)
		}
	}
}

const restoreTime = startTime + ir.Time(ir.Minute)

// newRestoreScenario returns three unordered messages. The backup of restored has the events of the first, the second
// precedes the restore, and the third is saved after it.
func newRestoreScenario(t *testing.T, restored ir.LedgerID) *scenario {
	s := newScenario(buildRegistry(t), 3)
	s.sends, s.observations, s.restoredAt = nil, nil, map[ir.LedgerID]ir.Time{restored: restoreTime}
	for _, e := range s.entries {
		delay := []ir.Duration{0, 30 * ir.Second, 2 * ir.Minute}[e.ID.Sequence-1]
		e.time, e.Message.Deadline, e.Message.ChannelSequence = e.time.Add(delay), e.Message.Deadline.Add(delay), 0
		if e.Claim != nil {
			e.Claim = event.NewClaim(e.Claim.Link, ir.Checkpoint{Height: e.Claim.Height, Time: e.Claim.Time.Add(delay)})
		}
	}
	return s
}

// loseEvents removes the events of a message from the log of ledger.
func (s *scenario) loseEvents(ledger ir.LedgerID, sequence uint64) {
	s.entries = slices.DeleteFunc(s.entries, func(e *entry) bool { return e.ledger == ledger && e.ID.Sequence == sequence })
}

// forwardAgain makes the restored hub forward the second message with another receipt.
func (s *scenario) forwardAgain() {
	forwarded := s.findEntry(event.Forwarded, hub, 2)
	forwarded.time = restoreTime
	forwarded.Attempt.Chain[7]++
}

// forgeChain makes a message arrive at ledger with another chain than it left with.
func (s *scenario) forgeChain(ledger ir.LedgerID, sequence uint64) {
	s.findEntry(event.Forwarded, ledger, sequence).Previous[6]++
}

func (s *scenario) repeatForward(ledger ir.LedgerID, sequence uint64) {
	s.repeatEntry(s.findEntry(event.Forwarded, ledger, sequence)).time = restoreTime.Add(3 * ir.Minute)
}

// moveToNextIncarnation gives the third message the first ID after a restore of its source.
func (s *scenario) moveToNextIncarnation() {
	for _, e := range s.entries {
		if e.ID.Sequence == 3 {
			e.ID.Sequence = ir.IncarnationSpan + 1
		}
	}
}

func TestRestoreExplainsOnlyTheEffectsOfItsLostBlocks(t *testing.T) {
	for name, test := range map[string]struct {
		restored          ir.LedgerID
		change            func(*scenario)
		expectedRule      audit.Rule
		unverifiableCount uint64
	}{
		"nothing lost":                       {hub, func(*scenario) {}, audit.Rule{}, 0},
		"lost forward":                       {hub, func(s *scenario) { s.loseEvents(hub, 2) }, audit.Rule{}, 1},
		"another receipt":                    {hub, (*scenario).forwardAgain, audit.Rule{}, 1},
		"both versions forwarded":            {hub, func(s *scenario) { s.forwardAgain(); s.repeatForward(beta, 2) }, audit.Rule{}, 1},
		"forgery before the backup":          {hub, func(s *scenario) { s.forwardAgain(); s.forgeChain(beta, 1) }, audit.RuleBrokenChain, 1},
		"forgery after the restore":          {hub, func(s *scenario) { s.forwardAgain(); s.forgeChain(beta, 3) }, audit.RuleBrokenChain, 1},
		"forgery of a kept forward":          {hub, func(s *scenario) { s.forgeChain(beta, 2) }, audit.RuleBrokenChain, 0},
		"forgery on an earlier hop":          {hub, func(s *scenario) { s.forwardAgain(); s.forgeChain(hub, 2) }, audit.RuleBrokenChain, 1},
		"forgery on a later hop":             {hub, func(s *scenario) { s.forwardAgain(); s.forgeChain(gamma, 2) }, audit.RuleBrokenChain, 1},
		"repeat of a kept forward":           {hub, func(s *scenario) { s.repeatForward(beta, 1) }, audit.RuleDuplicateForward, 0},
		"repeat by the restored ledger":      {hub, func(s *scenario) { s.forwardAgain(); s.repeatForward(hub, 2) }, audit.RuleDuplicateForward, 1},
		"missing forward before the backup":  {hub, func(s *scenario) { s.loseEvents(hub, 1) }, audit.RuleHopMissing, 0},
		"missing forward after the restore":  {hub, func(s *scenario) { s.loseEvents(hub, 3) }, audit.RuleHopMissing, 0},
		"missing forward of another ledger":  {hub, func(s *scenario) { s.loseEvents(beta, 2) }, audit.RuleHopMissing, 0},
		"lost send":                          {alpha, func(s *scenario) { s.moveToNextIncarnation(); s.loseEvents(alpha, 2) }, audit.RuleLostInRestore, 0},
		"missing send after the restore":     {alpha, func(s *scenario) { s.moveToNextIncarnation(); s.loseEvents(alpha, ir.IncarnationSpan+1) }, audit.RuleUnknownAttempt, 0},
		"lost decision":                      {rollup, func(s *scenario) { s.loseEvents(rollup, 2) }, audit.RuleLostInRestore, 0},
		"missing decision before the backup": {rollup, func(s *scenario) { s.loseEvents(rollup, 1) }, audit.RuleOutcomeWithoutDecision, 0},
		"missing decision after the restore": {rollup, func(s *scenario) { s.loseEvents(rollup, 3) }, audit.RuleOutcomeWithoutDecision, 0},
	} {
		s := newRestoreScenario(t, test.restored)
		test.change(s)
		expected := map[string]uint64{}
		if test.expectedRule.Name != "" {
			expected[test.expectedRule.Name] = 1
		}
		for seed := range uint64(seedCount) {
			auditor := audit.New(audit.Config{Registry: s.registry})
			auditor.RecordRestore(test.restored, 1, restoreTime)
			s.feed(auditor, seed)
			report := auditor.Finish(audit.ExpectSettled)
			if !maps.Equal(report.ViolationsByRule, expected) || report.Unverifiable != test.unverifiableCount || len(report.Restores) != 1 {
				t.Errorf("%s, seed %d: expected %v and %d unverifiable messages in: %s", name, seed, expected, test.unverifiableCount, report.FormatText())
				break
			}
		}
	}
}

// The audit has read a Settled event of a block that the restore then loses, as `bench` does.
func TestKnownIssueAuditAcrossARestoreReportsSettledTwice(t *testing.T) {
	s := newScenario(buildRegistry(t), 1)
	auditor := audit.New(audit.Config{Registry: s.registry})
	s.feed(auditor, 0)
	auditor.RecordRestore(alpha, 1, restoreTime)
	for offset, e := range []event.Event{
		s.findEntry(event.Saved, alpha, 1).Event,
		{Kind: event.Advanced, ID: ir.MessageID{Stream: testStream, Sequence: ir.IncarnationSpan + 1}},
		s.findEntry(event.Settled, alpha, 1).Event,
	} {
		block := &event.Block{Index: ir.IncarnationSpan + uint64(offset+1), Time: restoreTime, Events: []event.Event{e}}
		switch e.Kind {
		case event.Saved:
			block.Time = s.findEntry(event.Saved, alpha, 1).time
		case event.Settled:
			block.Height = block.Index
		}
		auditor.RecordBlock(alpha, block)
	}
	knownissue.Expect(t, auditor.Finish(audit.ExpectSettled).ViolationsByRule[audit.RuleSettledTwice.Name] == 1,
		"the audit reports settled_twice for a callback whose first run the restore has undone")
}

// `resolve --as failed` settles with cancelled, and is valid for any decision without an execution.
func TestResolutionAsFailedAgreesOnlyWithAFailure(t *testing.T) {
	const sequence = 130
	for _, test := range []struct {
		decided, settled       ir.Verdict
		isResolved, isMismatch bool
	}{
		{ir.VerdictExpired, ir.VerdictExpired, true, false},
		{ir.VerdictExpired, ir.VerdictCancelled, true, false},
		{ir.VerdictExpired, ir.VerdictCancelled, false, true},
		{ir.VerdictExpired, ir.VerdictChannelClosed, true, true},
		{ir.VerdictExpired, ir.VerdictExecuted, true, true},
		{ir.VerdictExecuted, ir.VerdictCancelled, true, true},
	} {
		s := newScenario(buildRegistry(t), sequence)
		s.setVerdict(sequence, test.decided)
		settled, decision := s.findEntry(event.Settled, alpha, sequence), s.findDecision(sequence)
		if test.decided == ir.VerdictExpired {
			decision.time = decision.Message.Deadline.Add(ir.Second)
			settled.time, s.observations[sequence-1].ObservedAt = decision.time.Add(ir.Second), decision.time.Add(2*ir.Second)
		}
		if test.isResolved {
			s.repeatEntry(settled).Kind, s.repeatEntry(settled).Kind = event.OutcomeUnknown, event.Resolved
		}
		settled.Verdict, s.observations[sequence-1].Verdict = test.settled, test.settled
		report := s.runAudit(1)
		isReported := slices.ContainsFunc(report.Examples, func(violation audit.Violation) bool { return violation.Rule == audit.RuleVerdictMismatch })
		if isReported != test.isMismatch || !test.isMismatch && report.Violations > 0 {
			t.Errorf("%+v: %s", test, report.FormatText())
		}
	}
}

// The restored source repeats attempt 2 of a lost block with the same chain, after the destination has received that attempt.
func TestKnownIssueAuditTakesAReusedAttemptNumberForAShortenedWindow(t *testing.T) {
	s := &scenario{registry: buildRegistry(t), restoredAt: map[ir.LedgerID]ir.Time{gamma: restoreTime}}
	id := ir.MessageID{Stream: testStream, Sequence: 1}
	id.Source = gamma
	message, path := event.Message{Sender: "admin", Deadline: startTime.Add(ir.Hour)}, ir.NewPath(mainPath[3])
	s.addAttempt(id, message, event.Attempt{Number: 1, Kind: ir.KindDeliver, Path: path}, startTime+1, 1)
	s.addAttempt(id, message, event.Attempt{Number: 2, Kind: ir.KindDeliver, Path: path}, startTime+2, 2)
	s.findEntry(event.Attempted, gamma, 1).time = restoreTime
	s.entries = append(s.entries, &entry{
		Event: event.Event{Kind: event.Settled, ID: id, Verdict: ir.VerdictExecuted}, ledger: gamma, time: restoreTime.Add(hopTime),
	})
	auditor := audit.New(audit.Config{Registry: s.registry})
	auditor.RecordRestore(gamma, 1, restoreTime)
	s.feed(auditor, 0)
	violations := auditor.Finish(audit.ExpectSettled).ViolationsByRule
	knownissue.Expect(t, violations[audit.RuleWindowShortened.Name] == 1, fmt.Sprint("the audit of a valid restore reports ", violations))
}
