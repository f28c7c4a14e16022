//go:build long

package operator_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestHealthReportsExpiringCertificatesOfClientsAndRetiredReplicas(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	for _, name := range []string{"shop", "revoked"} {
		network.MustRun("client", "add", name)
	}
	network.MustRun("ledger", "retire", "b")
	network.MustRun("certificate", "renew", "b-r1", "revoked", "shop", "--validity", "1h")
	network.MustRun("client", "revoke", "revoked")
	requireFailure(t, network.Run("health", "--strict"), "`hopgate certificate renew b-r1 shop`")
	network.MustRun("certificate", "renew", "b-r1", "shop")
	if output := network.Run("health").Stdout; strings.Contains(output, "certificate") {
		t.Errorf("health printed %q after the renewal, expected no certificate", output)
	}
}

func TestResolutionIsRefusedWhileARetiredDestinationRunsWithoutAQuorum(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("link", "pause", "a", "b")
	id := strings.TrimSpace(network.MustRun("send", "--from", "a", "--to", "b", "--payload", "x"))
	network.MustRun("ledger", "pause", "a") // It takes no acknowledgement.
	network.MustRun("link", "resume", "a", "b")
	network.MustRun("status", id, "--wait")
	network.MustRun("down", "b")
	network.MustRun("ledger", "retire", "b", "--force")
	network.MustRun("ledger", "resume", "a")
	network.MustRun("up", "b-r1", "b-r2")
	requireFailure(t, network.Run("resolve", id, "--as", "failed"), "the retired ledger b runs, but cannot show its decision")
	network.MustRun("up", "b")
	requireFailure(t, network.Run("resolve", id, "--as", "failed"), "as executed, so it cannot be resolved")
}

func TestProofOfAResolvedMessageAdvisesNoWait(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("link", "pause", "a", "b")
	id := strings.TrimSpace(network.MustRun("send", "--from", "a", "--to", "b", "--payload", "x"))
	digest := testnet.RunJSON[struct{ Digest string }](network, "status", id)[0].Digest
	network.MustRun("down", "b")
	network.MustRun("ledger", "retire", "b", "--force")
	network.MustRun("up", "b")
	testnet.WaitUntil(t, "the proof's error names the retirement", func() bool {
		return strings.Contains(network.Run("proof", id).Stderr, "gets none after the retirement")
	})
	network.MustRun("resolve", id, "--as", "failed")
	requireFailure(t, network.Run("proof", id), "an administrator resolved the message")
	requireFailure(t, network.Run("proof", id, "--digest", digest), "an administrator resolved the message")
}

func TestLossesFailWhileASourceIsPending(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	rollBack := backUpLedger(t, network, "b")
	sendMessage(network)
	network.MustRun("down", "b", "relayer-1", "relayer-2")
	rollBack(listReplicas("b")...)
	network.MustRun("ledger", "restore", "b")
	network.MustRun("up", "b")
	var result testnet.Result
	testnet.WaitUntil(t, "b waits for the streams from a", func() bool {
		result = network.Run("ledger", "losses", "b", "--timeout", "1s")
		return strings.Contains(result.Stderr, "streams from a are not known yet")
	})
	requireFailure(t, result, "the list is incomplete")
	network.MustRun("up")
	requireOutput(t, network.Run("ledger", "losses", "b", "--timeout", "1m"), "a/b/inbox", "")
}

func TestFollowingArchiveResumesARetiredLedgerThatReturns(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	id := sendMessage(network)
	network.MustRun("ledger", "retire", "b")
	network.MustRun("down", "b")
	archive := filepath.Join(t.TempDir(), "archive")
	log, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	network.RequireNoError(err)
	defer log.Close()
	ctx, cancel := context.WithCancel(t.Context())
	follower := network.NewCommand(ctx, "archive", "--follow", "--output", archive)
	follower.Stderr = log
	defer cancel()
	network.RequireNoError(follower.Start())
	t.Cleanup(func() { _ = follower.Wait() }) // It is killed.
	testnet.WaitUntil(t, "the archiver warns of b", func() bool {
		output, _ := os.ReadFile(log.Name())
		return strings.Contains(string(output), "it is retired and does not answer")
	})
	network.MustRun("up", "b")
	testnet.WaitUntil(t, "the archive has "+id, func() bool { return network.Run("proof", id, "--archive", archive).ExitCode == 0 })
}

func TestRollingRestartNamesStoppedMembersInsteadOfAnAnnouncedRestart(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("down", "a-r4")
	announcement, err := network.Directory.AnnounceRestart(t.Context(), "a-r2")
	network.RequireNoError(err)
	defer announcement.Close()
	requireFailure(t, network.Run("restart", "--rolling", "a-r1", "--timeout", "2s"), "these members are not ready: a-r4")
}
