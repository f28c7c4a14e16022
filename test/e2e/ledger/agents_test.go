//go:build long

package ledger_test

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/internal/transport"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
)

// startAgent runs an agent without a role that reaches only peers, and calls start as its event.
func startAgent(t *testing.T, network *testnet.Network, peers []string, start func(*agent.Host)) *transport.Runtime {
	t.Helper()
	current := network.LoadRegistry()
	credentials, err := network.Directory.LoadProcessCredentials(netdir.OperatorTool)
	requireNoError(t, err)
	var host *agent.Host
	runtime, err := transport.Start(transport.Config{
		Name: netdir.OperatorTool, Credentials: credentials, Logger: slog.New(slog.DiscardHandler),
		Resolve: func(name string) (string, bool) {
			return current.GetProcess(name).Address, slices.Contains(peers, name)
		},
	}, func(env actor.Environment) actor.Actor {
		host = agent.NewHost(env, agent.Config{Registry: current})
		return host
	})
	requireNoError(t, err)
	runtime.Post(func() { start(host) })
	return runtime
}

func TestAttestorsRefuseCachedCheckpointAfterRevocation(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: allAgentsTopology})
	current := network.LoadRegistry()
	profile := current.GetOutbound(current.GetLedgerByName("a").ID)[0]
	validators, attestors := profile.Validators, profile.KeySets[committee.RoleAttestor]
	request := agent.SignatureRequest{
		Role: committee.RoleAttestor, KeySet: attestors, Certificate: ir.Quorum{Epoch: 1},
		Checkpoint: ir.Checkpoint{Ledger: profile.From.ID, Height: 1 << 30, Time: ir.MaxTime},
	}
	for index, member := range validators.Members[:validators.Epochs[0].Threshold] {
		keyring := network.Directory.GetProcessKeyring(member)
		signed, err := keyring.Sign(validators.Epochs[0].Keys[index], request.Checkpoint.Hash(current.Network()))
		requireNoError(t, err)
		request.Certificate.Add(index, signed)
	}
	isSigned := func() bool {
		results := make(chan *ir.Error, 1)
		defer startAgent(t, network, attestors.Members, func(host *agent.Host) {
			host.CollectSignatures(request, func(_ ir.Quorum, err *ir.Error) { results <- err })
		}).Close()
		return <-results == nil
	}
	testnet.WaitUntil(t, "the attestors verify the forged checkpoint", isSigned)
	request.Certificate = ir.Quorum{}
	testnet.WaitUntil(t, "the attestors sign it from their caches", isSigned)

	network.MustRun("profile", "revoke", validators.Name, attestors.Name)
	requireExecution(t, network, "a", "b")
	if isSigned() {
		t.Error("the attestors sign a checkpoint that only revoked keys have certified")
	}
}

func TestDeposedLeaderGivesAgentNoStaleAnswer(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: testnet.PairTopology})
	current := network.LoadRegistry()
	profile := current.GetOutbound(current.GetLedgerByName("alpha").ID)[0]
	deposed := network.WaitForLeader("beta")
	network.PauseProcesses(deposed)
	network.MustRun("chaos", "partition", "--ledger", "beta", "--peers", deposed)
	requireExecution(t, network, "alpha", "beta")

	answers := make(chan []linkquery.Inbound, 1)
	defer startAgent(t, network, []string{deposed}, func(host *agent.Host) {
		host.Connect(profile.To.ID).GetInbound([]ir.LinkID{profile.ID},
			func(inbound []linkquery.Inbound, _ *ir.Error) { answers <- inbound })
	}).Close()
	network.ResumeProcesses(deposed)
	if inbound := <-answers; len(inbound) > 0 {
		t.Errorf("%s answers %+v after its successor has accepted a batch, expected no answer", deposed, inbound)
	}
}
