//go:build long

package registry_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/apps/governance"
	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/internal/testnet/audited"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestRegistryChanges(t *testing.T) {
	t.Parallel()
	// The manifest lacks one of the binary's applications, as after an upgrade.
	network := testnet.Init(t, testnet.Options{Topology: audited.Topology})
	manifest, err := network.Directory.LoadManifest()
	if err == nil {
		manifest.Applications = slices.DeleteFunc(manifest.Applications, func(record registry.Application) bool { return record.Name == governance.Name })
		err = network.Directory.SaveManifest(manifest)
	}
	if err != nil {
		t.Fatal(err)
	}
	network.MustRun("up")
	n := audited.Follow(t, network)
	load := n.StartLoad("bypass", "alpha")
	n.RunStep(checkRegistryRefusals, "refuse bad and unauthorized changes")
	n.RunStep(checkRegistryExcludedProtocol, "exclude a protocol")
	n.RunStep(checkRegistryUnfreeze, "unfreeze a link")
	n.RunStep(checkRegistryClients, "add, allow and revoke a client")
	n.RunStep(checkRegistryPartialRollout, "roll out with a ledger down")
	n.RunStep(checkRegistryNewLedger, "add a ledger and links")
	n.RunStep(checkRegistryLists, "register an application and list the records")
	n.FinishLoads(load)
	n.RequireCleanAudit()
}

func checkRegistryRefusals(n *audited.Network) {
	bundle := filepath.Join(n.T.TempDir(), "client")
	n.MustRun("bundle", "--client", "admin", "--output", bundle)
	for _, refusal := range []struct {
		exitCode                  int
		commandLine, expectedText string
	}{
		{1, "ledger pause nowhere", "no ledger is called"},
		{1, "ledger add HUB", "duplicate name"},
		{1, "ledger add delta --replicas 3", "expected 4 to 7"},
		{2, "ledger add delta --link alpha", "LEDGER:PROTOCOL"},
		{2, "ledger set hub", "at least one of the flags"},
		{1, "ledger set hub --payload-bytes 99999999", "exceeds"},
		{1, "link add hub alpha --protocol committee", "exists as link 2"},
		{1, "link add alpha beta --protocol pigeon", "unknown protocol"},
		{1, "link remove alpha beta", "no link matches"},
		{2, "profile rotate", "name the key sets"},
		{1, "profile rotate --ledger hub --threshold 2", "not a majority"},
		{1, "profile rotate --ledger hub --grace 1s", "must exceed"},
		{1, "profile revoke attestor-1 --epoch 9", "does not exist"},
		{1, "policy set absent", "this binary has only"},
		{1, "policy set inbox --allowed-senders nobody", "unknown client"},
		{1, "client add ../outside", "must have 1 to"},
		{1, "client add Admin", "choose another name"},
		{1, "registry activate-rules --version 6", "without rules version 6"},
		{1, "replica replace relayer-1", "no replica is called"},
		{1, "link pause alpha hub --dir " + bundle, "operator keys"},
		{1, "registry resume --dir " + bundle, "operator keys"},
	} {
		n.RequireFailure(refusal.exitCode, refusal.expectedText, strings.Fields(refusal.commandLine)...)
	}
	if status := testnet.RunJSON[rollout.Status](n.Network, "registry", "status", "--dir", bundle)[0]; status.Revision != 0 {
		n.T.Fatalf("the revision is %d after refused changes, expected 0", status.Revision)
	}
	n.MustRun("ledger", "set", "hub", "--transit=false")
	if rows := testnet.RunJSON[map[string]any](n.Network, "ledger", "list", "--dir", bundle); rows[1]["no_transit"] != true {
		n.T.Errorf("a client's directory lists %v, expected no_transit", rows[1])
	}
	if transit := n.GetTransit(n.SendMessage("alpha", client.Message{Destination: "beta"})); transit != "bypass" {
		n.T.Errorf("the path is through %s, expected bypass", transit)
	}
	n.MustRun("ledger", "set", "hub", "--transit")
}

func checkRegistryClients(n *audited.Network) {
	send := []string{"send", "--client", "shop", "--from", "hub", "--to", "beta", "--payload", "x", "--wait"}
	n.MustRun("client", "add", "shop")
	n.MustRun(send...)
	n.MustRun("policy", "set", "inbox", "--allowed-senders", "admin")
	n.RequireFailure(1, ir.VerdictPolicyRefused.String(), send...)
	n.MustRun("policy", "set", "inbox", "--allowed-senders=")
	n.MustRun("client", "revoke", "shop")
	n.RequireFailure(1, "revoked", send...)
}

func checkRegistryPartialRollout(n *audited.Network) {
	n.MustRun("down", "hub")
	n.RequireFailure(1, "all must confirm", "policy", "set", governance.Name, "--timeout", "2s")
	status := testnet.RunJSON[rollout.Status](n.Network, "profile", "rotate", "--ledger", "hub", "--timeout", "4s")[0]
	if status.Complete || len(status.Signed) != 2 || !slices.Contains(status.ListLaggingLedgers(), "hub") {
		n.T.Fatalf("status is %+v, expected two revisions that hub lacks", status)
	}
	n.RequireFailure(1, "Not confirmed by hub", "registry", "status", "--timeout", "2s")
	n.MustRun("up", "hub")
	testnet.WaitUntil(n.T, "the relayers have carried the revisions to hub", func() bool { return n.Run("registry", "status").ExitCode == 0 })

	n.MustRun("down", "beta", "relayer-1", "relayer-2")
	n.MustRun("profile", "rotate", "--link", "alpha,hub", "--threshold", "3", "--no-activate", "--timeout", "4s")
	n.MustRun("up", "beta")
	n.RequireFailure(1, "Waiting for activation: attestor-1", "registry", "status")
	n.MustRun("registry", "resume")
	n.MustRun("registry", "status")
	n.MustRun("up")
	if threshold := findProfile(n, "alpha", "hub").GetThreshold(); threshold != 3 {
		n.T.Errorf("the threshold is %d, expected 3", threshold)
	}
	n.RequireVerdict(ir.VerdictExecuted, n.SendMessage("alpha", client.Message{Destination: "beta", Path: []string{"alpha", "hub", "beta"}}))
}

func checkRegistryNewLedger(n *audited.Network) {
	n.MustRun("ledger", "add", "delta", "--replicas", "4", "--finality-delay", "100ms", "--link", "beta:committee")
	n.Follower.FollowLog(n.LoadRegistry().GetLedgerByName("delta"), 0)
	// This link adds proposers and watchers.
	n.MustRun("link", "add", "delta", "hub", "--protocol", "optimistic", "--challenge-window", "1s", "--signers", "watcher=2/2", "--no-activate")
	n.RequireFailure(1, "lacks a link", "route", "--from", "delta", "--to", "hub", "--path", "delta,hub")
	n.MustRun("registry", "resume")
	ids := []ir.MessageID{
		n.SendMessage("alpha", client.Message{Destination: "delta"}),
		n.SendMessage("delta", client.Message{Destination: "alpha", Path: []string{"delta", "hub", "alpha"}}),
	}
	n.RequireVerdict(ir.VerdictExecuted, ids...)
	for _, id := range ids {
		n.VerifyOffline(n.SaveProof(id), ir.VerdictExecuted)
	}
}

func checkRegistryLists(n *audited.Network) {
	n.MustRun("policy", "set", governance.Name, "--max-hops", "2", "--excluded-ledgers", "bypass")
	n.MustRun("registry", "status")
	for commandLine, expectedRow := range map[string]string{
		"policy list":                 "governance all - 2 bypass all all",
		"ledger list":                 "5 delta 4 100ms 2 true - 5 false",
		"link list":                   "10 alpha,beta committee 0s - removed",
		"profile list --role watcher": "watcher-1 watcher 1 2 of 2 1 active",
		"profile list --ledger hub":   "hub-validators validator 1 3 of 4 1 revoked",
		"client list":                 "shop writer true",
		"registry show":               "register application governance",
		"registry show 1":             `"no_transit": true`,
	} {
		if output := n.MustRun(strings.Fields(commandLine)...); !strings.Contains(strings.Join(strings.Fields(output), " "), expectedRow) {
			n.T.Errorf("%s printed\n%s\nexpected %q", commandLine, output, expectedRow)
		}
	}
}
