//go:build long

package status_test

import (
	"context"
	"sync"
	"testing"

	"github.com/fallowmere/hopgate/internal/health"
)

func TestRegistryChangeInProgressIsNoProblem(t *testing.T) {
	f := startFixture(t, `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}, {name: b, replicas: 4, finality_delay_ms: 700}]
links: [{between: [a, b], protocol: light_client}]`)
	observer, err := health.NewObserver(f.Directory, f.sdk)
	f.RequireNoError(err)
	changes, endChanges := context.WithCancel(t.Context())
	var observations sync.WaitGroup
	defer observations.Wait()
	defer endChanges()
	observations.Go(func() {
		for changes.Err() == nil {
			for _, finding := range health.Diagnose(observer.ObserveNetwork(t.Context(), health.DefaultWindow, health.RoutineClosedChannels)) {
				if finding.Cause == health.CauseRevisionMissing {
					t.Errorf("the finding is %+v, expected none while the revision is being installed", finding)
					return
				}
			}
		}
	})
	for range 2 {
		f.runCommand("link pause 2")
		f.runCommand("link resume 2")
	}
}
