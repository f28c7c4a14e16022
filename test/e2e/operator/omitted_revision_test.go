//go:build long

package operator_test

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

// The move has the number of the omitted revision, so the ledger has no revision after those of the client.
func TestClientDropsARevisionThatAMoveOmits(t *testing.T) {
	t.Parallel()
	first, second := startWithUnsharedRevision(t)
	second.MustRun("registry", "move-sequencer", "b", "--timeout", "2s")
	connection, err := client.Open(string(first.Directory), client.Options{})
	first.RequireNoError(err)
	defer connection.Close()
	if current := connection.RefreshRegistry(t.Context()); current.GetClient("first") != nil {
		t.Errorf("the client has revision %d with the omitted change, expected the move", current.Revision())
	}
}

func TestArchiveKeepsProofsUnderARevisionThatAMoveOmits(t *testing.T) {
	t.Parallel()
	for name, isMoveArchivedFirst := range map[string]bool{"omitted revision first": false, "move first": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first := testnet.Init(t, testnet.Options{Topology: pairTopology})
			second, output := copyUnstartedNetwork(t, first), t.TempDir()
			moveSequencer := func() {
				startWithoutWitness(t, second, "b", "a")
				second.MustRun("registry", "move-sequencer", "b", "--timeout", "2s")
				second.MustRun("archive", "--ledger", "b", "--output", output)
				second.MustRun("down")
			}
			if isMoveArchivedFirst {
				moveSequencer()
			}
			first.MustRun("up") // Its disks of b are not those of second.
			first.MustRun("client", "add", "first")
			first.MustRun("send", "--from", "b", "--to", "a", "--payload", "x", "--wait")
			first.MustRun("archive", "--ledger", "a", "--output", output)
			first.MustRun("down")
			if !isMoveArchivedFirst {
				moveSequencer()
			}
			proofPath := testnet.WriteFile(t, "proof.json", second.MustRun("proof", "b/a/inbox/1", "--archive", output))
			second.MustRun("verify", proofPath, "--manifest", second.Directory.GetManifestPath())
		})
	}
}

// restoreWithDisjointSurvivors restores the sequencer a from two directories, each of which reaches another survivor.
// It leaves b running, whose move has the lower term.
func restoreWithDisjointSurvivors(t *testing.T) (first, second *testnet.Network) {
	t.Helper()
	first = testnet.Init(t, testnet.Options{Topology: `
ledgers:
- {name: a, replicas: 4, finality_delay_ms: 50}
- {name: b, replicas: 4, finality_delay_ms: 50}
- {name: c, replicas: 4, finality_delay_ms: 50}
links: [{between: [a, b], protocol: light_client}, {between: [a, c], protocol: light_client}]`})
	second = copyUnstartedNetwork(t, first)
	startWithoutWitness(t, first, "c", "a")
	first.MustRun("ledger", "restore", "a", "b", "--timeout", "2s")
	first.MustRun("down")
	startWithoutWitness(t, second, "b", "a")
	second.MustRun("ledger", "restore", "a", "c", "--timeout", "2s")
	return first, second
}

func TestKnownIssueRestoresWithDisjointSurvivorsForkTheRegistry(t *testing.T) {
	t.Parallel()
	first, second := restoreWithDisjointSurvivors(t)
	isForked := !bytes.Equal(first.LoadRegistry().Revisions()[0], second.LoadRegistry().Revisions()[0])
	knownissue.Expect(t, isForked, "two ledgers commit different revisions with one number")
}

func TestHigherTermEndsTheForkOfRestoresWithDisjointSurvivors(t *testing.T) {
	t.Parallel()
	first, second := restoreWithDisjointSurvivors(t)
	startWithoutWitness(t, first, "c", "a")
	second.Run("registry", "resume", "--timeout", "2s") // It exits 1, because a is down.
	if !second.LoadRegistry().Extends(first.LoadRegistry()) {
		t.Error("the second directory has its own restore, expected that of the first")
	}
	requireFailure(t, second.Run("send", "--from", "b", "--to", "a", "--payload", "x"), "the sequencer moved")
}

// startWithOmittedHandover returns two copies of the operator's directory. The ledger a runs from first, with a handover
// and a later revision, and has snapshots from before both. The ledger b is down, and has a move that omits both. With
// isConfirmed, b had the handover on the disks of first, and has lost it.
func startWithOmittedHandover(t *testing.T, isConfirmed bool) (first, second *testnet.Network) {
	t.Helper()
	first = testnet.Init(t, testnet.Options{Topology: pairTopology})
	second = copyUnstartedNetwork(t, first)
	startWithoutWitness(t, first, "a", "b")
	for _, name := range listReplicas("a") {
		first.MustRun("chaos", "snapshot", name)
	}
	if isConfirmed {
		first.MustRun("up", "b")
	}
	first.MustRun("registry", "rotate-operator", "--timeout", "5s")
	first.MustRun("client", "add", "first", "--timeout", "5s")
	if isConfirmed {
		testnet.WaitUntil(t, "the handover is final", func() bool { return first.Run("registry", "resume").ExitCode == 0 })
	}
	first.MustRun("down")
	startWithoutWitness(t, second, "b", "a")
	second.MustRun("registry", "move-sequencer", "b", "--timeout", "2s")
	second.MustRun("down")
	startWithoutWitness(t, first, "a", "b")
	return first, second
}

func waitForHealthText(t *testing.T, network *testnet.Network, expected string) {
	t.Helper()
	testnet.WaitUntil(t, "health prints "+expected, func() bool { return strings.Contains(network.Run("health").Stdout, expected) })
}

func TestRemedyOfHealthEndsTheForkOfALostHandover(t *testing.T) {
	t.Parallel()
	first, second := startWithOmittedHandover(t, true)
	waitForHealthText(t, second, "make another ledger answer")
	startWithoutWitness(t, second, "b", "a")
	waitForHealthText(t, first, "in the directory that moved the sequencer")
	waitForHealthText(t, second, "`hopgate ledger restore a`")
	submitMove(t, first, second)
	first.MustRun("send", "--from", "a", "--to", "b", "--payload", "x") // A replaced key could have signed that move.
	requireRestoreEndsFork(t, first, second)
}

// submitMove offers the ledger a, which runs from first, revision 1 of second.
func submitMove(t *testing.T, first, second *testnet.Network) {
	t.Helper()
	connection, err := client.Open(string(first.Directory), client.Options{})
	first.RequireNoError(err)
	defer connection.Close()
	move := &ir.RevisionTransaction{Revision: second.LoadRegistry().Revisions()[0]}
	_, err = connection.SubmitTransaction(t.Context(), "a", move.Encode())
	t.Log("the result of the move:", err)
}

func requireRestoreEndsFork(t *testing.T, first, second *testnet.Network) {
	t.Helper()
	first.MustRun("down")
	for _, name := range listReplicas("a") {
		first.MustRun("chaos", "rollback", name)
	}
	second.MustRun("ledger", "restore", "a", "--timeout", "3s")
	first.RequireNoError(os.RemoveAll(first.Directory.GetRevisionsDirectory()))
	first.RequireNoError(os.CopyFS(first.Directory.GetRevisionsDirectory(), os.DirFS(second.Directory.GetRevisionsDirectory())))
	first.Run("up", "a", "relayer-1", "relayer-2", "--timeout", "1s") // a does not become ready.
	second.MustRun("ledger", "finish-restore", "a")
	second.MustRun("registry", "rotate-operator")
	sendMessage(first)
	if report := second.Run("health").Stdout; strings.Contains(report, "forked") {
		t.Errorf("health prints %q, expected no fork", report)
	}
}

func TestSequencerWithAnOmittedHandoverStops(t *testing.T) {
	t.Parallel()
	first, second := startWithOmittedHandover(t, false)
	submitMove(t, first, second)
	requireFailure(t, first.Run("send", "--from", "a", "--to", "b", "--payload", "x"), "the sequencer moved")
	first.MustRun("down")
	startWithoutWitness(t, second, "b", "a")
	requireRestoreEndsFork(t, first, second)
}

func TestResumeConfirmsAHandoverOnceASecondLedgerHasIt(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: pairTopology})
	network.MustRun("down", "b")
	const remedy = "replaced operator keys can still move the sequencer"
	if output := network.MustRun("registry", "rotate-operator"); !strings.Contains(output, remedy) {
		t.Errorf("rotate-operator prints %q, expected %q", output, remedy)
	}
	waitForHealthText(t, network, remedy)
	network.MustRun("up")
	network.MustRun("registry", "resume")
	if network.LoadRegistry().HasProvisionalHandover() {
		t.Error("the handover is provisional, expected its confirmation")
	}
}

func TestKnownIssueLedgerWaitsForAWitnessWithOmittedRevisions(t *testing.T) {
	t.Parallel()
	first, second := startWithUnsharedRevision(t, []string{"client", "add", "earlier", "--timeout", "5s"})
	second.MustRun("registry", "move-sequencer", "b", "--timeout", "2s")
	second.MustRun("down")
	startWithoutWitness(t, first, "a", "b")
	second.Run("up", "b", "--timeout", "1s") // It may not become ready.
	var isBlocked bool
	testnet.WaitUntil(t, "b serves or refuses the answer of a", func() bool {
		isBlocked = strings.Contains(second.Run("health").Stdout, "its check with a fails: invalid_revision")
		return isBlocked || second.Run("send", "--from", "b", "--to", "a", "--payload", "x").ExitCode == 0
	})
	knownissue.Expect(t, isBlocked, "a restarted ledger waits for a witness that offers it an omitted revision")
}
