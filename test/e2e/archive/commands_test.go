//go:build long

package archive_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/archive"
	"github.com/fallowmere/hopgate/internal/testnet"
)

// Each message's payload alone exceeds the history quota.
const (
	topology = `
ledgers:
  - {name: A, replicas: 4, finality_delay_ms: 20}
  - {name: B, replicas: 4, finality_delay_ms: 20, limits: {history_bytes: 16000}}
links:
  - {between: [A, B], protocol: light_client}
clients:
  - {name: shop}
`
	payloadSize = 16384
)

type fixture struct {
	*testnet.Network
	t      *testing.T
	client *client.Client
	output string
}

// sendMessage returns the ID of a message that B has executed.
func (f *fixture) sendMessage(size int) string {
	f.t.Helper()
	return testnet.RunJSON[client.Status](f.Network, "send", "--from", "A", "--to", "B", "--wait", "--payload", strings.Repeat("x", size))[0].ID
}

func (f *fixture) getBounds() client.LogBounds {
	bounds, err := f.client.GetLogBounds(f.t.Context(), "B", client.LogHistory)
	f.RequireNoError(err)
	return bounds
}

// waitForPruning makes blocks on B, in which it prunes, until the records below index are gone.
func (f *fixture) waitForPruning(index uint64) {
	f.t.Helper()
	testnet.WaitUntil(f.t, "B has pruned", func() bool {
		f.RequireNoError(f.client.CommitInbox(f.t.Context(), "B", 1))
		return f.getBounds().First >= index
	})
}

func (f *fixture) expectProof(kind, id string, flags ...string) {
	f.t.Helper()
	proof := f.MustRun(append([]string{"proof", id}, flags...)...)
	f.expectResult(f.RunWithInput(proof, "verify", "-", "--manifest", f.Directory.GetManifestPath()), 0, fmt.Sprintf("valid %s proof: %s executed", kind, id))
}

func (f *fixture) expectResult(result testnet.Result, exitCode int, text string) {
	f.t.Helper()
	if result.ExitCode != exitCode || !strings.Contains(result.Stdout+result.Stderr, text) {
		f.t.Errorf("got %+v, expected exit status %d and %q", result, exitCode, text)
	}
}

// followUntilArchived runs a following archiver during action, and kills it once the ID that action returns is archived.
func (f *fixture) followUntilArchived(action func() string) string {
	ctx, kill := context.WithCancel(f.t.Context())
	defer kill()
	follower := f.NewCommand(ctx, "archive", "--follow", "--output", f.output)
	follower.Stderr = f.t.Output()
	f.RequireNoError(follower.Start())
	id := action()
	testnet.WaitUntil(f.t, "the message is archived", func() bool { return f.Run("proof", id, "--archive", f.output).ExitCode == 0 })
	f.expectResult(f.Run("archive", "--output", f.output), 1, "another archiver")
	kill()
	_ = follower.Wait() // It reports the signal.
	return id
}

func TestArchiveOutlivesPruningRotationAndTheNetwork(t *testing.T) {
	f := &fixture{Network: testnet.Start(t, testnet.Options{Topology: topology}), t: t, output: filepath.Join(t.TempDir(), "archive")}
	var err error
	f.client, err = client.Open(string(f.Directory), client.Options{})
	f.RequireNoError(err)
	defer f.client.Close()
	runArchive := []string{"archive", "--output", f.output, "--ledger", "B"}

	lost := f.sendMessage(payloadSize)
	f.waitForPruning(2)
	f.expectResult(f.Run(runArchive...), 0, "records 1 to 1 were pruned before they were archived")
	f.expectResult(f.Run("proof", lost, "--archive", f.output), 1, "records 1 to 1 are missing")

	// Record 2 is archived and record 3 is not, so the pruning that removes one must keep the other.
	pruned := f.sendMessage(payloadSize)
	f.MustRun(runArchive...)
	retained := f.sendMessage(payloadSize)
	copied := t.TempDir()
	f.RequireNoError(os.CopyFS(copied, os.DirFS(f.output)))
	for _, other := range []string{t.TempDir(), copied} {
		f.expectResult(f.Run("archive", "--output", other, "--ledger", "B"), 1, "--take-over")
	}
	f.waitForPruning(3)
	f.expectProof("status", pruned)
	f.expectProof("journey", retained)

	rotated := f.followUntilArchived(func() string {
		f.MustRun("profile", "rotate", "--ledger", "B")
		f.KillProcesses(f.WaitForLeader("B"))
		return f.sendMessage(1)
	})
	segments, err := filepath.Glob(filepath.Join(f.output, "ledgers", "*-B", "*.history"))
	f.RequireNoError(err)
	segment, err := os.OpenFile(segments[len(segments)-1], os.O_WRONLY|os.O_APPEND, 0)
	f.RequireNoError(err)
	_, err = segment.WriteString("torn tail")
	f.RequireNoError(err)
	f.RequireNoError(segment.Close())
	last := f.sendMessage(1)
	f.MustRun("profile", "rotate", "--ledger", "B")
	if result := testnet.RunJSON[archive.Result](f.Network, runArchive...)[0]; result.MessageCount != 1 || result.LastIndex != 5 || len(result.Gaps) > 0 {
		t.Errorf("got %+v after a torn tail, expected 1 new message, last index 5 and no gap", result)
	}
	f.expectResult(f.Run(append(runArchive, "--client", "shop", "--follow")...), 1, "administrator")
	f.expectResult(f.Run("archive", "--output", f.output, "--ledger", "Z"), 1, "unknown_ledger")

	f.MustRun("archive", "--output", copied, "--ledger", "B", "--take-over")
	f.expectResult(f.Run(runArchive...), 1, "--take-over")

	// Record 6 is not archived, so B prunes it only once the cursor is removed.
	f.sendMessage(payloadSize)
	f.expectResult(f.Run("archive", "detach", "B", "--client", "shop"), 1, "administrator")
	f.MustRun("archive", "detach", "B")
	f.waitForPruning(7)

	f.MustRun("down")
	for _, id := range []string{pruned, retained, rotated, last} {
		f.expectProof("journey", id, "--archive", f.output, "--dir", t.TempDir())
	}
	f.expectProof("journey", pruned, "--archive", f.output, "--format", "binary")
	f.expectResult(f.Run("proof", "A/B/inbox/99", "--archive", f.output), 1, "has no outcome")
	f.expectResult(f.Run("proof", pruned, "--archive", t.TempDir()), 1, "is not an archive")
	f.expectResult(testnet.Init(t, testnet.Options{Topology: topology}).Run(runArchive...), 1, "is the archive of network")
}

func TestFollowingArchiverOutlivesClientRotations(t *testing.T) {
	f := &fixture{Network: testnet.Start(t, testnet.Options{Topology: topology}), t: t, output: t.TempDir()}
	f.MustRun("archive", "--output", f.output)
	f.followUntilArchived(func() string {
		for _, name := range []string{"shop", "admin", "admin"} {
			id := f.sendMessage(1)
			testnet.WaitUntil(t, id+" is archived", func() bool {
				return f.Run("proof", id, "--archive", f.output).ExitCode == 0
			})
			f.MustRun("client", "rotate", name)
		}
		return f.sendMessage(1)
	})
}
