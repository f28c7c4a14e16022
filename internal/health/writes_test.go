package health_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestOnlyALedgerWithoutAWritingMajoritySavesNothing(t *testing.T) {
	current := testnet.Init(t, testnet.Options{Topology: formatTopology("protocol: light_client")}).LoadRegistry()
	for stalledCount, expected := range []string{"delays or refuses writes", "delays or refuses writes", "saves nothing"} {
		observed := newHealthyObservation(current)
		observed.Ledgers["A"].Replicas[0].ApplyLag = 4 * time.Second
		observed.stallDisks([]string{"A-r3", "A-r4"}[:stalledCount]...)
		if !slices.ContainsFunc(health.Diagnose(*observed.Observation), func(finding health.Finding) bool {
			return finding.Kind == health.KindLedger && strings.HasPrefix(finding.Reason, "ledger A "+expected)
		}) {
			t.Errorf("with %d stalled disks, no finding says that ledger A %s", stalledCount, expected)
		}
	}
}
