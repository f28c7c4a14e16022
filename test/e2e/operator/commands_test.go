//go:build long

package operator_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/rollout"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/protocol/standard"
)

// Another revision with the proposal's number would stop the silent sequencer if that has committed the proposal.
func TestMoveOfTheSequencerDoesNotDiscardAReplacement(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	proposeReplacement(t, network, "a-r1")
	network.MustRun("down", "a")
	network.MustRun("registry", "move-sequencer", "b", "--timeout", "3s")
	if generation := network.LoadRegistry().GetGeneration("a-r1"); generation != 1 {
		t.Errorf("a-r1 has generation %d, expected 1", generation)
	}
}

func TestPolicyChangeAcceptsTheSendersOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	operator, err := rollout.Open(t.Context(), rollout.Config{
		Directory: network.Directory, Protocols: standard.NewSet(), Logf: t.Logf, Timeout: time.Minute,
	})
	network.RequireNoError(err)
	record := *operator.Registry().GetApplication("lending")
	record.AllowedSenders = []string{"admin"}
	network.RequireNoError(operator.SetApplication(t.Context(), record))
	network.RequireNoError(operator.Close())
	network.MustRun("policy", "set", "lending", "--max-hops", "2")
	requireFailure(t, network.Run("policy", "set", "lending", "--allowed-senders", "admin"), "restrict nobody")
}

func TestSendDoesNotSuggestStartingALedgerThatRuns(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	sendMessage(network)
	network.MustRun("down")
	network.MustRun("up", "b")
	result := network.Run("send", "--from", "b", "--to", "a", "--payload", "x", "--request-timeout", "2s")
	requireFailure(t, result, "`hopgate health`")
	if strings.Contains(result.Stderr, "`hopgate up`") {
		t.Errorf("the error is %q, although every replica of b runs", result.Stderr)
	}
}
