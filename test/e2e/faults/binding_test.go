package faults_test

import (
	"bufio"
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

const bindingTopology = `
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 50}
  - {name: b, replicas: 4, finality_delay_ms: 50, limits: {history_bytes: 65536}}
links:
  - {between: [a, b], protocol: committee}
signers:
  attestor: {size: 3, threshold: 2}
`

// expectCommandResult runs a command, and requires exitCode and each of texts in its output.
func expectCommandResult(t *testing.T, network *testnet.Network, commandLine string, exitCode int, texts ...string) {
	t.Helper()
	result := network.Run(strings.Fields(commandLine)...)
	output := result.Stdout + result.Stderr
	isMissing := func(text string) bool { return !strings.Contains(output, text) }
	if result.ExitCode != exitCode || slices.ContainsFunc(texts, isMissing) {
		t.Fatalf("hopgate %s exited with %d, expected %d and %q:\n%s", commandLine, result.ExitCode, exitCode, texts,
			output)
	}
}

func waitForCommandOutput(t *testing.T, network *testnet.Network, commandLine, text string) {
	t.Helper()
	testnet.WaitUntil(t, "hopgate "+commandLine+" prints "+text, func() bool {
		return strings.Contains(network.Run(strings.Fields(commandLine)...).Stdout, text)
	})
}

func expectProvenVerdict(t *testing.T, network *testnet.Network, id string, texts ...string) {
	t.Helper()
	path := testnet.WriteFile(t, "proof.json", network.MustRun("proof", id))
	expectCommandResult(t, network, "--json verify "+path+" --manifest "+network.Directory.GetManifestPath(), 0,
		texts...)
}

// decideFutureIDs makes b decide a's first count inbox messages with the keys of the test network's
// committee. Each attempt says that all earlier messages are settled. Then it revokes those keys.
func decideFutureIDs(t *testing.T, network *testnet.Network, count uint64) {
	t.Helper()
	current := network.LoadRegistry()
	link := current.GetOutbound(current.GetLedgerByName("a").ID)[0]
	signer := forge.Forge{Registry: current, Keyring: networkKeyring{network, current.Records().Processes}}
	submitter, err := client.Open(string(network.Directory), client.Options{})
	requireNoError(t, err)
	defer submitter.Close()
	now := ir.Time(time.Now().UnixMilli())
	stream := ir.Stream{Source: link.From.ID, Destination: link.To.ID, Application: client.DefaultApplication}
	var packets []*ir.Packet
	for settled := range count {
		header := ir.Header{ID: ir.MessageID{Stream: stream, Sequence: settled + 1}, Deadline: now.Add(ir.Hour)}
		attempt := ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.NewPath(link.ID), Settled: settled}
		packets = append(packets, ir.NewPacket(current.Network(), header.Append(nil), nil, attempt))
	}
	for index, batch := range slices.Collect(slices.Chunk(packets, ir.MaxBatchPackets)) {
		position := forge.Position{Sequence: uint64(index + 1), Height: 1_000_000 + uint64(index), Time: now}
		delivery, err := signer.Deliver(link.ID, position, batch...)
		requireNoError(t, err)
		_, err = submitter.SubmitTransaction(t.Context(), "b", delivery.Encode())
		if ir.GetCode(err) != ir.CodeDuplicateBatch {
			requireNoError(t, err)
		}
	}
	network.MustRun("profile", "revoke", "--link", "a,b")
}

func TestForgedFutureIDsFailWithConflictUntilTheStreamIsAdvanced(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: bindingTopology})
	decideFutureIDs(t, network, 4096)

	const send = "send --from a --to b --payload genuine --wait --ordered --channel "
	expectCommandResult(t, network, send+"first", 1, "failed", "id_conflict")
	verify := "verify " + testnet.WriteFile(t, "proof.json", network.MustRun("proof", "a/b/inbox/1"))
	digest := testnet.RunJSON[client.Status](network, "status", "a/b/inbox/1")[0].Digest
	expectCommandResult(t, network, verify+" --id a/b/inbox/1 --digest "+digest, 0, "id_conflict")
	waitForCommandOutput(t, network, "health", "hopgate stream advance --from a --to b --app inbox")
	expectCommandResult(t, network, "health --strict", 1, "id_conflict")
	expectCommandResult(t, network, "messages --failed --ledger a --to b", 0, "a/b/inbox/1 ", "id_conflict")
	expectCommandResult(t, network, "status a/b/inbox/1", 0, "failed", "id_conflict")
	expectCommandResult(t, network, send+"first", 1, "channel_closed")

	expectCommandResult(t, network, "stream advance --from a --to b --app inbox", 0, "4097")
	expectCommandResult(t, network, send+"second", 0, "a/b/inbox/4097", "executed")
	if entries := network.MustRun("inbox", "--ledger", "b"); strings.Count(entries, "genuine") != 1 {
		t.Errorf("the inbox has %d genuine entries, expected 1", strings.Count(entries, "genuine"))
	}
	if report := network.Run("health").Stdout; strings.Contains(report, "id_conflict") {
		t.Errorf("health reports a conflict after the advance:\n%s", report)
	}
}

func TestPrunedDigestsLeaveOutcomesUnknownUntilResolved(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: bindingTopology})
	decideFutureIDs(t, network, 5*4096)
	testnet.WaitUntil(t, "b has pruned the first digest", func() bool {
		network.MustRun("send", "--from", "b", "--to", "a", "--payload", "a ledger prunes only in a block")
		return network.Run("proof", "a/b/inbox/1", "--digest", ir.Hash{1}.String()).ExitCode != 0
	})

	network.MustRun("send", "--from", "a", "--to", "b", "--payload", "first")
	expectCommandResult(t, network, "send --from a --to b --payload second --wait", 1, "outcome_unknown")
	expectCommandResult(t, network, "--json status a/b/inbox/2", 0, `"status":"pending"`, `"blocked_by":"operator"`)
	waitForCommandOutput(t, network, "messages --ledger a --unknown", "a/b/inbox/1")
	expectCommandResult(t, network, "health --strict", 1, "hopgate resolve")
	expectCommandResult(t, network, "cancel a/b/inbox/1", 1, "unknown")
	expectCommandResult(t, network, "resolve a/b/inbox/1 --as maybe", 2, "expected executed or failed")
	expectCommandResult(t, network, "resolve a/b/inbox/1 a/b/inbox/2 a/b/inbox/3 --as failed", 1,
		"a/b/inbox/1 is resolved", "a/b/inbox/2 is resolved", "a/b/inbox/3: unknown_message")
	expectCommandResult(t, network, "proof a/b/inbox/1", 1, "outcome_unknown")
	if listed := testnet.RunJSON[client.Status](network, "messages", "--ledger", "a"); len(listed) > 0 {
		t.Errorf("these messages are unsettled after their resolution: %+v", listed)
	}
}

func TestSourceProvesAnOutcomeAfterItsDigestIsPruned(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: bindingTopology})
	first := testnet.RunJSON[client.Status](network, "send", "--from", "a", "--to", "b", "--payload", "x", "--wait")[0]
	sender, err := client.Open(string(network.Directory), client.Options{})
	requireNoError(t, err)
	defer sender.Close()
	sent, err := sender.Send(t.Context(), "a", client.Message{Destination: "b"})
	requireNoError(t, err)
	lines := strings.Repeat(`{"source":"a","destination":"b","payload":"x"}`+"\n", 18_000)
	network.MustRun("send", "--batch", testnet.WriteFile(t, "messages.jsonl", lines))
	testnet.WaitUntil(t, "both ledgers have pruned the first digest", func() bool {
		network.MustRun("send", "--from", "a", "--to", "b", "--payload", "an attempt carries the watermark")
		return strings.Contains(network.Run("status", first.ID, "--digest", first.Digest).Stderr, "pruned")
	})
	expectCommandResult(t, network, "status "+first.ID, 0, "executed")
	expectProvenVerdict(t, network, first.ID, `"executed"`, `"by_source":true`)
	retained := testnet.RunJSON[client.Status](network, "status", "a/b/inbox/9000")[0]
	expectProvenVerdict(t, network, retained.ID, `"executed"`, `"kind":"status"`, `"digest":"`+retained.Digest+`"`)

	if status, err := sender.GetStatus(t.Context(), sent); err != nil || status.State != client.StateExecuted {
		t.Errorf("the sender's status is %+v with the error %v, expected the source's verdict", status, err)
	}
	network.MustRun("ledger", "restore", "a") // The source may now have given the ID to two messages.
	if status, err := sender.GetStatus(t.Context(), sent); ir.GetCode(err) != ir.CodeOutcomeUnknown {
		t.Errorf("the sender's status is %+v with the error %v, expected outcome_unknown", status, err)
	}
}

// copyReplicaData replaces the directory getTarget of each replica of a by its directory getSource.
func copyReplicaData(t *testing.T, network *testnet.Network, getSource, getTarget func(name string) string) {
	t.Helper()
	current := network.LoadRegistry()
	for _, name := range current.GetValidators(current.GetLedgerByName("a").ID).Members {
		requireNoError(t, os.RemoveAll(getTarget(name)))
		requireNoError(t, os.CopyFS(getTarget(name), os.DirFS(getSource(name))))
	}
}

// The destination is down when the source returns, so the source cannot find out that it was rolled back.
func TestSourceRestoredFromOneBackupReportsNoFalseExecution(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network, backup := testnet.Start(t, testnet.Options{Topology: bindingTopology}), t.TempDir()
	getBackup := func(name string) string { return filepath.Join(backup, name) }
	network.MustRun("down", "a")
	copyReplicaData(t, network, network.Directory.GetDataDirectory, getBackup)
	network.MustRun("up", "a")
	lost := testnet.RunJSON[client.Status](network, "send", "--from", "a", "--to", "b", "--payload", "lost",
		"--wait")[0]
	network.MustRun("down")
	copyReplicaData(t, network, getBackup, network.Directory.GetDataDirectory)
	network.SimulateVolumeSnapshots("a-r1", "a-r2", "a-r3", "a-r4")
	network.MustRun("up", "a")
	testnet.WaitUntil(t, "the operator has wrongly let a serve without b", func() bool {
		return network.Run("ledger", "skip-witness", "b").ExitCode == 0
	})

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var output bytes.Buffer
	send := network.NewCommand(ctx, "send", "--from", "a", "--to", "b", "--payload", "reused", "--wait")
	send.Stdout = &output
	progress, err := send.StderrPipe()
	requireNoError(t, err)
	requireNoError(t, send.Start())
	if line, _ := bufio.NewReader(progress).ReadString('\n'); !strings.Contains(line, "saved "+lost.ID) {
		t.Fatalf("the send printed %q, expected it to reuse the ID %s", line, lost.ID)
	}
	reused := testnet.RunJSON[client.Status](network, "status", lost.ID)[0]
	network.MustRun("up", "b")
	if err := send.Wait(); err == nil || !strings.Contains(output.String(), "id_conflict") {
		t.Fatalf("the send of a message that never ran ended with %v:\n%s", err, &output)
	}
	if status := network.Run("status", lost.ID); status.ExitCode == 0 &&
		!strings.Contains(status.Stdout, "id_conflict") {
		t.Errorf("the status by ID alone is:\n%s", status.Stdout)
	}
	testnet.WaitUntil(t, "a has learned of its rollback from b", func() bool {
		return strings.Contains(network.Run("health").Stdout, "ledger restore a")
	})
	expectCommandResult(t, network, "status "+lost.ID, 1, "rolled_back", "ledger restore a", lost.Digest)
	expectCommandResult(t, network, "status a/b/inbox/2", 1, "rolled_back")

	network.MustRun("down", "a")
	expectCommandResult(t, network, "--json status "+lost.ID, 0, `"status":"pending","outcome_unknown":true`,
		`"unconfirmed":{"verdict":"executed","digest":"`+lost.Digest+`"}`)
	verify := "verify " + testnet.WriteFile(t, "proof.json", network.MustRun("proof", lost.ID)) + " --digest "
	expectCommandResult(t, network, verify+lost.Digest, 0, "executed")
	expectCommandResult(t, network, verify+reused.Digest, 1, reused.Digest)
	expectCommandResult(t, network, "status "+lost.ID+" --digest "+lost.Digest, 0, "executed")
	expectCommandResult(t, network, "status "+lost.ID+" --digest "+reused.Digest, 0, "id_conflict")
	expectCommandResult(t, network, "proof "+lost.ID+" --digest "+reused.Digest, 0, "id_conflict")
}
