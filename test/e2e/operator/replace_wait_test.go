//go:build long

package operator_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestReplacementWaitsForAReplicaThatMissesAProbe(t *testing.T) {
	t.Parallel()
	const pauseDuration = 5 * time.Second // It exceeds the timeouts of the health probe and the status probe.
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	pid := network.GetPID("b-r2")
	network.PauseProcesses("b-r2")
	resumeTimer := time.AfterFunc(pauseDuration, func() {
		_ = syscall.Kill(pid, syscall.SIGCONT) // After an error the replacement fails.
	})
	defer resumeTimer.Stop()
	network.MustRun("replica", "replace", "b-r1")
	requireEmptyStart(t, network, "b-r1")
}
