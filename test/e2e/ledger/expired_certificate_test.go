//go:build long

package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestOneExpiredCertificateAffectsOnlyItsProcess(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 100}, {name: b, replicas: 4, finality_delay_ms: 100}]
links: [{between: [a, b], protocol: light_client}]`})
	network.MustRun("down", "a-r1", "b-r2")
	network.MustRun("certificate", "renew", "a-r1", "--validity", "1s")
	testnet.WaitUntil(t, "the certificate has expired", func() bool {
		_, err := network.Directory.LoadProcessCredentials("a-r1")
		return err != nil
	})

	if result := network.Run("up"); result.ExitCode != 1 || !strings.Contains(result.Stderr, "expired") {
		t.Errorf("up gave %+v, expected a failure that names the expired certificate", result)
	}
	var stopped []string
	for _, process := range testnet.RunJSON[deploy.Process](network, "ps") {
		if !process.Running {
			stopped = append(stopped, process.Name)
		}
	}
	if !slices.Equal(stopped, []string{"a-r1"}) {
		t.Errorf("%q are stopped, expected only a-r1", stopped)
	}
	network.MustRun("up", "b-r2")
}
