//go:build long

package status_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestKnownIssueSourceProofFailsTheDigestCheck(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: testnet.PairTopology})
	sent := testnet.RunJSON[client.Status](network, "send", "--from", "alpha", "--to", "beta", "--payload", "hello")[0]
	testnet.WaitUntil(t, sent.ID+" is settled", func() bool {
		return network.MustRun("messages", "--ledger", "alpha", "--json") == ""
	})
	network.MustRun("down", "beta")
	proof := network.Run("proof", sent.ID, "--digest", sent.Digest)
	hasWarning := proof.ExitCode != 0 || strings.Contains(proof.Stderr, "digest")
	verification := network.RunWithInput(proof.Stdout, "verify", "-", "--digest", sent.Digest)
	knownissue.Expect(t, !hasWarning && verification.ExitCode != 0 && strings.Contains(verification.Stderr, "digest"),
		"proof --digest gives a proof without a warning, and verify --digest refuses it")
}
