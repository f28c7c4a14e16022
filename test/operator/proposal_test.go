package operator_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// interruptProposal kills ledger a and the command that has proposed the client first to it. The copy other is older.
func interruptProposal(t *testing.T) (network, other *testnet.Network) {
	t.Helper()
	topology := strings.Replace(pairTopology, "finality_delay_ms: 50", "finality_delay_ms: 3000", 1)
	network = testnet.Init(t, testnet.Options{Topology: topology})
	other = copyNetwork(t, network)
	network.MustRun("up")
	first := network.NewCommand(t.Context(), "client", "add", "first")
	network.RequireNoError(first.Start())
	testnet.WaitUntil(t, "the first change is proposed to a", func() bool {
		_, err := os.Stat(filepath.Join(network.Directory.GetOperatorDirectory(), "proposal-recipients", "a"))
		return err == nil
	})
	network.KillProcesses(listReplicas("a")...)
	network.RequireNoError(first.Process.Kill())
	_ = first.Wait() // It reports the signal.
	return network, other
}

func TestPendingProposalCanBeIgnoredForARevocation(t *testing.T) {
	t.Parallel()
	_, other := interruptProposal(t)
	requireFailure(t, other.Run("profile", "revoke", "--ledger", "b", "--sequencer", "b"), "--ignore-proposals")
	other.MustRun("profile", "revoke", "--ledger", "b", "--sequencer", "b", "--ignore-proposals")
	if !other.LoadRegistry().GetKeySet("b-validators").Epochs[0].Revoked {
		t.Error("epoch 1 of b-validators is valid, expected it to be revoked")
	}
}

func TestPendingProposalOfAStoppedSequencerIsNotForked(t *testing.T) {
	t.Parallel()
	network, other := interruptProposal(t)
	credentials, err := network.Directory.LoadProcessCredentials("relayer-1")
	network.RequireNoError(err)
	request := probe.StatusRequest{Proposals: &probe.ProposalRequest{}}
	status, err := probe.FetchStatus(t.Context(), credentials, network.LoadRegistry().GetProcess("b-r1"), request)
	if err != nil || len(status.Proposals) > 0 {
		t.Errorf("a relayer got the proposals %v (error %v), expected none", status.Proposals, err)
	}

	second := []string{"client", "add", "second", "--sequencer", "b"}
	requireFailure(t, other.Run(second...), "registry resume --sequencer b")
	network.Run("registry", "resume", "--sequencer", "b") // It exits 1 while a lags.
	other.MustRun(second...)
	network.MustRun("up")
	network.MustRun("registry", "resume")
	if current := network.LoadRegistry(); current.GetClient("first") == nil || current.GetClient("second") == nil {
		t.Errorf("the clients are %v, expected first and second", current.Records().Clients)
	}
}
