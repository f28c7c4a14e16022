package promises

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

const restoredAt = 10 * second

// addLateStatus appends a status from after the restore, and returns it.
func addLateStatus(record *Record, sendIndex uint32) *StatusAnswer {
	record.Statuses = append(record.Statuses, StatusAnswer{
		Reference: Reference{0, sendIndex}, AskedAt: restoredAt, AnsweredAt: restoredAt, State: "pending", IsExplained: true,
	})
	return &record.Statuses[len(record.Statuses)-1]
}

// addRenumberedEntry appends the entry at index as the restored destination lists it.
func addRenumberedEntry(record *Record, index int) {
	inbox := record.Inboxes["c"]
	entry := inbox.Entries[index]
	entry.Cursor += ir.IncarnationSpan
	inbox.Entries = append(inbox.Entries, entry)
}

// addUnresolvedSend appends a saved send without a verdict, which has the sequence after the last one's.
func addUnresolvedSend(record *Record) Reference {
	flow := record.Flows[0]
	reference := Reference{0, uint32(len(flow.Sends))}
	flow.Sends = append(flow.Sends, Send{AnsweredAt: second, Sequence: uint64(len(flow.Sends) + 1), Result: ResultSaved, AnswerCount: 1})
	return reference
}

// newRestoredDestinationRecord returns a valid record whose destination has lost the decisions from idempotent on.
func newRestoredDestinationRecord() *Record {
	record := newValidRecord()
	record.Restores = map[string]Restore{"c": {Offset: ir.IncarnationSpan, At: restoredAt}}
	record.Inboxes["c"].RereadAfter = 2 * ir.IncarnationSpan
	for index := range 4 {
		addRenumberedEntry(record, index)
	}
	unresolved := addUnresolvedSend(record)
	record.Flows[0].LostDecisions, record.Unresolved = []SequenceRange{{idempotent + 1, idempotent + 2}}, []Reference{unresolved}
	addLateStatus(record, unresolved.SendIndex).NeedsResolution = true
	addLateStatus(record, idempotent)
	record.Proofs = append(record.Proofs, ProofAnswer{Reference: Reference{0, idempotent}, Error: "unknown", IsMissing: true, AnsweredAt: restoredAt})
	return record
}

// newRestoredSourceRecord returns a valid record whose source has lost its last send, and has logged all other outcomes again.
func newRestoredSourceRecord() *Record {
	record := newValidRecord()
	record.Restores = map[string]Restore{"a": {Offset: ir.IncarnationSpan, At: restoredAt}}
	lost, flow := addUnresolvedSend(record), record.Flows[0]
	flow.LostSaves, record.OutcomeLogs["a"].RestartCount = []SequenceRange{{idempotent + 2, ir.IncarnationSpan}}, 1
	for _, outcome := range flow.Outcomes {
		outcome.RestartCount++
		flow.Outcomes = append(flow.Outcomes, outcome)
	}
	addLateStatus(record, lost.SendIndex).IsUnknown = true
	record.KeyLookups = append(record.KeyLookups, KeyLookup{Reference: lost, AnsweredAt: restoredAt})
	return record
}

func TestRestoreExplainsOnlyWhatItsLedgerNames(t *testing.T) {
	destination, source := newRestoredDestinationRecord, newRestoredSourceRecord
	for index, test := range []struct {
		newRecord    func() *Record
		expectedRule string
		mutate       func(r *Record)
	}{
		{destination, "", func(*Record) {}},
		{destination, "executed_twice", func(r *Record) { addRenumberedEntry(r, 4) }},
		{destination, "executed_twice", func(r *Record) { r.Inboxes["c"].Entries[7].Cursor++ }},
		{destination, "cursor_not_dense", func(r *Record) { r.Restores = nil }},
		{destination, "status_regressed", func(r *Record) { addLateStatus(r, orderedFirst) }},
		{destination, "status_regressed", func(r *Record) { addLateStatus(r, idempotent).AnsweredAt -= second }},
		{destination, "outcome_unknown", func(r *Record) { addLateStatus(r, cancelled).NeedsResolution = true }},
		{destination, "not_settled", func(r *Record) { r.Unresolved = append(r.Unresolved, Reference{0, cancelled}) }},
		{destination, "no_outcome", func(r *Record) { r.Unresolved = nil }},
		{destination, "failed_yet_executed", func(r *Record) { addStatus(r, idempotent, "failed", verdictExpired) }},
		{destination, "proof_invalid", func(r *Record) { r.Proofs[1].IsMissing = false }},
		{destination, "proof_invalid", func(r *Record) { r.Proofs[1].SendIndex = orderedFirst }},
		{source, "", func(*Record) {}},
		{source, "no_outcome", func(r *Record) { r.Flows[0].LostSaves[0].First++ }},
		{source, "saved_yet_unknown", func(r *Record) { addLateStatus(r, cancelled).IsUnknown = true }},
		{source, "saved_yet_unknown", func(r *Record) { r.Statuses[len(r.Statuses)-1].AnsweredAt -= second }},
		{source, "saved_yet_unknown", func(r *Record) { addEntry(r, idempotent+1) }},
		{source, "key_lookup_differs", func(r *Record) { r.KeyLookups[1].Sequence = 1 }},
		{source, "outcome_repeated", func(r *Record) { r.Flows[0].Outcomes[0].Verdict = ir.VerdictUnknown }},
		{source, "outcome_repeated", func(r *Record) { r.Flows[0].Outcomes[0].RestartCount++ }},
		{source, "outcome_skipped", func(r *Record) { r.Flows[0].Outcomes = r.Flows[0].Outcomes[:len(r.Flows[0].Outcomes)-1] }},
		{source, "outcome_log_changed", func(r *Record) { r.Restores = nil }},
	} {
		record := test.newRecord()
		test.mutate(record)
		report := Check(record, testTolerance)
		if test.expectedRule == "" && report.Verdict != "clean" || test.expectedRule != "" && report.Violations[test.expectedRule] == nil {
			t.Errorf("case %d gives the violations %v, expected %q", index, report.Violations, test.expectedRule)
		}
	}
}

func TestRolledBackIsAFailedReadWithoutARestore(t *testing.T) {
	for expectedCount, restores := range []map[string]Restore{{"a": {}}, nil} {
		r := &recorder{record: &Record{Restores: restores}}
		isRetried := r.isTransient(ir.Errorf(ir.CodeRolledBack, "ledger a awaits its restore"))
		if r.checkRollbackError(); !isRetried || len(r.record.Errors) != expectedCount {
			t.Errorf("with the restores %v, isRetried is %t and the errors are %q, expected %d", restores, isRetried, r.record.Errors, expectedCount)
		}
	}
}
