package faults_test

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// backgroundBench is a bench command that runs while a test injects faults.
type backgroundBench struct {
	command        *exec.Cmd
	stdout, stderr bytes.Buffer
}

// startBench returns once the load is passing through the hub b.
func startBench(t *testing.T, network *testnet.Network, duration string) *backgroundBench {
	t.Helper()
	observer, err := client.Open(string(network.Directory), client.Options{})
	requireNoError(t, err)
	defer observer.Close()
	countForwards := func() uint64 {
		overview, err := observer.GetOverview(t.Context(), "b")
		requireNoError(t, err)
		return overview.GetTotals().GetForwarded()
	}
	initialCount := countForwards()
	started := &backgroundBench{command: network.NewCommand(t.Context(), "bench", "--json", "--rate", "100", "--duration", duration, "--drain-timeout", "3m")}
	started.command.Stdout, started.command.Stderr = &started.stdout, &started.stderr
	requireNoError(t, started.command.Start())
	testnet.WaitUntil(t, "b forwards the load", func() bool { return countForwards() > initialCount+10 })
	return started
}

// expectCleanRun waits for the end of the bench, and checks that every message executed once.
func (b *backgroundBench) expectCleanRun(t *testing.T) *bench.Report {
	t.Helper()
	exitErr, report := b.command.Wait(), &bench.Report{}
	if err := json.Unmarshal(b.stdout.Bytes(), report); err != nil {
		t.Fatalf("bench ended with %v and no report\n%s", exitErr, &b.stderr)
	}
	if exitErr != nil || report.Sent == 0 || report.Executed != report.Sent || report.DuplicateForwards > 0 || report.Audit.GetVerdict() != audit.VerdictClean {
		t.Fatalf("bench ended with %v\n%s%s", exitErr, report.FormatText(), &b.stderr)
	}
	return report
}

// expectFaultDuringLoad checks that the fault whose name starts with prefix hit messages in flight.
func expectFaultDuringLoad(t *testing.T, report *bench.Report, prefix string) {
	t.Helper()
	if !slices.ContainsFunc(report.Faults, func(fault bench.FaultReport) bool { return strings.HasPrefix(fault.Name, prefix) && fault.Affected > 0 }) {
		t.Errorf("no fault %q affected a message: %+v", prefix, report.Faults)
	}
}

func expectLedgerRecovered(t *testing.T, network *testnet.Network, ledger string) {
	t.Helper()
	observer, err := client.Open(string(network.Directory), client.Options{})
	requireNoError(t, err)
	defer observer.Close()
	overview, err := observer.GetOverview(t.Context(), ledger)
	requireNoError(t, err)
	testnet.WaitUntil(t, "every replica of "+ledger+" has caught up", func() bool {
		statuses, err := observer.ListReplicas(t.Context(), ledger)
		return err == nil && !slices.ContainsFunc(statuses, func(status client.ReplicaStatus) bool {
			return status.Err != nil || status.Recovering || status.Height < overview.Height
		})
	})
}

func TestCrashesUnderLoadLoseAndRepeatNothing(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: faultTopology})
	relayer := network.LoadRegistry().GetLedgerByName("b").Relayers[0]
	for _, scenario := range []struct{ name, arguments string }{
		{"the hub's leader", "kill --leader-of b"},
		{"a relayer", "kill " + relayer},
		{"every process", "kill --all"},
		{"an empty disk", "wipe --leader-of b"},
		{"an old disk", "rollback --leader-of b --age 500ms"},
		{"a corrupt disk", "corrupt --leader-of b"},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			background, arguments := startBench(t, network, "4s"), strings.Fields(scenario.arguments)
			network.MustRun(append([]string{"chaos"}, arguments...)...)
			if output := network.MustRun("up"); strings.HasPrefix(output, "Started 0 ") {
				t.Errorf("no process was down: %s", output)
			}
			expectFaultDuringLoad(t, background.expectCleanRun(t), arguments[0])
			expectLedgerRecovered(t, network, "b")
		})
	}
	if report := testnet.RunJSON[audit.Report](network, "audit", "--strict", "--require-settled")[0]; report.Executed != report.ClientSends {
		t.Error(report.FormatText())
	}
}
