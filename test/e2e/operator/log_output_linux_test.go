//go:build long

package operator_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestLedgerServesWhileItsLogOutputIsBlockedOrClosed(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("down", "a")
	for index, name := range []string{"a-r1", "a-r2", "a-r3", "a-r4"} {
		reader, writer, err := os.Pipe()
		network.RequireNoError(err)
		capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
		network.RequireNoError(err)
		_, err = writer.Write(make([]byte, capacity))
		network.RequireNoError(err)
		if t.Cleanup(func() { reader.Close() }); index%2 == 0 {
			reader.Close()
		}
		command := network.NewCommand(t.Context(), "run", name, "--log-stdout")
		command.Stdout = writer
		network.RequireNoError(command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // The context has killed it.
		writer.Close()
	}
	network.WaitForLeader("a")
	sendMessage(network)
}
