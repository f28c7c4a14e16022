package typescript_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/registry"
)

func TestClientAcrossRestores(t *testing.T) { runOnTwoLedgers(t, "restore.js") }

func TestStatusAcrossRestores(t *testing.T) { runOnTwoLedgers(t, "status.js") }

func TestProofOfAResolvedMessageIsUnknown(t *testing.T) { runOnTwoLedgers(t, "resolved-proof.js") }

func TestClientWithAClockThatIsAhead(t *testing.T) { runWithRules(t, "clock.js", 3) }

func TestClientAcrossTheActivationOfScopes(t *testing.T) { runWithRules(t, "scope.js", 3) }

func TestClientAcrossTheActivationOfFences(t *testing.T) { runWithRules(t, "fences.js", 3) }

func TestClientResendsARefusedResubmission(t *testing.T) { runOnTwoLedgers(t, "resend.js") }

func TestTransientRefusalLeavesAKeyUnused(t *testing.T) { runOnTwoLedgers(t, "unused-keys.js") }

func TestClientAcrossOperatorCommands(t *testing.T) { runOnTwoLedgers(t, "operations.js") }

func TestWorkerAndSubscriptionDoNotHang(t *testing.T) { runOnTwoLedgers(t, "leases.js") }

func runOnTwoLedgers(t *testing.T, scriptName string) {
	t.Helper()
	runWithRules(t, scriptName, registry.RulesVersion)
}

func runWithRules(t *testing.T, scriptName string, rulesVersion uint32) {
	t.Helper()
	skipUnless(t, *useNode, "test")
	t.Parallel()
	network := testnet.StartWithRules(t, testnet.Options{Topology: `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}, {name: b, replicas: 4, finality_delay_ms: 50}]
links: [{between: [a, b], protocol: light_client}]
`}, rulesVersion)
	t.Logf("%s", runScript(t, scriptName, nil, string(network.Directory), network.Executable))
}
