//go:build long

package diagnosis_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func startPair(t *testing.T, linkFields string) *testnet.Network {
	t.Helper()
	network := initPair(t, linkFields)
	network.MustRun("up")
	return network
}

// initPair creates the ledgers a and b, with one link.
func initPair(t *testing.T, linkFields string) *testnet.Network {
	t.Helper()
	return testnet.Init(t, testnet.Options{Topology: `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}, {name: b, replicas: 4, finality_delay_ms: 50}]
links: [{between: [a, b], ` + linkFields + `}]`})
}

func requireResult(t *testing.T, result testnet.Result, expectedCode int, expectedText string) {
	t.Helper()
	if result.ExitCode != expectedCode || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
		t.Fatalf("the result is %+v, expected exit code %d and %q", result, expectedCode, expectedText)
	}
}
