package node

import (
	"errors"
	"testing"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/topology"
)

// The members on other hosts can serve an incarnation while no replica records that in the permit's directory.
func TestSpentPermitCountsOnlyIfEveryMemberIsResident(t *testing.T) {
	t.Parallel()
	for state, expected := range map[netdir.HostState]bool{netdir.HostUnbundled: true, netdir.HostBundled: false} {
		directory := netdir.Directory(t.TempDir())
		hosts := []topology.Host{{Name: "h1"}, {Name: "h2"}, {Name: "h3"}, {Name: "h4"}}
		description := &topology.Topology{Ledgers: []topology.Ledger{{Name: "a", Replicas: 4}}}
		_, initErr := deploy.Init(directory, description, topology.Options{Hosts: hosts})
		current, loadErr := directory.LoadRegistry()
		if err := errors.Join(initErr, loadErr, directory.SaveHostState("h4", state), directory.SaveRestorePermit("a", 1, false)); err != nil {
			t.Fatal(err)
		}
		n := &node{Config: Config{Directory: directory}}
		n.newest.Store(current)
		permits := n.newRestorePermits("a")
		wasValid := permits.HasRestore(1)
		if _, err := directory.ConsumeRestorePermit("a", 1); err != nil {
			t.Fatal(err)
		}
		if hasRestore := permits.HasRestore(1); !wasValid || hasRestore != expected {
			t.Errorf("with h4 %s, HasRestore is %t before and %t after the spending, expected true and %t", state, wasValid, hasRestore, expected)
		}
	}
}
