package agents_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/registry"
)

// checkRelayerConnections requires that relayers are connected only to the leaders at the ends of
// their links, and to the leader of every ledger that they serve.
func checkRelayerConnections(t *testing.T, network *virtualnet.Network) {
	t.Helper()
	current := network.Registry
	for _, ledger := range current.Records().Ledgers {
		allowed, leader := slices.Clone(ledger.Relayers), network.GetLeader(ledger.ID)
		for _, profile := range current.GetOutbound(ledger.ID) {
			allowed = append(allowed, profile.To.Relayers...)
		}
		for _, process := range current.Records().Processes {
			for _, replica := range current.GetValidators(ledger.ID).Members {
				isAllowed := replica == leader && slices.Contains(allowed, process.Name)
				if process.Role == registry.RoleRelayer && !isAllowed && network.World.IsConnected(process.Name, replica) {
					t.Fatalf("%s is connected to %s; the leader is %s, with relayers %v", process.Name, replica, leader, allowed)
				}
			}
		}
		for _, relayer := range ledger.Relayers {
			if !network.World.IsConnected(relayer, leader) {
				t.Fatalf("%s is not connected to %q, the leader of %s", relayer, leader, ledger.Name)
			}
		}
	}
}

func TestRelayersConnectOnlyToTheLeadersOfTheirLinks(t *testing.T) {
	description, _, err := topology.Generate(topology.GenerateOptions{LedgerCount: 30, HubCount: 2, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	network, err := virtualnet.New(description, virtualnet.Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	network.World.RunFor(20 * time.Second)
	checkRelayerConnections(t, network)
	for _, ledger := range network.Registry.Records().Ledgers {
		network.World.Crash(network.GetLeader(ledger.ID))
	}
	network.World.RunFor(30 * time.Second)
	checkRelayerConnections(t, network)
}
