//go:build long

package operator_test

import (
	"os"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestAddedProcessesOfARebuiltMachineRunFromItsBundle(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("link", "add", "a", "b", "--protocol", "committee")
	network.MustRun("down")
	restored := copyNetwork(t, network)
	network.MustRun("up")
	for _, name := range []string{"data", "run", "hosts"} { // The operator's backup lacks these.
		restored.RequireNoError(os.RemoveAll(string(restored.Directory) + "/" + name))
	}
	d := &deployment{Network: restored, hosts: map[string]*testnet.Network{"local": network}, t: t}
	d.installBundle("local")
	if output := d.MustRun("profile", "rotate", "attestor-1"); !strings.Contains(output, "Waiting for activation") {
		t.Fatalf("the rotation printed %q, expected it to wait for the keys", output)
	}
	d.installBundle("local")
	d.MustRun("registry", "resume", "--keys-installed")
	requireFailure(t, d.Run("up"), "runs from the bundle of host local")
}

func TestUpNamesARevokedCertificate(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	waitUntilAllServe(t, d.Network)
	host := d.getHost("b-r1")
	host.MustRun("down")
	d.MustRun("certificate", "revoke", "b-r1", "relayer-1")
	// No other process runs on the host, so its directory lacks the revocation.
	requireFailure(t, host.Run("up", "b-r1", "--timeout", "30s"), "the certificate of b-r1 is revoked")
	requireFailure(t, host.Run("up", "--timeout", "30s"), "is revoked")
	relayerHost := d.getHost("relayer-1")
	testnet.WaitUntil(t, "the host has revision 1", func() bool { return relayerHost.LoadRegistry().Revision() > 0 })
	requireFailure(t, relayerHost.Run("up", "relayer-1"), "the certificate of relayer-1 is revoked")
	for name := range d.hosts {
		d.installBundle(name)
	}
	d.runOnHosts("up")
	waitUntilAllServe(t, d.Network)
}
