//go:build long

package clients_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestWriteIntoAClosedPipeReportsWhatWasSaved(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}, {name: b, replicas: 4, finality_delay_ms: 50}]
links: [{between: [a, b], protocol: light_client}]
`})
	reader, writer, err := os.Pipe()
	network.RequireNoError(err)
	defer writer.Close()
	network.RequireNoError(reader.Close())
	for _, test := range []struct{ arguments, expectedText string }{
		{"send --from a --to b --payload x", "saved a/b/inbox/1"},
		{"send --batch -", "fate unknown for every line up to line 1"},
		{`call --ledger a --app lending --input {"method":"mint","account":"x","amount":1}`, "the call is final"},
	} {
		var stderr strings.Builder
		arguments := append(strings.Fields(test.arguments), "--dir", string(network.Directory))
		command := exec.CommandContext(t.Context(), network.Executable, arguments...)
		command.Stdin = strings.NewReader(`{"source":"a","destination":"b","payload":"x"}`)
		command.Stdout, command.Stderr = writer, &stderr
		err := command.Run()
		if command.ProcessState.ExitCode() != 1 || !strings.Contains(stderr.String(), test.expectedText) {
			t.Errorf("%s: %v with %q, expected exit code 1 and %q", test.arguments, err, &stderr, test.expectedText)
		}
	}
}
