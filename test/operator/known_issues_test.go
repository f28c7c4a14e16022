package operator_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestKnownIssueBackupOfAStoppedNetworkUsesTheOldAuthority(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("down")
	backup := copyNetwork(t, network)
	network.MustRun("certificate", "rotate-authority")
	knownissue.Expect(t, backup.Run("certificate", "renew").ExitCode == 0, "a replaced authority issues certificates")
}

func TestKnownIssueAgentMissesTheMoveOfEveryReplica(t *testing.T) {
	t.Parallel()
	network := testnet.Init(t, testnet.Options{Topology: pairTopology})
	agentHost := copyNetwork(t, network)
	network.MustRun("up", "a", "b")
	for _, name := range slices.Concat(listReplicas("a"), listReplicas("b")) {
		waitUntilAllServe(t, network)
		network.MustRun("replica", "replace", name)
	}
	agentHost.MustRun("up", "relayer-1", "relayer-2")
	id := strings.TrimSpace(network.MustRun("send", "--from", "a", "--to", "b", "--payload", "x"))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	isStuck := network.NewCommand(ctx, "status", id, "--wait").Run() != nil
	agentHost.MustRun("down")
	agentHost.RequireNoError(agentHost.Directory.SaveRevisions(network.LoadRegistry()))
	agentHost.MustRun("up", "relayer-1", "relayer-2")
	network.MustRun("status", id, "--wait")
	knownissue.Expect(t, isStuck, "agents that know no current address need a copy of the revisions")
}

func TestKnownIssueRollingRestartCountsAnAgentWithoutItsKey(t *testing.T) {
	t.Parallel()
	description := strings.Replace(pairTopology, "light_client", "committee", 1)
	network, host := testnet.Init(t, testnet.Options{Topology: description}), testnet.New(t, "")
	network.MustRun("bundle", "--host", "local", "--output", string(host.Directory))
	host.MustRun("up")
	network.MustRun("profile", "revoke", "attestor-1")
	waitForFinding(t, network, "lacks its signing key")
	result := host.Run("restart", "--rolling", network.LoadRegistry().GetKeySet("attestor-1").Members[0])
	knownissue.Expect(t, result.ExitCode == 0, "a rolling restart counts agents without their signing keys as ready")
}
