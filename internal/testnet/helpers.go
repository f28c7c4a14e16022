package testnet

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// PairTopology has the ledgers alpha and beta, with one light-client link.
const PairTopology = `
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: 100}
  - {name: beta, replicas: 4, finality_delay_ms: 100}
links:
  - {between: [alpha, beta], protocol: light_client}
`

// RequireSubstrings fails the test unless output contains each expected text.
func RequireSubstrings(t *testing.T, output string, expected ...string) {
	t.Helper()
	for _, text := range expected {
		if !strings.Contains(output, text) {
			t.Fatalf("the output lacks %q:\n%s", text, output)
		}
	}
}

// QueryApplication returns the output of a query of an application.
func QueryApplication[T any](network *Network, ledger, application, input string) T {
	return RunJSON[struct{ Output T }](network, "query", "--ledger", ledger, "--app", application, "--input", input)[0].Output
}

// ReadFile returns the contents of the file at the joined pathElements.
func ReadFile(t *testing.T, pathElements ...string) string {
	t.Helper()
	contents, err := os.ReadFile(filepath.Join(pathElements...))
	if err != nil {
		t.Fatal(err)
	}
	return string(contents)
}
