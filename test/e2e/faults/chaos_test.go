package faults_test

import (
	"cmp"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/chaos"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// expectDelayedUntilUndone checks that fault keeps a message from a to b pending, and that it executes after undo.
func expectDelayedUntilUndone(t *testing.T, network *testnet.Network, fault, undo string) {
	t.Helper()
	network.MustRun(strings.Fields("chaos " + fault)...)
	id := testnet.RunJSON[client.Status](network, "send", "--from", "a", "--to", "b", "--payload", fault)[0].ID
	time.Sleep(time.Second)
	if status := testnet.RunJSON[client.Status](network, "status", id)[0]; status.State != client.StatePending {
		t.Errorf("%s is %s during %q", id, status.State, fault)
	}
	network.MustRun(strings.Fields("chaos " + undo)...)
	if status := testnet.RunJSON[client.Status](network, "status", id, "--wait")[0]; status.State != client.StateExecuted {
		t.Errorf("%s is %s after %q", id, status.State, undo)
	}
}

func TestChaosFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: faultTopology})
	relayers := strings.Join(network.LoadRegistry().GetLedgerByName("a").Relayers, " ")

	t.Run("faults take effect and end", func(t *testing.T) {
		expectDelayedUntilUndone(t, network, "halt a b --one-way", "heal")
		expectDelayedUntilUndone(t, network, "partition "+relayers+" --peers b --direction outbound", "heal")
		expectDelayedUntilUndone(t, network, "pause "+relayers, "resume --all")
	})

	t.Run("one wrong clock expires nothing", func(t *testing.T) {
		network.MustRun("chaos", "clock", "--leader-of", "b", "--offset", "2h")
		if status := testnet.RunJSON[client.Status](network, "send", "--from", "a", "--to", "b", "--payload", "x", "--timeout", "10m", "--wait")[0]; status.State != client.StateExecuted {
			t.Errorf("the message is %s: %s", status.State, status.Reason)
		}
		network.MustRun("chaos", "heal")
	})

	t.Run("bad arguments", func(t *testing.T) {
		for arguments, expected := range map[string]struct {
			exitCode int
			message  string
		}{
			"kill":                          {2, "name a process"},
			"kill nobody":                   {1, "nobody"},
			"kill b-r1 --duration -1s":      {2, "--duration"},
			"wipe --ledger b":               {1, "fewer than half"},
			"wipe " + relayers:              {1, "not a replica"},
			"rollback b-r1":                 {1, "no snapshot"},
			"partition b-r1 --direction up": {2, "--direction"},
			"halt a c":                      {1, "no link joins"},
			"storm --rate 60001":            {2, "--rate"},
			"forge --attack unknown":        {2, "altered_payload"},
			"forge --path b,e":              {1, "false-claim"},
			"false-claim --from a":          {1, "no active optimistic link"},
			"random --actions flood":        {2, "--actions"},
		} {
			if result := network.Run(strings.Fields("chaos " + arguments)...); result.ExitCode != expected.exitCode || !strings.Contains(result.Stderr, expected.message) {
				t.Errorf("%s gave %+v, expected %+v", arguments, result, expected)
			}
		}
	})

	t.Run("random schedule", func(t *testing.T) {
		seed, duration := cmp.Or(os.Getenv("HOPGATE_CHAOS_SEED"), "1"), cmp.Or(os.Getenv("HOPGATE_CHAOS_DURATION"), "15s")
		background := startBench(t, network, duration)
		steps := testnet.RunJSON[chaos.StepResult](network, "chaos", "random", "--seed", seed, "--duration", duration,
			"--interval", "800ms", "--max-fault-duration", "1500ms", "--storm-rate", "500")
		if !slices.ContainsFunc(steps, func(step chaos.StepResult) bool { return step.Action == chaos.ActionKill }) {
			t.Errorf("the schedule killed no process: %+v", steps)
		}
		for _, fault := range background.expectCleanRun(t).Faults {
			if strings.HasPrefix(fault.Name, "clock 2h") {
				t.Errorf("the healed fault %s is recorded as lasting", fault.Name)
			}
		}
		testnet.WaitUntil(t, "the network is healthy", func() bool { return network.Run("health").ExitCode == 0 })
	})
}
