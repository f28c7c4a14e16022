package health_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestRemedyRestoresALedgerWithoutAnyDisk(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: formatTopology("protocol: light_client")})
	network.MustRun("send", "--from", "B", "--to", "A", "--payload", "before", "--wait")
	network.MustRun("down", "B")
	replicas := []string{"B-r1", "B-r2", "B-r3", "B-r4"}
	for _, name := range replicas {
		path := network.Directory.GetDataDirectory(name)
		network.RequireNoError(os.Rename(path, path+".backup"))
	}
	network.Run("up", "B", "--timeout", "5s") // The replicas start, and cannot become ready.
	var commands [][]string
	testnet.WaitUntil(t, "health advises a restore", func() bool {
		for line := range strings.Lines(network.Run("--json", "health").Stdout) {
			var finding health.Finding
			network.RequireNoError(json.Unmarshal([]byte(line), &finding))
			if finding.Name == "B" && strings.Contains(finding.Remedy, "backups") {
				commands = finding.Commands
			}
		}
		return commands != nil
	})
	network.MustRun(commands[0]...)
	for _, name := range replicas {
		path := network.Directory.GetDataDirectory(name)
		network.RequireNoError(os.RemoveAll(path))
		network.RequireNoError(os.Rename(path+".backup", path))
	}
	for _, arguments := range commands[1:] {
		network.MustRun(arguments...)
	}
	network.MustRun("send", "--from", "B", "--to", "A", "--payload", "after", "--wait")
	network.MustRun("status", "B/A/inbox/10000000000001", "--wait")
}
