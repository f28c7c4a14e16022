package health_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/health"
)

func TestLedgerThatRefusesSendsForItsTimeIsStuck(t *testing.T) {
	o := newPairObservation(t)
	for isBehind, expected := range map[bool]health.Condition{false: health.Degraded, true: health.Stuck} {
		o.editProcess("B-r1", func(p *health.ProcessObservation) {
			p.Replica.ClockOffset, p.Replica.IsTimeBehind = 12*time.Second, isBehind
		})
		o.checkProblem(t, "B", health.CauseClockOffset, "[[ledger accept-clock B --offset=12s]]")
		findings := health.Diagnose(*o.Observation)
		finding := findings[slices.IndexFunc(findings, func(f health.Finding) bool { return f.Name == "B" })]
		if finding.Condition != expected {
			t.Errorf("with IsTimeBehind %t the ledger is %s, expected %s", isBehind, finding.Condition, expected)
		}
	}
}
