package promises

import (
	"fmt"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// maxExampleCount bounds the examples that a report keeps per rule.
const maxExampleCount = 5

// Violation is the breaches of one rule.
type Violation struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Report is the result of Check.
type Report struct {
	// Verdict is "clean", "violated", or "incomplete" if a read failed or nothing executed.
	Verdict string `json:"verdict"`
	// Counts says how much the record exercised.
	Counts     map[string]int        `json:"counts"`
	Refusals   map[ir.Code]int       `json:"refusals"`
	SendErrors map[ir.Code]string    `json:"send_errors,omitempty"`
	Violations map[string]*Violation `json:"violations"`
	Errors     []string              `json:"errors,omitempty"`
}

type checker struct {
	*Record
	report *Report
	// tolerance is the greatest difference between two machines' clocks.
	tolerance time.Duration
	// executions has, per flow and send, the send's first inbox entry or nil.
	executions [][]*Entry
	verdicts   map[Reference]string
	// needsResolution has the elements of Unresolved.
	needsResolution map[Reference]bool
}

// Check checks record against the rules that docs/reference/promises.md lists. clockTolerance is the greatest
// difference between the clocks of two machines.
func Check(record *Record, clockTolerance time.Duration) *Report {
	report := &Report{
		Verdict:    "clean",
		Counts:     map[string]int{},
		Refusals:   record.RefusalCounts,
		SendErrors: record.SendErrors,
		Violations: map[string]*Violation{},
		Errors:     record.Errors,
	}
	if record.BufferRefusalCount > 0 {
		report.Counts["buffer_refusals"] = record.BufferRefusalCount
	}
	c := &checker{Record: record, report: report, tolerance: clockTolerance, verdicts: map[Reference]string{}, needsResolution: map[Reference]bool{}}
	for _, reference := range record.Unresolved {
		if c.needsResolution[reference] = true; !c.mayNeedResolution(reference, runEnd) {
			c.failSend("not_settled", reference, "it waits for an administrator after the drain")
		}
	}
	for _, flow := range record.Flows {
		c.executions = append(c.executions, make([]*Entry, len(flow.Sends)))
	}
	for name, inbox := range record.Inboxes {
		c.checkInbox(name, inbox)
		c.checkRereads(name, inbox)
	}
	c.checkStatuses()
	for flowIndex := range record.Flows {
		c.checkSends(uint32(flowIndex))
		c.checkChannels(uint32(flowIndex))
		c.checkOutcomeLog(uint32(flowIndex))
	}
	c.checkOutcomeRereads()
	c.checkRepeats()
	for _, proof := range record.Proofs {
		c.checkProof(proof)
	}
	for _, reference := range record.Unsettled {
		c.failSend("not_settled", reference, "its source lists it as unsettled after the drain")
	}
	for _, id := range record.UnsavedAnswers {
		c.fail("status_of_unsaved", "%s was never saved, but has a status", id)
	}
	switch {
	case len(report.Violations) > 0:
		report.Verdict = "violated"
	case len(record.Errors) > 0 || report.Counts[verdictExecuted] == 0:
		report.Verdict = "incomplete"
	}
	return report
}

func (c *checker) fail(rule, format string, arguments ...any) {
	violation := c.report.Violations[rule]
	if violation == nil {
		violation = &Violation{}
		c.report.Violations[rule] = violation
	}
	violation.Count++
	if violation.Count <= maxExampleCount {
		violation.Examples = append(violation.Examples, fmt.Sprintf(format, arguments...))
	}
}

func (c *checker) failSend(rule string, reference Reference, format string, arguments ...any) {
	flow, send := c.getSend(reference)
	c.fail(rule, "%s/%s/inbox/%d (send %d at %s): %s", flow.Source, flow.Destination, send.Sequence, reference.SendIndex,
		c.Start.Add(send.SentAt).UTC().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func (c *checker) getSend(reference Reference) (*Flow, *Send) {
	flow := c.Flows[reference.FlowIndex]
	return flow, &flow.Sends[reference.SendIndex]
}

func (c *checker) getExecution(reference Reference) *Entry {
	return c.executions[reference.FlowIndex][reference.SendIndex]
}

// isBelowFloor reports whether an execution that was observed at observedAt came too early. Each
// ledger on a path measures its delay on its own clocks, so each may be off by the tolerance.
func (c *checker) isBelowFloor(reference Reference, observedAt time.Duration) bool {
	flow, send := c.getSend(reference)
	return observedAt-send.SentAt < flow.Floor-(ir.MaxHops+1)*c.tolerance
}

func (c *checker) checkInbox(name string, inbox *Inbox) {
	for index := range inbox.Entries {
		entry := &inbox.Entries[index]
		if index > 0 && entry.Cursor != inbox.Entries[index-1].Cursor+1 && !c.isRenumbered(name, inbox.Entries[index-1].Cursor, entry.Cursor) {
			c.fail("cursor_not_dense", "the inbox of %s has cursor %d after %d", name, entry.Cursor, inbox.Entries[index-1].Cursor)
		}
		if entry.IsForeign {
			c.report.Counts["foreign_entries"]++
			continue
		}
		if int(entry.FlowIndex) >= len(c.Flows) || int(entry.SendIndex) >= len(c.Flows[entry.FlowIndex].Sends) {
			c.fail("never_sent", "entry %d of %s names the unknown send %v", entry.Cursor, name, entry.Reference)
			continue
		}
		if first := c.getExecution(entry.Reference); first != nil {
			if !c.isEntryOfBackup(name, *first, *entry) {
				c.failSend("executed_twice", entry.Reference, "it has the cursors %d and %d", first.Cursor, entry.Cursor)
			}
			continue
		}
		c.executions[entry.FlowIndex][entry.SendIndex] = entry
		flow, send := c.getSend(entry.Reference)
		if entry.HasForeignID || flow.Destination != name || send.Result == ResultSaved && entry.Sequence != send.Sequence {
			c.failSend("wrong_id", entry.Reference, "it executed on %s with sequence %d", name, entry.Sequence)
		}
		if entry.Checksum != send.Checksum {
			c.failSend("message_altered", entry.Reference, "entry %d has another sender, channel or payload", entry.Cursor)
		}
		if send.Result == ResultRefused {
			c.failSend("refused_yet_executed", entry.Reference, "it has cursor %d", entry.Cursor)
		}
		if c.isBelowFloor(entry.Reference, entry.SeenAt) {
			c.failSend("executed_before_floor", entry.Reference, "it was in the inbox after %v; the floor is %v", entry.SeenAt-send.SentAt, flow.Floor)
		}
	}
}

func (c *checker) checkRereads(name string, inbox *Inbox) {
	rereads := inbox.Rereads
	for _, entry := range inbox.Entries {
		if entry.Cursor <= max(inbox.RereadAfter, c.Restores[name].Offset) {
			continue
		}
		entry.SeenAt = 0
		if len(rereads) == 0 || rereads[0] != entry {
			c.fail("inbox_changed", "the uncommitted entry %d of %s is missing or different in a second read", entry.Cursor, name)
			return
		}
		rereads = rereads[1:]
		c.report.Counts["reread_entries"]++
	}
}

func (c *checker) checkRepeats() {
	for _, repeat := range c.Repeats {
		c.report.Counts["idempotent_calls"]++
		switch _, send := c.getSend(repeat.Reference); {
		case repeat.Result == ResultUnknownFate:
			c.report.Counts["idempotent_unknown_fates"]++
		case repeat.Result != ResultSaved:
		case repeat.IsConflicting:
			c.failSend("conflict_accepted", repeat.Reference, "its key with another payload returned sequence %d", repeat.Sequence)
		case repeat.Sequence != send.Sequence:
			c.failSend("repeat_differs", repeat.Reference, "a repeat returned sequence %d", repeat.Sequence)
		}
	}
	for _, lookup := range c.KeyLookups {
		c.report.Counts["key_lookups"]++
		if _, send := c.getSend(lookup.Reference); lookup.Sequence != send.Sequence &&
			(lookup.Sequence != 0 || !c.isSaveLost(lookup.Reference, lookup.AnsweredAt)) {
			c.failSend("key_lookup_differs", lookup.Reference, "the lookup of its key returned sequence %d", lookup.Sequence)
		}
	}
}
