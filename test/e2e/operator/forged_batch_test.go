//go:build long

package operator_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/signature"
)

// submitForgedBatch makes b accept the first batch from a, of a block with blockTime that a never had.
func submitForgedBatch(t *testing.T, network *testnet.Network, blockTime ir.Time) {
	t.Helper()
	current, keyring := network.LoadRegistry(), signature.Keyring{}
	sender := current.GetLedgerByName("a").ID
	validators, link := current.GetValidators(sender), current.GetOutbound(sender)[0].ID
	for index, public := range validators.GetEpoch(validators.Active).Keys {
		key, err := network.Directory.GetProcessKeyring(validators.Members[index]).Load(public)
		network.RequireNoError(err)
		keyring.Add(key)
	}
	attempt := ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(link)}
	delivery, err := forge.Forge{Registry: current, Keyring: keyring}.Deliver(link,
		forge.Position{Sequence: 1, Height: 1e6, Time: blockTime},
		ir.NewPacket(current.Network(), []byte("header"), nil, attempt))
	network.RequireNoError(err)
	connection, err := client.Open(string(network.Directory), client.Options{})
	network.RequireNoError(err)
	defer connection.Close()
	_, err = connection.SubmitTransaction(t.Context(), "b", delivery.Encode())
	network.RequireNoError(err)
}

func TestPrintedRemedyForAForgedBatchOutlastsTheNextRestart(t *testing.T) {
	t.Parallel()
	for finding, isLate := range map[string]bool{"contradicts it": false, "whose batch b accepted": true} {
		t.Run(finding, func(t *testing.T) {
			t.Parallel()
			network := testnet.Start(t, testnet.Options{Topology: pairTopology})
			network.MustRun("down", "a")
			outageTime := ir.Time(time.Now().UnixMilli())
			if isLate {
				network.MustRun("up", "a")
			}
			submitForgedBatch(t, network, outageTime)
			network.Run("up", "a", "--timeout", "1s") // It does not become ready.
			waitForFinding(t, network, finding)
			const remedy = "ledger skip-witness b --ledger a"
			waitForFinding(t, network, "only if it has its current disks and right clocks, `hopgate "+remedy+"`")
			if result := network.Run("ledger", "skip-witness", "b"); result.ExitCode == 0 {
				t.Errorf("a skip without --ledger dismissed the evidence: %s", result.Stdout)
			}
			network.MustRun(strings.Fields(remedy)...)
			send := []string{"send", "--from", "a", "--to", "b", "--payload", "text"}
			testnet.WaitUntil(t, "a saves a message", func() bool { return network.Run(send...).ExitCode == 0 })
			network.MustRun("down", "a")
			network.MustRun("up", "a")
			network.MustRun(send...)
		})
	}
}

func TestRepeatedRemedyForClocksDismissesNoEvidence(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("down", "a")
	submitForgedBatch(t, network, ir.Time(time.Now().UnixMilli()))
	for _, name := range []string{"a-r1", "a-r2", "a-r3", "a-r4"} { // A reboot invalidates the file TIME.
		network.RequireNoError(os.RemoveAll(filepath.Join(string(network.Directory), "data", name, "TIME")))
	}
	network.MustRun("chaos", "clock", "--ledger", "a", "--offset", "1h")
	network.Run("up", "a", "--timeout", "1s") // It does not become ready.
	var remedy string
	testnet.WaitUntil(t, "health prints the remedy for the clocks", func() bool {
		_, finding, _ := strings.Cut(network.Run("health", "--json").Stdout, "after a reboot")
		remedy = regexp.MustCompile("ledger skip-witness [^`]+").FindString(finding)
		return remedy != ""
	})
	testnet.WaitUntil(t, "the remedy lets b contradict a", func() bool {
		network.Run(strings.Fields(remedy)...)
		return strings.Contains(network.Run("health", "--json").Stdout, "contradicts it")
	})
	if result := network.Run(strings.Fields(remedy)...); result.ExitCode == 0 {
		t.Fatalf("the repeat of `%s` dismissed the evidence: %s", remedy, result.Stdout)
	}
	waitForFinding(t, network, "contradicts it")
}
