//go:build long

package diagnosis_test

import (
	"os"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestRequireSettledCoversMessagesWithoutAHistory(t *testing.T) {
	t.Parallel()
	network := startPair(t, "protocol: light_client")
	network.MustRun("bench", "--rate", "50", "--duration", "1s")
	network.MustRun("down", "relayer-1", "relayer-2")
	network.MustRun("send", "--from", "a", "--to", "b", "--payload", "x")
	requireResult(t, network.Run("audit"), 0, "1 pending")
	requireResult(t, network.Run("audit", "--require-settled"), 1, "no_outcome")
}

func TestBenchIsCleanWhenAFasterPathIsAdded(t *testing.T) {
	t.Parallel()
	network := startPair(t, "protocol: optimistic, challenge_window_ms: 2000")
	bundle := testnet.New(t, "")
	network.MustRun("bundle", "--client", "admin", "--output", string(bundle.Directory))
	var output strings.Builder
	bench := bundle.NewCommand(t.Context(), "bench", "--rate", "50", "--duration", "5m")
	bench.Stdout = &output
	network.RequireNoError(bench.Start())
	observer, err := client.Open(string(network.Directory), client.Options{})
	network.RequireNoError(err)
	defer observer.Close()
	waitForEvents := func(ledger string) {
		testnet.WaitUntil(t, ledger+" has 100 blocks with events", func() bool {
			bounds, err := observer.GetLogBounds(t.Context(), ledger, client.LogEvents)
			return err == nil && bounds.Next > 100
		})
	}
	waitForEvents("a")
	network.MustRun("ledger", "add", "c", "--replicas", "4", "--finality-delay", "50ms",
		"--link", "a:light_client", "--link", "b:light_client")
	waitForEvents("c")
	network.RequireNoError(bench.Process.Signal(os.Interrupt))
	_ = bench.Wait() // An interrupted run exits with status 1.
	if !strings.Contains(output.String(), "Audit: clean") {
		t.Errorf("bench printed no clean audit:\n%s", &output)
	}
}
