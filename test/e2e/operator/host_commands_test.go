//go:build long

package operator_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// replaceHost runs the two commands of a replacement.
func (d *deployment) replaceHost(old, name string) {
	d.t.Helper()
	d.hosts[name] = testnet.New(d.t, "")
	d.MustRun("host", "replace", old, name, "--address", "127.0.0.1", "--output", string(d.hosts[name].Directory))
	delete(d.hosts, old)
	d.hosts[name].MustRun("up", "--host", name)
	waitUntilAllServe(d.t, d.Network)
}

// startHostsConcurrently runs `up` on every host at once, because each waits some seconds for a quorum.
func (d *deployment) startHostsConcurrently(names ...string) {
	var group sync.WaitGroup
	for name, host := range d.hosts {
		group.Go(func() {
			if result := host.Run(append([]string{"up"}, names...)...); result.ExitCode != 0 {
				d.t.Errorf("`up` on %s gives %+v", name, result)
			}
		})
	}
	group.Wait()
}

func TestDrainedHostStopsAndIsReplacedWithItsAgents(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	before := d.LoadRegistry()
	old := before.GetProcess(before.GetLedgerByName("a").Relayers[0]).Host
	other, oldDirectory := "host0", d.hosts[old]
	if old == other {
		other = "host1"
	}
	for _, host := range []string{before.GetProcess(d.WaitForLeader("a")).Host, old} {
		for name := range d.hosts {
			d.MustRun("host", "resume", name)
		}
		d.MustRun("host", "drain", host)
		if slices.ContainsFunc(d.ListProcesses(), func(p *deploy.Process) bool { return p.Host == host && p.Replica != nil && p.Leader }) {
			t.Errorf("host %s is drained, and has a leader", host)
		}
	}
	requireFailure(t, d.hosts[other].Run("down", "--host", other), "would break the quorum of a-validators")
	requireFailure(t, d.hosts[other].Run("restart", "--rolling"), "`hopgate host resume "+old+"`")
	requireFailure(t, d.Run("host", "replace", old, "spare", "--address", "127.0.0.1"), "still runs on host "+old)
	oldDirectory.MustRun("down", "--host", old)
	requireFailure(t, d.Run("host", "replace", old, other), "would hold 2 of the 4 members of a-validators")
	d.MustRun("host", "replace", old, "spare", "--address", "127.0.0.1", "--dry-run")
	if revision := d.LoadRegistry().Revision(); revision != 0 {
		t.Fatalf("the revision is %d before the replacement, expected 0", revision)
	}

	d.replaceHost(old, "spare")
	d.MustRun("host", "replace", old, "spare", "--output", string(d.hosts["spare"].Directory))
	after := d.LoadRegistry()
	for _, process := range after.Records().Processes {
		wasMoved := before.GetProcess(process.Name).Host == old
		if (process.Host == "spare") != wasMoved || (process.Generation > 0) != wasMoved || after.Revision() != 2 {
			t.Errorf("revision %d has %+v, expected revision 2 to have moved only the processes of %s", after.Revision(), process, old)
		}
	}
	d.sendMessage()
	d.hosts[other].MustRun("restart", "--rolling")
	copyDirectory(t, netdir.Directory(d.Directory.GetRevisionsDirectory()), netdir.Directory(oldDirectory.Directory.GetRevisionsDirectory()))
	requireFailure(t, oldDirectory.Run("up"), "was replaced on host spare")
}

func TestReplacementRecoversLedgersThatWaitForTheLostHost(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.runOnHosts("down")
	lost := d.LoadRegistry().GetProcess("b-r1").Host
	// With copies for b-r2 and b-r3, only b-r1 is sure to have the last block of b.
	for _, name := range []string{"b-r2", "b-r3"} {
		data := d.getHost(name).Directory.GetDataDirectory(name)
		d.RequireNoError(os.Rename(data, data+".original"))
		copyDirectory(t, netdir.Directory(data+".original"), netdir.Directory(data))
	}
	delete(d.hosts, lost)
	d.startHostsConcurrently()
	requireFailure(t, d.Run("host", "replace", lost, "spare", "--address", "127.0.0.1"), "only b-r1 may have the last final blocks of ledger b")

	host, data := d.getHost("b-r2"), d.getHost("b-r2").Directory.GetDataDirectory("b-r2")
	host.MustRun("down", "b-r2")
	d.RequireNoError(os.RemoveAll(data))
	d.RequireNoError(os.Rename(data+".original", data))
	d.startHostsConcurrently()
	d.replaceHost(lost, "spare")
	if id := d.sendMessage(); id != "a/b/inbox/2" {
		t.Errorf("the second message is %s, expected a/b/inbox/2", id)
	}
}

func TestRetiredLedgerKeepsItsProofsAndIsIgnored(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	executed := sendMessage(network)
	network.MustRun("link", "pause", "a", "b")
	pending := strings.TrimSpace(network.MustRun("send", "--from", "a", "--to", "b", "--payload", "x"))
	requireFailure(t, network.Run("ledger", "retire", "b", "--drain-timeout", "0s"), "unsettled messages, and keeps draining")
	requireFailure(t, network.Run("send", "--from", "a", "--to", "b", "--payload", "x"), "ledger b is being retired")
	network.MustRun("ledger", "resume", "b")
	second := strings.TrimSpace(network.MustRun("send", "--from", "a", "--to", "b", "--payload", "x"))
	network.MustRun("ledger", "retire", "b", "--drain-timeout", "0s", "--cancel-pending")
	network.MustRun("ledger", "retire", "b")

	var proofPaths []string
	for _, id := range []string{executed, pending, second} {
		proofPaths = append(proofPaths, testnet.WriteFile(t, "proof.json", network.MustRun("proof", id)))
	}
	network.MustRun("down", "b")
	for index, verdict := range []string{"executed", "cancelled", "cancelled"} {
		if report := network.MustRun("verify", proofPaths[index]); !strings.Contains(report, verdict) {
			t.Errorf("the report is %q, expected the verdict %s", report, verdict)
		}
	}
	for _, arguments := range []string{"up", "client add late", "registry status", "application list", "messages", "policy set inbox --max-hops 3"} {
		network.MustRun(strings.Fields(arguments)...)
	}
	if pid := network.GetPID("b-r1"); pid != 0 {
		t.Errorf("b-r1 runs with PID %d, expected `up` to skip it", pid)
	}
	if report := network.MustRun("health", "--all"); strings.Contains(report, "b-r1") {
		t.Errorf("the report names b-r1:\n%s", report)
	}
}

func TestRunningRetiredLedgerChecksResolutionsAndLearnsRevocations(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("client", "add", "shop")
	network.MustRun("link", "pause", "a", "b")
	var ids []string
	for range 2 {
		ids = append(ids, strings.TrimSpace(network.MustRun("send", "--from", "a", "--to", "b", "--payload", "x")))
	}
	network.MustRun("ledger", "pause", "a") // It takes no acknowledgement.
	network.MustRun("link", "resume", "a", "b")
	for _, id := range ids {
		network.MustRun("status", id, "--wait")
	}
	network.MustRun("down", "b")
	network.MustRun("ledger", "retire", "b", "--force")
	network.MustRun("ledger", "resume", "a")
	network.MustRun("resolve", ids[0], "--as", "executed")

	network.MustRun("up", "b")
	network.MustRun("ledger", "retire", "b")
	network.MustRun("--client", "shop", "inbox", "--ledger", "b")
	requireFailure(t, network.Run("resolve", ids[1], "--as", "failed"), "as executed, so it cannot be resolved as cancelled")
	network.MustRun("resolve", ids[1], "--as", "executed")
	network.MustRun("client", "revoke", "shop")
	testnet.WaitUntil(t, "the refusal of shop by b", func() bool {
		return strings.Contains(network.Run("--client", "shop", "inbox", "--ledger", "b").Stderr, "is revoked")
	})
}

func TestRetiredLedgerServesReadsAfterAHostReplacement(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	id := d.sendMessage()
	d.MustRun("ledger", "retire", "b")
	d.MustRun("certificate", "renew", "b-r2")
	d.runOnHosts("down", "b")
	old := d.LoadRegistry().GetProcess("b-r1").Host
	d.hosts[old].MustRun("down")
	spare := testnet.New(t, "")
	d.MustRun("host", "replace", old, "spare", "--address", "127.0.0.1", "--output", string(spare.Directory))
	d.hosts[old] = spare
	if generation := d.LoadRegistry().GetGeneration("b-r1"); generation == 0 {
		t.Error("b-r1 has generation 0, expected the revocation of the old host's certificate")
	}
	spare.MustRun("up")
	target, err := os.ReadFile(filepath.Join(string(spare.Directory), "systemd", "hopgate.target"))
	d.RequireNoError(err)
	if strings.Contains(string(target), "b-r1") {
		t.Errorf("the target starts the retired b-r1:\n%s", target)
	}
	d.startHostsConcurrently("b")
	if validators := d.LoadRegistry().GetKeySet("b-validators"); validators.Active != 2 || validators.GetEpoch(1).ValidUntil == 0 {
		t.Errorf("the validators of b are %+v, expected an end of the epoch that the old host has a key of", validators)
	}
	if entries := d.MustRun("inbox", "--ledger", "b"); !strings.Contains(entries, id) {
		t.Errorf("the inbox of b is %q, expected %s", entries, id)
	}
}

func TestRetiredLedgerLearnsARevocationFromAnyLedger(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: a, replicas: 4}, {name: b, replicas: 4}, {name: c, replicas: 4}, {name: d, replicas: 4}]
links: [{between: [a, d], protocol: light_client}, {between: [b, c], protocol: light_client}]
clients: [{name: shop}]`})
	network.MustRun("registry", "move-sequencer", "c")
	network.MustRun("ledger", "retire", "d")
	network.MustRun("--client", "shop", "inbox", "--ledger", "d")
	network.MustRun("down", "a", "b")
	network.MustRun("client", "revoke", "shop")
	testnet.WaitUntil(t, "the refusal of shop by d", func() bool {
		return strings.Contains(network.Run("--client", "shop", "inbox", "--ledger", "d").Stderr, "is revoked")
	})
}
