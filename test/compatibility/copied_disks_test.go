package compatibility

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

// A replica of 635ed7f cannot decode the poll reply of a copy, and still needs an answer of every member.
func TestMinorityOfCopiesRecoversInAMixedGroup(t *testing.T) {
	previous := getReleaseBinary(t, "635ed7f")
	t.Parallel()
	network, current := startEarlierPair(t, previous)
	network.Executable = current
	network.MustRun("restart", "--rolling", "b-r1", "b-r2")
	network.MustRun("chaos", "snapshot", "b-r1")
	network.MustRun("chaos", "snapshot", "b-r2")
	network.MustRun("send", "--from", "b", "--to", "a", "--payload", "first", "--wait")
	network.MustRun("down", "b")
	network.MustRun("chaos", "rollback", "b-r1")
	network.MustRun("chaos", "rollback", "b-r2")
	network.MustRun("up", "b-r1", "b-r2")
	network.Executable = previous
	network.MustRun("up", "b-r3", "b-r4")
	network.MustRun("send", "--from", "b", "--to", "a", "--payload", "second", "--wait")
	network.MustRun("status", "b/a/inbox/2", "--wait")
}

// A replica of 635ed7f starts an incarnation without its permit, which would then release later copies.
func TestRestoreOfEarlierReplicasLeavesNoPermit(t *testing.T) {
	previous := getReleaseBinary(t, "635ed7f")
	t.Parallel()
	for name, command := range map[string][]string{
		"finish-restore": {"ledger", "finish-restore", "b"},
		"upgrade":        {"restart", "--rolling", "b"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, current := startEarlierPair(t, previous)
			network.MustRun("down", "b")
			network.Executable = current
			network.MustRun("ledger", "restore", "b")
			network.Executable = previous
			network.MustRun("up", "b")
			testnet.WaitUntil(t, "b has applied the restore", func() bool { return network.Run("registry", "status").ExitCode == 0 })
			if !network.Directory.HasRestorePermit("b", 1) {
				t.Fatal("the restore has left no permit, expected a valid one")
			}
			network.Executable = current
			network.MustRun(command...)
			testnet.WaitUntil(t, "the permit is spent", func() bool { return network.Directory.IsRestorePermitSpent("b", 1) })
		})
	}
}
