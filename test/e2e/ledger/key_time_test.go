//go:build long

// Package clocks_test checks on real processes how clients date their keys and transactions.
package ledger_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

const topology = `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 3000}, {name: b, replicas: 4, finality_delay_ms: 20}]
links: [{between: [a, b], protocol: light_client}]
`

func runCommands(network *testnet.Network, commands ...string) {
	for _, command := range commands {
		network.MustRun(strings.Fields(command)...)
	}
}

func TestOneSlowClockDoesNotLowerTheKeyTime(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: topology})
	runCommands(network, "send --from a --to b --payload x")
	// The slow clock must be among the new leader's first samples.
	for _, replica := range []string{"a-r1", "a-r2"} {
		runCommands(network, "down a", "chaos clock "+replica+" --offset -2h")
		var group sync.WaitGroup
		group.Go(func() { network.Run("up", "a") })
		sdk, err := client.Open(string(network.Directory), client.Options{RequestTimeout: time.Minute})
		network.RequireNoError(err)
		if _, err := sdk.Send(t.Context(), "a", client.Message{Destination: "b"}); err != nil {
			t.Errorf("with a slow clock on %s, Send returned %v", replica, err)
		}
		sdk.Close()
		group.Wait()
		runCommands(network, "chaos heal")
	}
}
