//go:build long

package operator_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestRotationWaitsForTheBundleOfASingleMachine(t *testing.T) {
	t.Parallel()
	d := &deployment{
		Network: testnet.Init(t, testnet.Options{Topology: pairTopology}), hosts: map[string]*testnet.Network{}, t: t,
	}
	d.installBundle("local")
	d.startNewLedgers()
	if output := d.MustRun("profile", "rotate", "--ledger", "a"); !strings.Contains(output, "Waiting for activation") {
		t.Fatalf("the rotation printed %q, expected it to wait for the keys", output)
	}
	requireFailure(t, d.Run("registry", "resume"), "--keys-installed")
	d.sendMessage()
	d.installBundle("local")
	d.MustRun("registry", "resume", "--keys-installed")
	d.sendMessage()
}

func TestReturningHostStopsItsReplacedReplica(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	waitUntilAllServe(t, d.Network)
	returning := d.getHost("b-r1")
	returning.MustRun("down")
	d.sendMessage()
	d.MustRun("replica", "replace", "b-r1", "--host", "spare", "--address", "127.0.0.1")
	d.installBundle("spare")
	d.hosts["spare"].MustRun("up")
	requireFailure(t, returning.Run("up"), "b-r1 was replaced on host spare")
	testnet.WaitUntil(t, "the old b-r1 has exited", func() bool { return returning.GetPID("b-r1") == 0 })
	returning.MustRun("up")
}

func TestRemedyForStoppedReplicasWorksOnTheirHosts(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	waitUntilAllServe(t, d.Network)
	d.runOnHosts("down", "b")
	for line := range strings.Lines(d.Run("health", "--json").Stdout) {
		var finding health.Finding
		d.RequireNoError(json.Unmarshal([]byte(line), &finding))
		if finding.Name == "b replicas" {
			for _, arguments := range finding.Commands {
				d.getHost(arguments[1]).MustRun(arguments...)
			}
		}
	}
	waitUntilAllServe(t, d.Network)
}
