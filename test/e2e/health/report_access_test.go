//go:build long

package health_test

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/registry"
)

// peerGreeting is a valid hello of the transport, followed by a ping frame.
var peerGreeting = slices.Concat([]byte("HOPG\x01"), make([]byte, 17), []byte{0, 0, 0, 2, 0x7e, probe.Version})

func (n faultNetwork) dialTransport(clientName string, process *registry.Process) net.Conn {
	n.t.Helper()
	secrets, err := n.Directory.LoadClient(clientName)
	if err != nil {
		n.t.Fatal(err)
	}
	stream, err := tls.Dial("tcp", process.Address, secrets.Credentials.ClientConfig(process.Name))
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { stream.Close() })
	_ = stream.SetDeadline(time.Now().Add(time.Minute)) // It fails only after Close.
	return stream
}

func readReport(stream net.Conn) error { return json.NewDecoder(stream).Decode(new(probe.Report)) }

func TestTransportPortGivesAClientAtMostAReport(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: committee")
	n.MustRun("client", "add", "revoked")
	n.MustRun("client", "revoke", "revoked")
	n.MustRun("client", "add", "monitor", "--role", "monitor")
	var readers sync.WaitGroup
	defer readers.Wait()
	for _, process := range n.LoadRegistry().Records().Processes {
		testnet.WaitUntil(t, process.Name+" has the revisions", func() bool {
			stream := n.dialTransport("monitor", &process)
			defer stream.Close()
			return readReport(stream) == nil
		})
		for _, name := range []string{"admin", "monitor", "revoked"} {
			stream := n.dialTransport(name, &process)
			readers.Go(func() {
				_, _ = stream.Write(peerGreeting) // The process may have closed the connection.
				received, err := io.ReadAll(stream)
				isExpected := json.Unmarshal(received, new(probe.Report)) == nil
				if name == "revoked" {
					isExpected = len(received) == 0
				}
				if !isExpected || errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("%s sent %s %.200q and ended with %v", process.Name, name, received, err)
				}
			})
		}
	}
}

func TestOneClientCannotHoldAllReportConnections(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: light_client")
	n.MustRun("client", "add", "monitor", "--role", "monitor")
	process := n.LoadRegistry().GetProcess(n.WaitForLeader("A"))
	testnet.WaitUntil(t, "the replica serves some of the monitor's connections and closes the rest", func() bool {
		streams := make([]net.Conn, 100)
		for index := range streams {
			streams[index] = n.dialTransport("monitor", process)
		}
		return readReport(streams[0]) == nil && errors.Is(readReport(streams[len(streams)-1]), io.EOF)
	})
	if err := readReport(n.dialTransport("admin", process)); err != nil {
		t.Errorf("another client got no report: %v", err)
	}
	n.sendMessage("--wait")
}
