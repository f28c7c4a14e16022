package typescript_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"net"
	"net/http"
	"testing"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/test/faultyledger"
)

var orderSeedCount = flag.Uint64("order-seeds", 48, "the number of seeds of TestClientKeepsOrderUnderSeededFaults")

// startFaultyLedger serves the ledger of seed at the address of every replica in the returned directory.
func startFaultyLedger(t *testing.T, seed uint64) (*faultyledger.Ledger, netdir.Directory) {
	directory, listeners := netdir.Directory(t.TempDir()), map[string]net.Listener{}
	ledger := faultyledger.New(t, seed, func(network *topology.Network) {
		for index := range network.Manifest.Processes {
			if process := &network.Manifest.Processes[index]; process.Role == registry.RoleReplica {
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				if err != nil {
					t.Fatal(err)
				}
				listeners[process.Name], process.APIAddress = listener, listener.Addr().String()
			}
		}
		if err := deploy.Save(directory, network); err != nil {
			t.Fatal(err)
		}
	})
	_, handler := hopgatev1connect.NewLedgerServiceHandler(ledger)
	for name, listener := range listeners {
		credentials, err := directory.LoadProcessCredentials(name)
		if err != nil {
			t.Fatal(err)
		}
		server := &http.Server{Handler: handler, TLSConfig: credentials.ServerConfig()}
		go func() { _ = server.ServeTLS(listener, "", "") }() // It fails when the server is closed.
		t.Cleanup(func() { server.Close() })
	}
	return ledger, directory
}

// The seeds are those of the Go SDK's TestProducerKeepsOrderUnderSeededFaults.
func TestClientKeepsOrderUnderSeededFaults(t *testing.T) {
	skipUnless(t, *useNode, "test")
	t.Parallel()
	var input bytes.Buffer
	var ledgers []*faultyledger.Ledger
	for seed := range *orderSeedCount {
		ledger, directory := startFaultyLedger(t, seed)
		ledgers = append(ledgers, ledger)
		if err := json.NewEncoder(&input).Encode(map[string]any{"directory": directory, "workload": ledger.Workload}); err != nil {
			t.Fatal(err)
		}
	}
	output := json.NewDecoder(bytes.NewReader(runScript(t, "seeded-order.js", &input)))
	for _, ledger := range ledgers {
		var results []faultyledger.Result
		if err := output.Decode(&results); err != nil {
			t.Fatal(err)
		}
		ledger.Check(results)
	}
}
