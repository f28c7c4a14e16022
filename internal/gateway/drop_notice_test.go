package gateway_test

import (
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func newRulesV2Fixture(t *testing.T) *fixture { return newFixtureWithRules(t, 2) }

func newFixtureWithRules(t *testing.T, rulesVersion uint32) *fixture {
	t.Parallel()
	parsed, err := topology.Parse([]byte(description))
	expectEqual(t, "the error", err, nil)
	applications := []app.Application{inbox.Application{}, script{}}
	n := gatewaytest.NewFromConfig(t, gatewaytest.Config{
		Seed: 1, Topology: parsed, Applications: applications, ShadowApplications: applications, RulesVersion: rulesVersion,
	})
	return &fixture{n, t, n.GetLedger("alpha"), n.GetLedger("hub"), n.GetLedger("beta")}
}

// forRules3AndReports runs test under rules version 3, and under the current one with link reports. It is for a test
// whose alternate path is down: without a report, the current rules try that path at the first timeout.
func forRules3AndReports(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	t.Run("rules 3", func(t *testing.T) { test(t, newFixtureWithRules(t, 3)) })
	t.Run("link reports", func(t *testing.T) { test(t, newReportingFixture(t)) })
}

func newReportingFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.HasLinkReports = true
	return f
}

// Until the source installs the activation of rules version 3, it takes the destination's drop notices for deferrals.
func TestSourceThatActivatesRulesVersion3LateResendsDroppedMessages(t *testing.T) {
	for _, activationDelay := range []ir.Duration{3 * ir.Second, 10 * ir.Second} {
		t.Run(fmt.Sprint(activationDelay, " ms"), func(t *testing.T) {
			f, send := newRulesV2Fixture(t), newOrderedSend("c")
			var changes registry.Records
			for _, record := range f.Registry.Records().Ledgers {
				record.RulesVersion, record.Limits.EarlyBytes = 3, 16<<10
				changes.Ledgers = append(changes.Ledgers, record)
			}
			revision := f.SignRevision(changes).Encode()
			expectCode(t, f.beta.Submit(revision, nil), "")
			f.Run(ir.Second)
			f.dropFirstAttempts(1)
			ids := f.alpha.Send(500, send)
			f.runLoad(activationDelay, 5, send)
			expectEqual(t, "whether beta dropped messages", f.countRefusals(beta, ir.CodeBacklogFull) > 0, true)
			expectCode(t, f.alpha.Submit(revision, nil), "")
			f.runLoad(30*ir.Second-activationDelay, 5, send)
			f.expectVerdict(ir.VerdictExecuted, ids...)
			expectAtMost(t, "the count in flight", f.countInFlight(), 50)
		})
	}
}
