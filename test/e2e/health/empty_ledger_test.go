//go:build long

package health_test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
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
	commands := waitForLedgerFinding(t, network, func(f health.Finding) bool {
		return strings.Contains(f.Remedy, "backups") && strings.Contains(f.Reason, "no replica has data")
	}).Commands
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

// waitForLedgerFinding returns the first finding of ledger B for which isExpected is true.
func waitForLedgerFinding(
	t *testing.T, network *testnet.Network, isExpected func(health.Finding) bool,
) (finding health.Finding) {
	t.Helper()
	testnet.WaitUntil(t, "health has the expected finding of B", func() bool {
		for line := range strings.Lines(network.Run("--json", "health").Stdout) {
			finding = health.Finding{}
			network.RequireNoError(json.Unmarshal([]byte(line), &finding))
			if finding.Name == "B" && isExpected(finding) {
				return true
			}
		}
		return false
	})
	return finding
}

func TestRemedyKeepsTheBlocksOfASuspendedReplica(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: formatTopology("protocol: light_client")})
	network.MustRun("send", "--from", "B", "--to", "A", "--payload", "before", "--wait")
	leader := network.WaitForLeader("B")
	followers := slices.DeleteFunc([]string{"B-r1", "B-r2", "B-r3", "B-r4"}, func(n string) bool { return n == leader })
	network.PauseProcesses(leader)
	network.KillProcesses(followers...)
	for _, name := range followers {
		network.RequireNoError(os.RemoveAll(network.Directory.GetDataDirectory(name)))
	}
	network.Run(append([]string{"up", "--timeout", "1s"}, followers...)...) // They start, and cannot become ready.
	finding := waitForLedgerFinding(t, network, func(f health.Finding) bool {
		return f.Cause == health.CauseDiskEmpty && f.Condition == health.Stuck
	})
	network.ResumeProcesses(leader)
	if expected := fmt.Sprintf("[[down %s] [up %[1]s]]", leader); fmt.Sprint(finding.Commands) != expected {
		t.Fatalf("the commands are %v, expected %s", finding.Commands, expected)
	}
	network.MustRun(finding.Commands[0]...)
	network.Run(append(finding.Commands[1], "--timeout", "1s")...)
	finding = waitForLedgerFinding(t, network, func(f health.Finding) bool {
		return strings.Contains(fmt.Sprint(f.Commands), "--force-recovery")
	})
	for _, arguments := range finding.Commands {
		network.MustRun(arguments...)
	}
	network.MustRun("send", "--from", "B", "--to", "A", "--payload", "after", "--wait")
	network.MustRun("status", "B/A/inbox/10000000000001", "--wait")
	losses := strings.Join(strings.Fields(network.MustRun("ledger", "losses", "B")), " ")
	if !strings.Contains(losses, "B/A/inbox 2 ") {
		t.Errorf("the possible losses are %q, expected them to start after sequence 1", losses)
	}
}
