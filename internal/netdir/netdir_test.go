package netdir_test

import (
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func createNetwork(t *testing.T) (netdir.Directory, *topology.Network) {
	t.Helper()
	directory := netdir.Directory(t.TempDir())
	network, err := deploy.Init(directory, &topology.Topology{Ledgers: []topology.Ledger{{Name: "a", Replicas: 4}}}, topology.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return directory, network
}

func TestOnlyOneRevisionOfANumberIsSaved(t *testing.T) {
	directory, network := createNetwork(t)
	var group sync.WaitGroup
	var savedCount atomic.Int32
	for _, description := range strings.Fields("a b c d e f") {
		signed, err := network.Registry.SignRevision(description, registry.Records{}, directory.GetOperatorKeyring())
		if err != nil {
			t.Fatal(err)
		}
		group.Go(func() {
			if err := directory.SaveRevision(signed); err == nil {
				savedCount.Add(1)
			} else if ir.GetCode(err) != ir.CodeInvalidRevision {
				t.Error(err)
			}
		})
	}
	group.Wait()
	current, err := directory.LoadRegistry()
	if err != nil || current.Revision() != 1 || savedCount.Load() != 1 {
		t.Fatalf("%d revisions were saved (error %v), expected 1", savedCount.Load(), err)
	}
	if err := directory.SaveRevisions(current); err != nil {
		t.Errorf("saving the same revision again: %v", err)
	}
}

func TestLoadClient(t *testing.T) {
	directory, network := createNetwork(t)
	client, err := directory.LoadClient("")
	if err != nil || client.Key.Public() != network.Registry.GetClient(netdir.DefaultClient).Key || client.Credentials.Identity().Name != "admin" {
		t.Errorf("the default client is %+v (error %v)", client, err)
	}
	for name, expected := range map[string]ir.Code{"nobody": ir.CodeUnauthorized, "../operator": ir.CodeInvalidArgument} {
		if _, err := directory.LoadClient(name); ir.GetCode(err) != expected {
			t.Errorf("client %q gives %v, expected %s", name, err, expected)
		}
	}
	if _, err := netdir.Directory(t.TempDir()).LoadClient(""); err == nil || !strings.Contains(err.Error(), "has no network") {
		t.Errorf("an empty directory gives %v", err)
	}
}

func TestALockFileWithoutAHolderIsNotRunning(t *testing.T) {
	directory := netdir.Directory(t.TempDir())
	lock, err := directory.LockProcess("a-r1")
	if err != nil {
		t.Fatal(err)
	}
	if err := lock.MarkListening(false); err != nil {
		t.Fatal(err)
	}
	lock.Close()
	// The file names the test's own process, which is alive, as a reused process ID would be.
	if contents, _ := os.ReadFile(directory.GetLockPath("a-r1")); len(contents) == 0 {
		t.Fatal("the lock file is empty")
	}
	if state, err := directory.GetProcessState("a-r1"); err != nil || state != (netdir.ProcessState{}) {
		t.Errorf("state is %+v (error %v), expected not running", state, err)
	}
}

func TestGetListenAddress(t *testing.T) {
	for address, expected := range map[string]string{"127.0.0.1:7000": "127.0.0.1:7000", "[::1]:7": "[::1]:7", "host-3:7001": ":7001"} {
		if actual := netdir.GetListenAddress(address); actual != expected {
			t.Errorf("%s gives %s, expected %s", address, actual, expected)
		}
	}
}
