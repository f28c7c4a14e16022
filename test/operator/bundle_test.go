package operator_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestOnlyTheFirstBundleStartsALedger(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: pairTopology})
	for index, step := range []struct {
		flag        string
		expectsMark bool
	}{{"--replacement", false}, {"--json", true}, {"--json", false}, {"--initial", true}, {"--json", false}} {
		output := t.TempDir() + "/bundle"
		network.MustRun("bundle", "--host", "local", "--output", output, step.flag)
		if _, err := os.Stat(netdir.Directory(output).GetInitialMarkPath("a-r1")); (err == nil) != step.expectsMark {
			t.Fatalf("bundle %d: the mark's error is %v, and expectsMark is %t", index, err, step.expectsMark)
		}
	}
}

func TestRotationWaitsForTheBundleOfASingleMachine(t *testing.T) {
	t.Parallel()
	d := &deployment{
		Network: testnet.Init(t, testnet.Options{Topology: pairTopology}), hosts: map[string]*testnet.Network{}, t: t,
	}
	d.installBundle("local")
	d.runOnHosts("up")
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

// A host gets its first bundle as a copy, so the second copy has the files of the first.
func TestKnownIssueFirstBundleThatIsInstalledTwiceInADayReusesIDs(t *testing.T) {
	t.Parallel()
	network, bundle := testnet.Init(t, testnet.Options{Topology: pairTopology}), t.TempDir()+"/bundle"
	network.MustRun("bundle", "--host", "local", "--output", bundle)
	var ids []string
	for range 2 {
		host := testnet.New(t, "")
		copyDirectory(t, netdir.Directory(bundle), host.Directory)
		host.MustRun("up")
		ids = append(ids, network.MustRun("send", "--from", "a", "--to", "b", "--payload", "x"))
		host.MustRun("down")
	}
	knownissue.Expect(t, ids[0] == ids[1], "a first bundle that is installed on every host twice in a day starts the ledgers anew")
}

func TestFirstBundleOfAnEarlierDayStartsALedgerOnlyByForce(t *testing.T) {
	t.Parallel()
	network, host := testnet.Init(t, testnet.Options{Topology: pairTopology}), testnet.New(t, "")
	bundle := netdir.Directory(t.TempDir() + "/bundle")
	network.MustRun("bundle", "--host", "local", "--output", string(bundle))
	for name := range netdir.MapReplicasToLedgers(network.LoadRegistry()) {
		content, err := os.ReadFile(bundle.GetInitialMarkPath(name))
		network.RequireNoError(err)
		createdAt, err := time.Parse(time.RFC3339, string(content))
		network.RequireNoError(err)
		network.RequireNoError(bundle.SavePortableInitialMark(name, createdAt.Add(-25*time.Hour)))
	}
	copyDirectory(t, bundle, host.Directory)
	requireFailure(t, host.Run("up"), "--force-recovery")
	requireFailure(t, network.Run("send", "--from", "a", "--to", "b", "--payload", "x", "--request-timeout", "1s"), "")
	host.MustRun("down")
	host.MustRun("up", "--force-recovery")
	sendMessage(network)
}
