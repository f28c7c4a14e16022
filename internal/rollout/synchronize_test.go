package rollout

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// writeBundle runs `bundle --host` for the host of the process called name.
func (n *fakeNetwork) writeBundle(name string) netdir.Directory {
	n.t.Helper()
	lock, err := Synchronize(n.t.Context(), Config{Directory: n.directory, Ledgers: n, Logf: n.t.Logf})
	requireNoError(n.t, err)
	defer lock.Close()
	bundler, err := deploy.NewBundler(n.directory)
	requireNoError(n.t, err)
	output := netdir.Directory(filepath.Join(n.t.TempDir(), "bundle"))
	options := deploy.BundleOptions{InstallDirectory: "/hopgate", InstallExecutable: "/bin/hopgate"}
	outputs := map[string]netdir.Directory{n.registries["a"].GetProcess(name).Host: output}
	requireNoError(n.t, bundler.WriteHosts(outputs, options))
	return output
}

func TestLedgerThatHasAnsweredLosesItsFirstStartPermit(t *testing.T) {
	n := newFakeNetwork(t, 4)
	requirePermits := func(expected map[string]bool) {
		t.Helper()
		n.writeBundle("a-r1")
		for _, name := range []string{"a", "b"} {
			if hasPermit := n.directory.HasFirstStartPermit(name); hasPermit != expected[name] {
				t.Errorf("HasFirstStartPermit(%q) is %t, expected %t", name, hasPermit, expected[name])
			}
		}
	}
	n.isDown = map[string]bool{"a": true, "b": true}
	requirePermits(map[string]bool{"a": true, "b": true})
	n.isDown["a"] = false
	requirePermits(map[string]bool{"b": true})
	n.isDown["a"] = true
	requirePermits(map[string]bool{"b": true})
}

func TestBundleOfAnOldDirectoryHasValidCertificates(t *testing.T) {
	n := newFakeNetwork(t, 4)
	n.writeBundle("b-r3")
	record := *n.registries["a"].GetProcess("b-r3")
	record.Generation++
	n.reviseElsewhere(registry.Records{Processes: []registry.Process{record}})
	credentials, err := n.writeBundle("b-r3").LoadProcessCredentials("b-r3")
	requireNoError(t, err)
	if generation := credentials.Identity().Generation; generation != record.Generation {
		t.Errorf("the bundle's certificate has generation %d, expected %d", generation, record.Generation)
	}
}

func TestRenewalNeverLowersAGeneration(t *testing.T) {
	for name, interrupt := range map[string]func(*fakeNetwork){
		"lost revisions": func(n *fakeNetwork) {
			requireNoError(n.t, n.revokeCertificates("b-r2"))
			requireNoError(n.t, os.RemoveAll(n.directory.GetRevisionsDirectory()))
		},
		"pending proposal": func(n *fakeNetwork) {
			n.isReadOnly["a"] = true
			requireCode(n.t, n.revokeCertificates("b-r2"), ir.CodeUnavailable)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newFakeNetwork(t, 0)
			interrupt(n)
			_, err := deploy.RenewCertificates(n.directory, nil, keys.DefaultValidity)
			requireNoError(t, err)
			if generation := n.loadIdentity("b-r2").Generation; generation != 1 {
				t.Errorf("the renewed certificate has generation %d, expected 1", generation)
			}
		})
	}
}

func TestReplacedAuthorityIssuesNothing(t *testing.T) {
	n := newFakeNetwork(t, 0)
	other, err := keys.NewAuthority()
	requireNoError(t, err)
	requireNoError(t, other.Save(n.directory.GetOperatorDirectory()))
	_, err = deploy.RenewCertificates(n.directory, nil, keys.DefaultValidity)
	requireCode(t, err, ir.CodeUnauthorized)
	requireCode(t, n.revokeCertificates("b-r2"), ir.CodeUnauthorized)
	if generation := n.loadIdentity("b-r2").Generation; generation != 0 {
		t.Errorf("the certificate has generation %d, expected 0", generation)
	}
	n.requireAgreement(0)
}

func TestLostRevisionsAreFetchedAfterAHandover(t *testing.T) {
	n := newFakeNetwork(t, 0)
	_, err := n.runChange(func(o *Operator) error { return o.RotateOperators(t.Context()) })
	requireNoError(t, err)
	requireNoError(t, os.RemoveAll(n.directory.GetRevisionsDirectory()))
	requireNoError(t, n.addClient("shop"))
	n.requireAgreement(3)
}

func TestLinkWaitsForTheProcessesOfAnEarlierChange(t *testing.T) {
	committee := func(ledgers ...string) []topology.Link {
		return []topology.Link{{Between: ledgers, Protocol: "committee"}}
	}
	for isListening, expectedCount := range map[bool]int{false: 2, true: 1} {
		n := newFakeNetwork(t, 4)
		n.areAddedProcessesListening = isListening
		status, err := n.runChange(func(o *Operator) error {
			ledgers := []topology.Ledger{{Name: "c", Replicas: 4}}
			requireNoError(t, o.Extend(t.Context(), ledgers, committee("a", "c"), Activation{}))
			return o.Extend(t.Context(), nil, committee("a", "b"), Activation{})
		})
		requireNoError(t, err)
		if len(status.PendingLinks) != expectedCount {
			t.Errorf("listening: %t; the pending links are %v, expected %d",
				isListening, status.PendingLinks, expectedCount)
		}
	}
}
