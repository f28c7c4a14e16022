package promises

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

const (
	second        = time.Second
	testTolerance = 10 * time.Millisecond
)

// The indices of the sends of newValidRecord. The first four are on one ordered channel.
const (
	orderedFirst = iota
	orderedSecond
	orderedExpired
	orderedClosed
	cancelled
	refused
	unknownFate
	idempotent
)

func newValidRecord() *Record {
	start := time.Unix(1_900_000_000, 0)
	flow := &Flow{Source: "a", Destination: "c", SourceFinality: second, Floor: 3 * second}
	for index := range idempotent + 1 {
		flow.Sends = append(flow.Sends, Send{AnsweredAt: second, Timeout: time.Hour, Sequence: uint64(index + 1), Checksum: uint32(index), Result: ResultSaved, AnswerCount: 1})
	}
	sends := flow.Sends
	for index := range orderedClosed + 1 {
		sends[index].Channel = 1
	}
	sends[orderedExpired].Kind, sends[orderedExpired].Timeout = KindShortTimeout, 3*second
	sends[cancelled].Kind, sends[idempotent].Kind = KindCancelled, KindIdempotent
	sends[refused].Result, sends[refused].Sequence, sends[unknownFate].Result, sends[unknownFate].Sequence = ResultRefused, 0, ResultUnknownFate, 0
	record := &Record{Start: start, Flows: []*Flow{flow}, Inboxes: map[string]*Inbox{"c": {Entries: []Entry{{Cursor: 1, IsForeign: true}}, RereadAfter: 100}}}
	for _, index := range []uint32{orderedFirst, orderedSecond, unknownFate, idempotent} {
		addEntry(record, index)
	}
	record.Statuses = []StatusAnswer{{AskedAt: second, State: "pending", IsExplained: true}}
	addStatus(record, orderedFirst, "executed", verdictExecuted)
	addStatus(record, orderedExpired, "failed", verdictExpired)
	addStatus(record, orderedClosed, "failed", verdictChannelClosed)
	addStatus(record, cancelled, "failed", verdictCancelled)
	record.Statuses = append(record.Statuses, StatusAnswer{AskedAt: 5 * second, State: "pending", IsExplained: true, IsDestinationUnreachable: true})
	record.Proofs = []ProofAnswer{{Verdict: verdictExecuted, Deadline: start.Add(time.Hour), DecidedAt: start.Add(2 * second), Hops: []ProofHop{
		{"a", "b", start, start.Add(second), second}, {"b", "c", start.Add(second), start.Add(2 * second), second},
	}}}
	reference := Reference{0, idempotent}
	record.Repeats = []Repeat{{reference, ResultUnknownFate, 0, false}, {reference, ResultSaved, idempotent + 1, false}, {reference, ResultRefused, 0, true}}
	record.KeyLookups = []KeyLookup{{Reference: reference, Sequence: idempotent + 1}}
	record.OutcomeLogs = map[string]*OutcomeLog{"a": {IsComplete: true}}
	for index, verdict := range map[uint64]string{
		orderedFirst: verdictExecuted, orderedSecond: verdictExecuted, orderedExpired: verdictExpired, orderedClosed: verdictChannelClosed,
		cancelled: verdictCancelled, idempotent: verdictExecuted,
	} {
		flow.Outcomes = append(flow.Outcomes, LoggedOutcome{Sequence: index + 1, Verdict: ir.ParseVerdict(verdict)})
	}
	return record
}

func addEntry(record *Record, sendIndex uint32) {
	inbox := record.Inboxes["c"]
	inbox.Entries = append(inbox.Entries, Entry{Cursor: uint64(len(inbox.Entries) + 1), Sequence: uint64(sendIndex + 1), SeenAt: 3 * second, Reference: Reference{0, sendIndex}, Checksum: sendIndex})
}

func addStatus(record *Record, sendIndex uint32, state, verdict string) {
	record.Statuses = append(record.Statuses, StatusAnswer{Reference: Reference{0, sendIndex}, AskedAt: 4 * second, AnsweredAt: 4 * second, State: state, Verdict: verdict})
}

// mutations break a valid record r, whose sends are s and whose inbox entries are e.
var mutations = []struct {
	rule   string
	mutate func(r *Record, s []Send, e []Entry)
}{
	{"answer_count", func(_ *Record, s []Send, _ []Entry) { s[refused].AnswerCount = 0 }},
	{"answer_count", func(_ *Record, s []Send, _ []Entry) { s[orderedFirst].AnswerCount = 2 }},
	{"saved_out_of_order", func(_ *Record, s []Send, _ []Entry) { s[orderedClosed].Sequence = 50 }},
	{"saved_out_of_order", func(_ *Record, s []Send, _ []Entry) { s[orderedClosed].AnsweredAt++ }},
	{"saved_out_of_order", func(r *Record, s []Send, _ []Entry) {
		r.RateLimitedSources, s[orderedExpired].Sequence = map[string]bool{"a": true}, 50
	}},
	{"saved_out_of_order", func(r *Record, s []Send, _ []Entry) { // Another source has the rate limit.
		r.RefusalCounts, r.RateLimitedSources = map[ir.Code]int{ir.CodeRateLimited: 1}, map[string]bool{"b": true}
		s[orderedClosed].Sequence = 50
	}},
	{"saved_out_of_order", func(r *Record, s []Send, _ []Entry) { // An ordered message passes an unordered one.
		r.RateLimitedSources, s[cancelled].Channel = map[string]bool{"a": true}, 2
		s[orderedClosed].Channel, s[orderedClosed].Sequence = 0, 50
	}},
	{"id_reused", func(_ *Record, _ []Send, e []Entry) { e[3].Sequence = 1 }},
	{"wrong_id", func(_ *Record, s []Send, _ []Entry) { s[cancelled].HasForeignID = true }},
	{"wrong_id", func(_ *Record, _ []Send, e []Entry) { e[1].Sequence = 50 }},
	{"wrong_id", func(_ *Record, _ []Send, e []Entry) { e[1].HasForeignID = true }},
	{"saved_before_final", func(_ *Record, s []Send, _ []Entry) { s[orderedFirst].AnsweredAt -= 2 * testTolerance }},
	{"impossible_deadline_saved", func(_ *Record, s []Send, _ []Entry) { s[orderedFirst].Kind = KindImpossibleTimeout }},
	{"no_outcome", func(r *Record, _ []Send, e []Entry) { r.Inboxes["c"].Entries = e[:4] }},
	{"failed_without_cause", func(_ *Record, s []Send, _ []Entry) { s[cancelled].Kind = KindPlain }},
	{"failed_without_cause", func(r *Record, s []Send, _ []Entry) {
		s[cancelled].Kind = KindPlain
		r.Flows[0].IsCancelledByRetirement, r.Flows[0].EarlyCancellations = true, map[uint64]bool{s[cancelled].Sequence: true}
	}},
	{"failed_without_cause", func(_ *Record, s []Send, _ []Entry) { s[orderedExpired].Kind = KindPlain }},
	{"failed_without_cause", func(r *Record, _ []Send, _ []Entry) { r.Statuses[4].Verdict = "id_conflict" }},
	{"outcome_unknown", func(r *Record, _ []Send, _ []Entry) { r.Statuses[0].NeedsResolution = true }},
	{"other_message", func(r *Record, s []Send, _ []Entry) {
		s[r.Statuses[1].SendIndex].Digest, r.Statuses[1].Digest = 1, 2
	}},
	{"other_message", func(r *Record, s []Send, _ []Entry) {
		s[r.Proofs[0].SendIndex].Digest, r.Proofs[0].Digest = 1, 2
	}},
	{"status_malformed", func(r *Record, _ []Send, _ []Entry) { r.Statuses[1].IsUnconfirmed = true }},
	{"not_settled", func(r *Record, _ []Send, _ []Entry) { r.Unsettled = []Reference{{}} }},
	{"executed_twice", func(r *Record, _ []Send, _ []Entry) { addEntry(r, idempotent) }},
	{"never_sent", func(r *Record, _ []Send, _ []Entry) { addEntry(r, 50) }},
	{"refused_yet_executed", func(r *Record, _ []Send, _ []Entry) { addEntry(r, refused) }},
	{"failed_yet_executed", func(r *Record, _ []Send, _ []Entry) { addEntry(r, cancelled) }},
	{"executed_yet_missing", func(r *Record, _ []Send, _ []Entry) {
		r.Statuses[4].State, r.Statuses[4].Verdict = "executed", verdictExecuted
	}},
	{"message_altered", func(_ *Record, _ []Send, e []Entry) { e[1].Checksum++ }},
	{"cursor_not_dense", func(_ *Record, _ []Send, e []Entry) { e[4].Cursor++ }},
	{"inbox_changed", func(r *Record, _ []Send, _ []Entry) { r.Inboxes["c"].RereadAfter = 4 }},
	{"inbox_changed", func(r *Record, _ []Send, _ []Entry) {
		r.Inboxes["c"].RereadAfter, r.Inboxes["c"].Rereads = 4, []Entry{{Cursor: 5}}
	}},
	{"executed_before_floor", func(_ *Record, _ []Send, e []Entry) { e[2].SeenAt -= 6 * testTolerance }},
	{"executed_before_floor", func(r *Record, _ []Send, _ []Entry) { r.Statuses[1].AnsweredAt = 2 * second }},
	{"executed_out_of_order", func(_ *Record, _ []Send, e []Entry) { e[1], e[2], e[1].Cursor, e[2].Cursor = e[2], e[1], 2, 3 }},
	{"gap_skipped", func(_ *Record, s []Send, _ []Entry) { s[unknownFate].Channel = 1 }},
	{"gap_skipped", func(_ *Record, s []Send, _ []Entry) {
		s[refused].Kind, s[refused].Channel, s[idempotent].Channel = KindIdempotent, 2, 2
	}},
	{"closed_without_failure", func(_ *Record, s []Send, _ []Entry) { s[orderedExpired].Channel = 2 }},
	{"repeat_differs", func(r *Record, _ []Send, _ []Entry) { r.Repeats[1].Sequence++ }},
	{"conflict_accepted", func(r *Record, _ []Send, _ []Entry) { r.Repeats[2].Result = ResultSaved }},
	{"key_lookup_differs", func(r *Record, _ []Send, _ []Entry) { r.KeyLookups[0].Sequence = 0 }},
	{"outcome_skipped", func(r *Record, _ []Send, _ []Entry) { r.Flows[0].Outcomes = r.Flows[0].Outcomes[1:] }},
	{"outcome_repeated", func(r *Record, _ []Send, _ []Entry) { r.Flows[0].Outcomes = slices.Repeat(r.Flows[0].Outcomes, 2) }},
	{"outcome_mismatch", func(r *Record, _ []Send, _ []Entry) { r.Flows[0].Outcomes[0].Verdict = ir.VerdictUnknown }},
	{"outcome_log_changed", func(r *Record, _ []Send, _ []Entry) { r.OutcomeLogs["a"].RereadChecksum++ }},
	{"saved_yet_unknown", func(r *Record, _ []Send, _ []Entry) { r.Statuses[0].IsUnknown = true }},
	{"status_of_unsaved", func(r *Record, _ []Send, _ []Entry) { r.UnsavedAnswers = []string{"a/c/inbox/50"} }},
	{"status_malformed", func(r *Record, _ []Send, _ []Entry) { r.Statuses[0].IsExplained = false }},
	{"status_malformed", func(r *Record, _ []Send, _ []Entry) { r.Statuses[2].State = "executed" }},
	{"status_regressed", func(r *Record, _ []Send, _ []Entry) { r.Statuses[5].IsDestinationUnreachable = false }},
	{"status_regressed", func(r *Record, _ []Send, _ []Entry) { r.Statuses[0].AskedAt = 4 * second }},
	{"status_regressed", func(r *Record, _ []Send, e []Entry) {
		r.EntryStatuses = []StatusAnswer{{Reference: e[2].Reference, AskedAt: e[2].SeenAt, State: "pending", IsExplained: true}}
	}},
	{"verdict_changed", func(r *Record, _ []Send, _ []Entry) { addStatus(r, cancelled, "failed", verdictChannelClosed) }},
	{"expired_before_deadline", func(_ *Record, s []Send, _ []Entry) { s[orderedExpired].Timeout = 5 * second }},
	{"expired_before_deadline", func(r *Record, _ []Send, _ []Entry) { r.Proofs[0].Verdict = verdictExpired }},
	{"executed_after_deadline", func(r *Record, _ []Send, _ []Entry) {
		r.Proofs[0].DecidedAt = r.Proofs[0].Deadline.Add(time.Millisecond)
	}},
	{"wrong_deadline", func(_ *Record, s []Send, _ []Entry) { s[orderedFirst].Timeout += second }},
	{"wrong_deadline", func(_ *Record, s []Send, _ []Entry) { s[orderedFirst].Timeout -= 2 * second }},
	{"proof_invalid", func(r *Record, _ []Send, _ []Entry) { r.Proofs[0].Error = "invalid_signature" }},
	{"proof_mismatch", func(r *Record, _ []Send, _ []Entry) { r.Proofs[0].Checksum++ }},
	{"proof_mismatch", func(r *Record, _ []Send, _ []Entry) { r.Proofs[0].HasForeignID = true }},
	{"proof_mismatch", func(r *Record, _ []Send, _ []Entry) { r.Proofs[0].Verdict = verdictCancelled }},
	{"path_broken", func(r *Record, _ []Send, _ []Entry) { r.Proofs[0].Hops = r.Proofs[0].Hops[1:] }},
	{"path_broken", func(r *Record, _ []Send, _ []Entry) { r.Proofs[0].Hops = r.Proofs[0].Hops[:1] }},
	{"path_broken", func(r *Record, _ []Send, _ []Entry) { r.Proofs[0].Hops[1].SentAt = r.Start }},
	{"hop_too_early", func(r *Record, _ []Send, _ []Entry) { r.Proofs[0].Hops[1].Delay += 2 * testTolerance }},
}

func TestValidRecordIsClean(t *testing.T) {
	record := newValidRecord()
	if report := Check(record, testTolerance); report.Verdict != "clean" || report.Counts[verdictExecuted] != 3 {
		t.Errorf("the report is %+v", report)
	}
	record.Errors = []string{"a read failed"}
	for _, incomplete := range []*Record{record, {}} {
		if verdict := Check(incomplete, testTolerance).Verdict; verdict != "incomplete" {
			t.Errorf("the verdict is %s, expected incomplete", verdict)
		}
	}
}

func TestEachMutationViolatesItsRule(t *testing.T) {
	for index, mutation := range mutations {
		record := newValidRecord()
		mutation.mutate(record, record.Flows[0].Sends, record.Inboxes["c"].Entries)
		if report := Check(record, testTolerance); report.Verdict != "violated" || report.Violations[mutation.rule] == nil {
			t.Errorf("mutation %d gives the violations %v, expected %s", index, report.Violations, mutation.rule)
		}
	}
}

func readFiles(t *testing.T, patterns ...string) (text string) {
	for _, pattern := range patterns {
		paths, err := filepath.Glob(pattern)
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range paths {
			contents, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			text += string(contents)
		}
	}
	return text
}

func TestEveryRuleIsMutatedAndDocumented(t *testing.T) {
	var mutatedRules []string
	for _, mutation := range mutations {
		mutatedRules = append(mutatedRules, mutation.rule)
	}
	document := readFiles(t, "../../docs/reference/promises.md")
	matches := regexp.MustCompile(`c\.fail(?:Send)?\("(\w+)"`).FindAllStringSubmatch(readFiles(t, "check*.go"), -1)
	if len(matches) == 0 {
		t.Fatal("found no rule in the checker's source")
	}
	for _, match := range matches {
		if rule := match[1]; !slices.Contains(mutatedRules, rule) || !strings.Contains(document, "`"+rule+"`") {
			t.Errorf("rule %s lacks a mutation or a row in docs/reference/promises.md", rule)
		}
	}
}

func TestSelectFlows(t *testing.T) {
	const header = "\ufeffsource,destination,weight,ordered\r\n"
	for contents, isValid := range map[string]bool{
		header + "a,b,2,true\r\n\r\n": true, header: false, header + "a,x,2,true": false, header + "a,b,0,true": false, header + "a,b,2,true\na,b,2,true": false, "a\nb": false,
	} {
		path := filepath.Join(t.TempDir(), "flows.csv")
		if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
		flows, err := selectFlows([]*Flow{{Source: "a", Destination: "b"}}, path)
		if (err == nil) != isValid || isValid && (flows[0].Weight != 2 || !flows[0].Ordered) {
			t.Errorf("%q gives %v and the error %v", contents, flows, err)
		}
	}
}
