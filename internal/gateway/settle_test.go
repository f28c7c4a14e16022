package gateway_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/ir"
)

func TestResolutionAtTheTransactionsWorkLimitKeepsItsCallback(t *testing.T) {
	f := newFixture(t)
	f.forgeHubMessages(1, 1000+gateway.RetainedDigests, 0)
	f.pruneHubDigests(1000)
	ids := f.alpha.Send(100, newHubSend("callback/"+strings.Repeat(" set:key", 1000)))
	var resolutions []ir.Operation
	for _, id := range ids {
		f.waitForUnknownOutcome(id)
		resolutions = append(resolutions, &ir.Resolve{ID: id, Outcome: ir.Outcome{Verdict: ir.VerdictCancelled}})
	}
	results := f.alpha.Execute(resolutions...)
	expectCode(t, results[0].Err, "")
	expectCode(t, results[len(results)-1].Err, ir.CodeTooLarge)
	expectEqual(t, "the number of failed callbacks", f.alpha.GetOverview(f.Now).Totals.CallbackErrors, 0)
}

func TestOutcomeSettlesInTheAcknowledgementThatWouldReportItsDeferral(t *testing.T) {
	f := newFixture(t)
	f.alpha.Send(1, newHubSend(""))
	f.Settle(ir.Minute) // the next acknowledgement is a whole interval away
	results := f.alpha.Execute(newHubSend("await:never"), newHubSend("await:room"), newHubSend("set:room"))
	last := results[2].Sent[0]
	f.RunUntil(ir.Minute, "the acknowledgement", func() bool { return f.getSourceStatus(last).Verdict != 0 })
	f.expectVerdict(ir.VerdictExecuted, results[1].Sent...)
}
