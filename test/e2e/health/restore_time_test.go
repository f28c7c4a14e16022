//go:build long

package health_test

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestRestoreWithABlockTimeBehindTheClocksServesWrites(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux measures an outage")
	}
	network := testnet.Start(t, testnet.Options{Topology: formatTopology("protocol: light_client")})
	network.MustRun("send", "--from", "B", "--to", "A", "--payload", "before", "--wait")
	for _, name := range []string{"B-r1", "B-r2", "B-r3", "B-r4"} {
		testnet.WaitUntil(t, name+" has saved the ledger's time", func() bool {
			_, err := os.Stat(filepath.Join(network.Directory.GetDataDirectory(name), "TIME"))
			return err == nil
		})
	}
	network.MustRun("down", "B")
	network.MustRun("ledger", "restore", "B")
	network.MustRun("chaos", "clock", "--ledger", "B", "--offset", "10m")
	network.MustRun("up", "B")
	network.MustRun("send", "--from", "B", "--to", "A", "--payload", "after")
	waitForLedgerFinding(t, network, func(f health.Finding) bool { return f.Condition != health.Stuck })
}
