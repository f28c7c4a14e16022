//go:build long

package operator_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

const pairTopology = `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}, {name: b, replicas: 4, finality_delay_ms: 50}]
links: [{between: [a, b], protocol: light_client}]`

// deployment is a network whose four hosts each run from a bundle.
type deployment struct {
	*testnet.Network
	hosts map[string]*testnet.Network
	t     *testing.T
}

func initFourHosts(t *testing.T) *testnet.Network {
	t.Helper()
	hostsFile := "hosts:\n"
	for index := range 4 {
		hostsFile += fmt.Sprintf("- {name: host%d, address: 127.0.0.1}\n", index)
	}
	flags := []string{"--hosts", testnet.WriteFile(t, "hosts.yaml", hostsFile)}
	return testnet.Init(t, testnet.Options{Topology: pairTopology, InitFlags: flags})
}

func startDeployment(t *testing.T) *deployment {
	t.Helper()
	d := &deployment{Network: initFourHosts(t), hosts: map[string]*testnet.Network{}, t: t}
	for index := range 4 {
		d.installBundle(fmt.Sprint("host", index))
	}
	d.startNewLedgers()
	d.sendMessage()
	return d
}

// startNewLedgers starts every host, and returns when the replicas are ready.
func (d *deployment) startNewLedgers() {
	d.t.Helper()
	d.runOnHosts("up")
	d.MustRun("ledger", "first-start")
	d.runOnHosts("up")
}

// installBundle copies a new bundle over the directory of host.
func (d *deployment) installBundle(host string) {
	d.t.Helper()
	if d.hosts[host] == nil {
		d.hosts[host] = testnet.New(d.t, "")
	}
	bundle := d.t.TempDir() + "/bundle"
	d.MustRun("bundle", "--host", host, "--output", bundle)
	copyDirectory(d.t, netdir.Directory(bundle), d.hosts[host].Directory)
}

func copyDirectory(t *testing.T, source, destination netdir.Directory) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "cp", "-a", string(source)+"/.", string(destination))
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("copy %s: %v\n%s", source, err, output)
	}
}

func (d *deployment) runOnHosts(arguments ...string) {
	d.t.Helper()
	for _, host := range d.hosts {
		host.MustRun(arguments...)
	}
}

// getHost returns the directory of the host of the process called name.
func (d *deployment) getHost(name string) *testnet.Network {
	return d.hosts[d.LoadRegistry().GetProcess(name).Host]
}

func (d *deployment) sendMessage() string { return sendMessage(d.Network) }

// sendMessage returns the ID of a new message from a to b, once it has executed.
func sendMessage(network *testnet.Network) string {
	id := strings.TrimSpace(network.MustRun("send", "--from", "a", "--to", "b", "--payload", "x"))
	network.MustRun("status", id, "--wait")
	return id
}

func requireFailure(t *testing.T, result testnet.Result, expectedText string) {
	t.Helper()
	if result.ExitCode != 1 || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
		t.Fatalf("the result is %+v, expected exit code 1 and %q", result, expectedText)
	}
}

// waitUntilAllServe waits until `ps` in network's directory lists 8 replicas as leaders or followers.
func waitUntilAllServe(t *testing.T, network *testnet.Network) {
	t.Helper()
	testnet.WaitUntil(t, "ps lists every replica as current", func() bool {
		currentCount := 0
		for _, process := range testnet.RunJSON[deploy.Process](network, "ps") {
			if process.Replica != nil && (process.State == "leader" || process.State == "follower") {
				currentCount++
			}
		}
		return currentCount == 8
	})
}
