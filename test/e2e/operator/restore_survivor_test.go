//go:build long

package operator_test

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/ledger/raftlog"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/storage"
	"github.com/fallowmere/hopgate/internal/storage/datadir"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

// appendUnprovenBlock leaves the disk of a stopped replica of b as after its acknowledgement of a block with transaction.
func appendUnprovenBlock(network *testnet.Network, name string, transaction []byte) {
	current := network.LoadRegistry()
	identity := storage.Identity{Network: current.Network(), Ledger: current.GetLedgerByName("b").ID, Replica: name}
	disk, err := datadir.Open(network.Directory.GetDataDirectory(name), datadir.Options{Identity: identity})
	network.RequireNoError(err)
	log := disk.Log()
	block := statemachine.Block{Time: ir.Time(time.Now().UnixMilli()), Transactions: [][]byte{transaction}}
	entry := storage.Entry{
		Index: log.GetLastIndex() + 1, Term: log.GetTerm(log.GetLastIndex()), Data: raftlog.EncodeEntry([]statemachine.Block{block}, nil),
	}
	network.RequireNoError(log.Append(log.GetHardState(), []storage.Entry{entry}, true))
	network.RequireNoError(disk.Close())
}

func TestRestoreSavesAndNamesTheBlockThatItDrops(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	path := takeBackup(t, network, "b")
	sendMessage(network)
	takeBackup(t, network, "b")
	waitUntilAllServe(t, network)
	network.MustRun("down", "b")
	transaction := []byte("unproven")
	appendUnprovenBlock(network, "b-r4", transaction)
	wipeReplicas(network, listReplicas("b")[:3]...)

	network.MustRun("ledger", "restore", "b", "--from", path)
	files, _ := filepath.Glob(filepath.Join(network.Directory.GetDataDirectory("b-r4"), "*.dropped"))
	if len(files) != 1 {
		t.Fatalf("the dropped blocks are in %q, expected one file", files)
	}
	if saved, err := os.ReadFile(files[0]); !strings.Contains(string(saved), base64.StdEncoding.EncodeToString(transaction)) {
		t.Errorf("the file has %s with the error %v, expected the transaction", saved, err)
	}
	testnet.WaitUntil(t, "ledger losses names the file", func() bool { return strings.Contains(network.Run("ledger", "losses", "b").Stderr, files[0]) })
	if output := network.MustRun("ledger", "restore", "b", "--from", path); !strings.Contains(output, files[0]) {
		t.Errorf("the restore prints %q, expected %s", output, files[0])
	}
}

func TestRestoreContinuesFromASurvivorThatReturnsAfterCopiesHaveRun(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	sendMessage(network)
	path := takeBackup(t, network, "b")
	putBack := copyDisks(t, network)
	sendMessage(network)
	testnet.WaitUntil(t, "b-r4 has the second message", func() bool { return isCaughtUp(network, "b-r4") })
	network.MustRun("down", "b")
	survivor := network.Directory.GetDataDirectory("b-r4")
	network.RequireNoError(os.Rename(survivor, survivor+".away"))
	putBack(listReplicas("b")...)
	network.Run("up", "b", "--timeout", "1s") // It does not become ready.
	testnet.WaitUntil(t, "the copies have elected a leader", func() bool { return strings.Contains(network.Run("ps").Stdout, "awaits restore") })
	network.MustRun("down", "b")
	network.RequireNoError(os.RemoveAll(survivor))
	network.RequireNoError(os.Rename(survivor+".away", survivor))
	network.MustRun("ledger", "restore", "b", "--from", path)
	requireInboxSize(t, network, 2)
}

func TestRestoreAndLossesNameADiskThatWasSetAside(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	sendMessage(network)
	path := takeBackup(t, network, "b")
	sendMessage(network)
	testnet.WaitUntil(t, "b-r4 has the second message", func() bool { return isCaughtUp(network, "b-r4") })
	network.MustRun("down", "b")
	wipeReplicas(network, "b-r1", "b-r2", "b-r3")
	output := network.MustRun("ledger", "restore", "b", "--from", path, "--discard-disks")
	setAside, _ := filepath.Glob(filepath.Join(network.Directory.GetDataDirectory("b-r4"), "*.abandoned"))
	if len(setAside) != 1 {
		t.Fatalf("b-r4 has set %q aside, expected one generation", setAside)
	}
	for _, output := range []string{output, network.Run("ledger", "losses", "b").Stderr} {
		if !strings.Contains(output, setAside[0]) || strings.Count(output, ".abandoned") != 1 {
			t.Errorf("the output is %q, expected it to name only %s", output, setAside[0])
		}
	}
}

// isCaughtUp reports whether the replica of b called name has applied as many blocks as any other.
func isCaughtUp(network *testnet.Network, name string) bool {
	var height, maxHeight uint64
	for _, process := range testnet.RunJSON[deploy.Process](network, "ps") {
		if process.Replica != nil && strings.HasPrefix(process.Name, "b-r") {
			if maxHeight = max(maxHeight, process.Height); process.Name == name {
				height = process.Height
			}
		}
	}
	return height == maxHeight
}
