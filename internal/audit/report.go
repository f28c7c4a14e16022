package audit

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/ir"
)

// maxExamples bounds the violations and the gaps that a report lists. It counts all of them.
const maxExamples = 100

// Violation is a broken promise.
type Violation struct {
	Rule
	ID     string `json:"id"`
	Detail string `json:"detail"`
}

// Gap is a run of event blocks that the audit could not read. Last is 0 for the rest of the log.
type Gap struct {
	Ledger string `json:"ledger"`
	First  uint64 `json:"first"`
	Last   uint64 `json:"last,omitempty"`
	Reason string `json:"reason"`
}

// Restore is the start of an incarnation, before which a log may lack blocks.
type Restore struct {
	Ledger      string         `json:"ledger"`
	Incarnation ir.Incarnation `json:"incarnation"`
}

// Report is the result of an audit.
type Report struct {
	Violations          uint64             `json:"violations"`
	ViolationsByPromise map[Promise]uint64 `json:"violations_by_promise,omitempty"`
	ViolationsByRule    map[string]uint64  `json:"violations_by_rule,omitempty"`
	Examples            []Violation        `json:"examples,omitempty"`
	DuplicateForwards   uint64             `json:"duplicate_forwards"`

	ClientSends     uint64 `json:"client_sends"`
	Events          uint64 `json:"events"`
	Saved           uint64 `json:"saved"`
	Executed        uint64 `json:"executed"`
	Failed          uint64 `json:"failed"`
	Settled         uint64 `json:"settled"`
	Retries         uint64 `json:"retries"`
	RefusedEvidence uint64 `json:"refused_evidence"`

	// Pending messages have no decision yet. Unacknowledged ones have one that the source lacks.
	Pending        uint64 `json:"pending"`
	Unacknowledged uint64 `json:"unacknowledged"`
	// Earlier counts the ignored messages that were saved before the audit started.
	Earlier uint64 `json:"earlier"`
	// Unverifiable counts the messages that lack an event which may be in a gap, or in a block that a restore has lost.
	Unverifiable uint64    `json:"unverifiable"`
	GapCount     uint64    `json:"gap_count"`
	Gaps         []Gap     `json:"gaps,omitempty"`
	Restores     []Restore `json:"restores,omitempty"`
}

// Verdicts of an audit.
const (
	VerdictClean      = "clean"
	VerdictIncomplete = "incomplete"
	VerdictViolated   = "violated"
)

// GetVerdict returns VerdictClean only if there is no violation and nothing was unverifiable.
func (r *Report) GetVerdict() string {
	switch {
	case r.Violations > 0:
		return VerdictViolated
	case r.Unverifiable > 0 || r.GapCount > 0:
		return VerdictIncomplete
	}
	return VerdictClean
}

// MarshalJSON adds the key "verdict".
func (r *Report) MarshalJSON() ([]byte, error) {
	type fields Report
	return json.Marshal(struct {
		Verdict string `json:"verdict"`
		*fields
	}{r.GetVerdict(), (*fields)(r)})
}

// RecordViolation adds a violation that the caller detected.
func (a *Auditor) RecordViolation(rule Rule, id ir.MessageID, detail string) {
	a.addViolation(rule, id, "%s", detail)
}

func (a *Auditor) addViolation(rule Rule, id ir.MessageID, format string, arguments ...any) {
	r := &a.report
	r.Violations++
	addCount(&r.ViolationsByPromise, rule.Promise, 1)
	addCount(&r.ViolationsByRule, rule.Name, 1)
	if rule == RuleDuplicateForward {
		r.DuplicateForwards++
	}
	violation := Violation{Rule: rule, ID: a.registry.FormatMessageID(id), Detail: fmt.Sprintf(format, arguments...)}
	if len(r.Examples) < maxExamples || r.ViolationsByRule[rule.Name] == 1 {
		r.Examples = append(r.Examples, violation)
	}
	if a.config.OnViolation != nil {
		a.config.OnViolation(id, violation)
	}
}

func addCount[Key comparable](counts *map[Key]uint64, key Key, count uint64) {
	if *counts == nil {
		*counts = map[Key]uint64{}
	}
	(*counts)[key] += count
}

// Merge adds the report of an audit of other streams.
func (r *Report) Merge(other *Report) {
	totals, parts := r.listCounters(), other.listCounters()
	for index, total := range totals {
		*total += *parts[index]
	}
	for promise, count := range other.ViolationsByPromise {
		addCount(&r.ViolationsByPromise, promise, count)
	}
	for rule, count := range other.ViolationsByRule {
		addCount(&r.ViolationsByRule, rule, count)
	}
	r.Examples = append(r.Examples, other.Examples...)
	r.Gaps = append(r.Gaps, other.Gaps...)
	for _, restore := range other.Restores {
		if !slices.Contains(r.Restores, restore) {
			r.Restores = append(r.Restores, restore)
		}
	}
}

func (r *Report) listCounters() []*uint64 {
	return []*uint64{
		&r.Violations, &r.DuplicateForwards, &r.ClientSends, &r.Events, &r.Saved, &r.Executed, &r.Failed, &r.Settled,
		&r.Retries, &r.RefusedEvidence, &r.Pending, &r.Unacknowledged, &r.Earlier, &r.Unverifiable, &r.GapCount,
	}
}

// FormatText returns the report for a terminal.
func (r *Report) FormatText() string {
	const maxLines = 20
	text := &strings.Builder{}
	fmt.Fprintf(text, "Audit: %s. %d violations, %d duplicate forwards in %d events and %d client sends.\n", r.GetVerdict(), r.Violations, r.DuplicateForwards, r.Events, r.ClientSends)
	fmt.Fprintf(text, "  %d saved, %d executed, %d failed, %d settled, %d pending, %d unacknowledged; %d retries, %d refusals of evidence.\n",
		r.Saved, r.Executed, r.Failed, r.Settled, r.Pending, r.Unacknowledged, r.Retries, r.RefusedEvidence)
	if r.Earlier > 0 {
		fmt.Fprintf(text, "  Ignored %d messages that were saved before the audit started.\n", r.Earlier)
	}
	for _, rule := range slices.Sorted(maps.Keys(r.ViolationsByRule)) {
		fmt.Fprintf(text, "  %s: %d violations\n", rule, r.ViolationsByRule[rule])
	}
	for _, violation := range r.Examples[:min(len(r.Examples), maxLines)] {
		fmt.Fprintf(text, "  %s %s %q: %s\n", violation.Promise, violation.Name, violation.ID, violation.Detail)
	}
	if r.Unverifiable > 0 && r.GapCount == 0 {
		fmt.Fprintf(text, "  Unverifiable: %d messages.\n", r.Unverifiable)
	} else if r.GapCount > 0 {
		fmt.Fprintf(text, "  Unverifiable: %d known messages, and any that lie wholly within the %d gaps in the event logs.\n", r.Unverifiable, r.GapCount)
	}
	for _, gap := range r.Gaps[:min(len(r.Gaps), maxLines)] {
		extent := fmt.Sprintf("%d to %d", gap.First, gap.Last)
		if gap.Last == 0 {
			extent = fmt.Sprintf("from %d on", gap.First)
		}
		fmt.Fprintf(text, "  Ledger %s, event blocks %s: %s\n", gap.Ledger, extent, gap.Reason)
	}
	for _, restore := range r.Restores {
		fmt.Fprintf(text, "  Ledger %s was restored as incarnation %d. The events of its lost blocks cannot be checked.\n", restore.Ledger, restore.Incarnation)
	}
	return text.String()
}
