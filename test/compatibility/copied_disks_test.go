package compatibility

import (
	"testing"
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
