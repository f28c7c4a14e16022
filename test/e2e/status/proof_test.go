//go:build long

package status_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestSourceProofBindsTheDigest(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: testnet.PairTopology})
	sent := testnet.RunJSON[client.Status](network, "send", "--from", "alpha", "--to", "beta", "--payload", "hello")[0]
	testnet.WaitUntil(t, sent.ID+" is settled", func() bool {
		return network.MustRun("messages", "--ledger", "alpha", "--json") == ""
	})
	network.MustRun("down", "beta")
	proof := network.MustRun("proof", sent.ID, "--digest", sent.Digest)
	result := network.RunWithInput(proof, "verify", "-", "--id", sent.ID, "--digest", sent.Digest)
	if result.ExitCode != 0 || !strings.Contains(result.Stdout, "the source's validators") {
		t.Errorf("verify gave %+v, expected a valid proof of the source", result)
	}
}

func TestNoProofShowsTheFailureOfAnExecutedMessage(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: testnet.PairTopology})
	send := func() client.Status {
		return testnet.RunJSON[client.Status](network, "send", "--from", "alpha", "--to", "beta", "--payload", "hello", "--wait")[0]
	}
	other, payment := send(), send()
	underOtherID := network.MustRun("proof", other.ID, "--digest", payment.Digest)
	ofOtherDigest := network.MustRun("proof", payment.ID, "--digest", other.Digest)
	for _, proof := range []string{underOtherID, ofOtherDigest} {
		for _, flags := range [][]string{
			nil, {"--id", payment.ID}, {"--digest", payment.Digest}, {"--id", payment.ID, "--digest", payment.Digest},
		} {
			result := network.RunWithInput(proof, append([]string{"verify", "-"}, flags...)...)
			if result.ExitCode != 1 || !strings.Contains(result.Stderr, "invalid proof") {
				t.Errorf("verify %q gave %+v, expected a refusal", flags, result)
			}
		}
	}
}
