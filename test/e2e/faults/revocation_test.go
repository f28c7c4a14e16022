//go:build long

package faults_test

import (
	"context"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/chaos"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestRandomScheduleSignsWithTheEpochsAfterARevocation(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 50}
  - {name: b, replicas: 4, finality_delay_ms: 50}
  - {name: c, replicas: 4, finality_delay_ms: 50}
links:
  - {between: [a, b], protocol: committee}
  - {between: [b, c], protocol: optimistic, challenge_window_ms: 500}
`})
	injector, err := chaos.Open(network.Directory, chaos.Options{Executable: network.Executable})
	requireNoError(t, err)
	defer injector.Close()
	network.MustRun("profile", "revoke", "--link", "a,b")
	network.MustRun("profile", "revoke", "--link", "b,c", "--role", "proposer")

	for _, action := range []chaos.Action{chaos.ActionFalseClaim, chaos.ActionForge} {
		ctx, cancel := context.WithCancel(t.Context())
		var results []chaos.StepResult
		// The first forgeries of this seed reach the check of their epoch.
		options := chaos.ScheduleOptions{Seed: 3, Duration: time.Hour, Interval: 5 * time.Second, Actions: []chaos.Action{action}}
		err := injector.RunSchedule(ctx, options, func(result chaos.StepResult) {
			results = append(results, result)
			cancel()
		})
		cancel()
		if len(results) == 0 || results[0].Error != "" {
			t.Errorf("the steps of %s are %+v and the error is %v, expected a first step without an error", action, results, err)
		}
	}
}
