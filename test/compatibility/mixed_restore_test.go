package compatibility

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

// The backups of the replicas that still run 635ed7f are the newer ones, so one of them leads.
func TestRestoreDuringARollingUpgradeEndsWithTheUpgrade(t *testing.T) {
	previous := getReleaseBinary(t, "635ed7f")
	t.Parallel()
	network, current := startEarlierPair(t, previous)
	send := func(payload string) {
		network.MustRun("send", "--from", "b", "--to", "a", "--payload", payload, "--wait")
	}
	for _, name := range []string{"b-r1", "b-r2", "b-r3", "b-r4"} {
		send(name)
		network.MustRun("chaos", "snapshot", name)
	}
	send("lost")
	network.MustRun("down", "b")
	for _, name := range []string{"b-r1", "b-r2", "b-r3", "b-r4"} {
		network.MustRun("chaos", "rollback", name)
	}
	network.Executable = current
	network.MustRun("ledger", "restore", "b")
	network.Executable = previous
	network.MustRun("up", "b-r3", "b-r4")
	network.Executable = current
	network.Run("up", "b-r1", "b-r2", "--timeout", "1s") // The replicas start, and cannot become ready.

	network.MustRun("down", "b-r3", "b-r4")
	network.MustRun("up", "b-r3", "b-r4")
	testnet.WaitUntil(t, "the ledger is restored", func() bool {
		return network.Run("ledger", "losses", "b").ExitCode == 0
	})
	send("after")
	network.MustRun("status", "b/a/inbox/10000000000001", "--wait")
}
