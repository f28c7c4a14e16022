//go:build long

package operator_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestChangesLetNoHostStopAGroup(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.MustRun("link", "add", "a", "b", "--protocol", "committee")
	waitUntilAllServe(t, d.Network)
	d.getHost("b-r1").MustRun("down", "b-r1")
	replace := []string{"replica", "replace", "b-r1", "--host", d.LoadRegistry().GetProcess("b-r2").Host}
	for expectedText, arguments := range map[string][]string{
		"--allow-shared-host": replace,
		"threshold above 5":   {"profile", "rotate", "attestor-1", "--threshold", "6"},
		"hosts.yaml":          {"link", "add", "a", "b", "--protocol", "committee", "--signers", "attestor=4/5"},
	} {
		t.Run(arguments[0], func(t *testing.T) { requireFailure(t, d.Run(arguments...), expectedText) })
	}
	d.MustRun(append(replace, "--allow-shared-host")...)
}

func TestAddedLedgerAvoidsALostHost(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.hosts["host3"].MustRun("down")
	delete(d.hosts, "host3")
	add := []string{"ledger", "add", "c", "--replicas", "4", "--finality-delay", "50ms", "--link", "a:light_client"}
	requireFailure(t, d.Run(add...), "on 3 hosts")
	hostsPath := filepath.Join(d.Directory.GetOperatorDirectory(), "hosts.yaml")
	d.RequireNoError(os.WriteFile(hostsPath, []byte("hosts: [{name: spare, address: 127.0.0.1}]"), 0o600))
	d.MustRun(add...)
	var hosts []string
	for _, member := range d.LoadRegistry().GetKeySet("c-validators").Members {
		hosts = append(hosts, d.LoadRegistry().GetProcess(member).Host)
		d.installBundle(hosts[len(hosts)-1])
	}
	if slices.Sort(hosts); !slices.Equal(hosts, []string{"host0", "host1", "host2", "spare"}) {
		t.Fatalf("the replicas of c are on %v, expected the running hosts and spare", hosts)
	}
	d.startNewLedgers()
	d.WaitForLeader("c")
	d.MustRun("registry", "resume", "--keys-installed")
	d.MustRun("send", "--from", "c", "--to", "a", "--payload", "x", "--wait")
}

func TestReplacementResolvesHostsAndAddresses(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	hosts := []byte("hosts: [{name: spare, address: 127.0.0.2}]")
	d.RequireNoError(os.WriteFile(d.Directory.GetHostsPath(), hosts, 0o600))
	waitUntilAllServe(t, d.Network)
	d.getHost("b-r1").MustRun("down", "b-r1")
	d.sendMessage()
	requireFailure(t, d.Run("replica", "replace", "b-r1", "--address", "127.0.0.2"), "--host spare")
	d.MustRun("replica", "replace", "b-r1", "--host", "spare")
	// Only the registry has the address now.
	d.RequireNoError(os.Remove(d.Directory.GetHostsPath()))
	requireFailure(t, d.Run("replica", "replace", "b-r2", "--address", "127.0.0.2"), "--host spare")
	requireFailure(t, d.Run("replica", "replace", "b-r2", "--host", "alias", "--address", "127.0.0.2"), "--host spare")
	requireFailure(t, d.Run("replica", "replace", "b-r2", "--host", "127.0.0.2"), "--host spare")
}
