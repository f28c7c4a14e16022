package typescript_test

import (
	"bytes"
	"flag"
	"io"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

var (
	useNode       = flag.Bool("node", false, "run the tests that need Node.js and a compiled sdk/typescript")
	runsBenchmark = flag.Bool("benchmark", false, "measure the TypeScript client on a demo network")
)

func skipUnless(t *testing.T, enabled bool, script string) {
	t.Helper()
	if !enabled {
		t.Skipf("run `npm run %s` in sdk/typescript", script)
	}
}

// runScript runs a compiled script of sdk/typescript/test and returns its standard output.
func runScript(t *testing.T, name string, input io.Reader, arguments ...string) []byte {
	t.Helper()
	return runNode(t, filepath.Join("../../../sdk/typescript/dist/test", name), input, arguments...)
}

func runNode(t *testing.T, scriptPath string, input io.Reader, arguments ...string) []byte {
	t.Helper()
	var stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), "node", append([]string{scriptPath}, arguments...)...)
	command.Stdin, command.Stderr = input, &stderr
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%.20000s\n%s", scriptPath, err, output, &stderr)
	}
	return output
}

func runOnNetwork(t *testing.T, name string) {
	t.Helper()
	network := testnet.Start(t, testnet.Options{})
	t.Logf("%s", runScript(t, name, nil, string(network.Directory), network.Executable))
}

func TestClientOnDemoNetwork(t *testing.T) {
	skipUnless(t, *useNode, "test")
	t.Parallel()
	runOnNetwork(t, "network.js")
}

func TestMeasureClient(t *testing.T) {
	skipUnless(t, *runsBenchmark, "benchmark")
	runOnNetwork(t, "benchmark.js")
}

func TestClientFollowsOutcomesAndSendsWithKeys(t *testing.T) {
	skipUnless(t, *useNode, "test")
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 20}, {name: B, replicas: 4, finality_delay_ms: 20}]
links: [{between: [A, B], protocol: light_client}]
clients: [{name: alice}]`})
	runScript(t, "services.js", nil, string(network.Directory), network.Executable)
}
