package audit_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/ir"
)

// In every case, messages 3 and 4 have the channel sequences 1 and 2.
func TestChannelStartsAgainOnlyWhenIdleOrDeleted(t *testing.T) {
	current := buildRegistry(t)
	moveToEnd := func(s *scenario, moved *entry) {
		s.repeatEntry(moved)
		s.removeEntries(moved)
	}
	deleteChannel := func(s *scenario) {
		s.setVerdict(2, ir.VerdictPolicyRefused)
		saved := s.findEntry(event.Saved, alpha, 3)
		deletion := *saved
		deletion.Kind = event.ChannelDeleted
		s.entries = slices.Insert(s.entries, slices.Index(s.entries, saved), &deletion)
	}
	for name, test := range map[string]struct {
		expected audit.Rule
		change   func(*scenario)
	}{
		"idle":    {change: func(*scenario) {}},
		"deleted": {change: deleteChannel},
		"closed":  {audit.RuleSavedOutOfOrder, func(s *scenario) { s.setVerdict(2, ir.VerdictPolicyRefused) }},
		"unsettled": {audit.RuleSavedOutOfOrder, func(s *scenario) {
			moveToEnd(s, s.findEntry(event.Settled, alpha, 2))
		}},
		"overtaken":     {audit.RuleExecutedOutOfOrder, func(s *scenario) { moveToEnd(s, s.findDecision(2)) }},
		"start skipped": {audit.RuleExecutedOutOfOrder, func(s *scenario) { s.removeEntries(s.findDecision(3)) }},
		"failed again": {audit.RuleExecutedAfterFailure, func(s *scenario) {
			deleteChannel(s)
			s.setVerdict(3, ir.VerdictPolicyRefused)
		}},
	} {
		s := newScenario(current, 4)
		for _, e := range s.entries {
			if e.Message.ChannelSequence > 2 {
				e.Message.ChannelSequence -= 2
			}
		}
		test.change(s)
		for seed := range uint64(8) {
			report := s.runAudit(seed)
			isClean := report.GetVerdict() == audit.VerdictClean
			text := report.FormatText()
			if isClean != (test.expected.Name == "") || !strings.Contains(text, test.expected.Name) {
				t.Fatalf("%s, seed %d: expected the violation %q in:\n%s", name, seed, test.expected.Name, text)
			}
		}
	}
}
