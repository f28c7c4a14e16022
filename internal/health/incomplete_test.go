package health_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

func TestDiagnosisSaysWhichListsAreIncomplete(t *testing.T) {
	current := testnet.Init(t, testnet.Options{Topology: formatTopology("protocol: light_client")}).LoadRegistry()
	listForgery := func(index uint64) []client.Refusal {
		return []client.Refusal{{
			Index: index, Time: newHealthyObservation(current).Time, Code: ir.CodeInvalidSignature, Count: 1,
			Link: &client.Link{From: "B", To: "A"},
		}}
	}
	for expected, change := range map[string]func(*health.LedgerObservation){
		"refusals of A is incomplete: reset":  func(o *health.LedgerObservation) { o.RefusalsErr = errors.New("reset") },
		"channels of A is incomplete: reset":  func(o *health.LedgerObservation) { o.ChannelsErr = errors.New("reset") },
		"revisions of A is incomplete: reset": func(o *health.LedgerObservation) { o.RevisionsErr = errors.New("reset") },
		"refused 1 forgery":                   func(o *health.LedgerObservation) { o.Refusals = listForgery(1) },
		"refused at least 1 forgery":          func(o *health.LedgerObservation) { o.Refusals = listForgery(9000) },
	} {
		observed := newHealthyObservation(current)
		ledger := observed.Ledgers["A"]
		change(&ledger)
		observed.Ledgers["A"] = ledger
		findings := health.Diagnose(*observed.Observation)
		if !slices.ContainsFunc(findings, func(f health.Finding) bool { return strings.Contains(f.Reason, expected) }) {
			t.Errorf("the findings are %+v, expected a reason with %q", findings, expected)
		}
	}
}

func TestUnlistedRefusalsAreCountedWithTheirRepeats(t *testing.T) {
	overview := &client.Overview{Refusals: map[string]uint64{"malformed": 7, "backlog_full": 5}}
	for listedCount, expected := range map[uint64]uint64{2: 9, 11: 0, 20: 0} {
		refusals := []client.Refusal{{Count: 1}, {Count: listedCount}}
		if count := health.CountUnlistedRefusals(overview, refusals); count != expected {
			t.Errorf("the count for %+v is %d, expected %d", refusals, count, expected)
		}
	}
}

func TestFailuresWithoutAClientCauseAWarningOnlyUnderASenderFilter(t *testing.T) {
	recorded := []client.FailedMessage{{Status: &client.Status{Sender: "alice"}}, {Status: &client.Status{Caller: "alice"}}}
	unrecorded := append(slices.Clip(recorded), client.FailedMessage{Status: &client.Status{}})
	filter := client.MessageFilter{Sender: "alice"}
	const expected = "whose client is not recorded, which may not be those of alice"
	if warning := health.DescribeUnknownSenders(filter, unrecorded); !strings.Contains(warning, expected) {
		t.Errorf("the warning is %q, expected %q", warning, expected)
	}
	if warning := health.DescribeUnknownSenders(filter, recorded); warning != "" {
		t.Errorf("failures with a sender or a caller have the warning %q, expected none", warning)
	}
	if warning := health.DescribeUnknownSenders(client.MessageFilter{}, unrecorded); warning != "" {
		t.Errorf("a filter without a sender has the warning %q, expected none", warning)
	}
}
