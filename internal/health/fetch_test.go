package health_test

import (
	"crypto/tls"
	"encoding/json"
	"net"
	"sync"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// serveWithoutReports listens as the process called name, and closes each connection after the handshake and handle.
func serveWithoutReports(t *testing.T, network *testnet.Network, name string, handle func(net.Listener, *tls.Conn)) {
	t.Helper()
	credentials, err := network.Directory.LoadProcessCredentials(name)
	network.RequireNoError(err)
	config := credentials.ServerConfig()
	config.NextProtos = []string{probe.StatusProtocol}
	listener, err := tls.Listen("tcp", network.LoadRegistry().GetProcess(name).Address, config)
	network.RequireNoError(err)
	var server sync.WaitGroup
	t.Cleanup(func() {
		listener.Close()
		server.Wait()
	})
	server.Go(func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			if stream := socket.(*tls.Conn); stream.Handshake() == nil {
				handle(listener, stream)
			}
			socket.Close()
		}
	})
}

func TestConnectionThatEndsWithoutAReportIsARefusalOnlyOfARefusedClient(t *testing.T) {
	for _, test := range []struct {
		name     string
		handle   func(net.Listener, *tls.Conn)
		cause    health.Cause
		commands string
	}{
		{"stopping", func(listener net.Listener, _ *tls.Conn) { listener.Close() }, health.CauseStopped, "[[up relayer-1]]"},
		{"too many probes", func(_ net.Listener, stream *tls.Conn) {
			if stream.ConnectionState().NegotiatedProtocol != "" && json.NewDecoder(stream).Decode(&probe.StatusRequest{}) == nil {
				_ = json.NewEncoder(stream).Encode(probe.Status{}) // A failure changes the cause.
			}
		}, health.CauseOverloaded, "[]"},
		{"revoked", func(net.Listener, *tls.Conn) {}, health.CauseUnauthorized, "[[registry resume]]"},
	} {
		t.Run(test.name, func(t *testing.T) {
			network := testnet.Init(t, testnet.Options{Topology: formatTopology("protocol: light_client")})
			serveWithoutReports(t, network, "relayer-1", test.handle)
			connection, err := client.Open(string(network.Directory), client.Options{})
			network.RequireNoError(err)
			defer connection.Close()
			observer, err := health.NewObserver(network.Directory, connection)
			network.RequireNoError(err)
			o := newHealthyObservation(network.LoadRegistry())
			observed := health.NewProcessObserver(observer, t.Context(), o.Registry)(*o.Registry.GetProcess("relayer-1"))
			o.Processes["relayer-1"], o.Time = observed, observed.EndedAt
			o.checkProblem(t, "relayer-1", test.cause, test.commands)
		})
	}
}
