package health_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

func TestLinkIsDegradedOnceTooManyWatchersFail(t *testing.T) {
	current := testnet.Init(t, testnet.Options{Topology: formatTopology("protocol: optimistic")}).LoadRegistry()
	observed, profile := newHealthyObservation(current), current.GetOutbound(1)[0]
	failure := probe.LinkFailure{Link: profile.ID, Error: ir.Errorf(ir.CodeMalformed, "bad page"), Age: time.Minute}
	for index, name := range profile.KeySets[optimistic.RoleWatcher].Members {
		observed.editProcess(name, func(p *health.ProcessObservation) { p.LinkFailures = []probe.LinkFailure{failure} })
		isReported := slices.ContainsFunc(health.Diagnose(*observed.Observation), func(finding health.Finding) bool {
			return finding.Cause == health.CauseWatchersFailing && finding.Condition == health.Degraded
		})
		if expected := index > 0; isReported != expected {
			t.Errorf("%d failing watchers of 3: reported is %t, expected %t", index+1, isReported, expected)
		}
	}
}
