//go:build long

package health_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

// faultNetwork has the ledgers A and B, with one link.
type faultNetwork struct {
	*testnet.Network
	t *testing.T
}

func formatTopology(linkFields string) string {
	return `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 50}, {name: B, replicas: 4, finality_delay_ms: 50}]
links: [{between: [A, B], ` + linkFields + `}]
`
}

func startNetwork(t *testing.T, linkFields string) faultNetwork {
	n := faultNetwork{t: t, Network: testnet.Start(t, testnet.Options{Topology: formatTopology(linkFields)})}
	n.sendMessage("--wait")
	return n
}

func (n faultNetwork) sendMessage(flags ...string) (id string) {
	n.t.Helper()
	arguments := append([]string{"send", "--from", "A", "--to", "B"}, flags...)
	if !slices.Contains(flags, "--payload") {
		arguments = append(arguments, "--payload", "text")
	}
	return testnet.RunJSON[client.Status](n.Network, arguments...)[0].ID
}

// waitForFindings runs health until isExpected accepts its findings. It logs the last ones after a timeout.
func (n faultNetwork) waitForFindings(description string, isExpected func([]health.Finding) bool, flags ...string) {
	n.t.Helper()
	var last testnet.Result
	isDone := false
	defer func() {
		if !isDone {
			n.t.Logf("health printed:\n%s%s", last.Stdout, last.Stderr)
		}
	}()
	testnet.WaitUntil(n.t, description, func() bool {
		last = n.Run(append([]string{"health", "--json"}, flags...)...)
		var findings []health.Finding
		for line := range strings.Lines(last.Stdout) {
			findings = append(findings, health.Finding{})
			if err := json.Unmarshal([]byte(line), &findings[len(findings)-1]); err != nil {
				n.t.Fatal(err)
			}
		}
		isDone = len(findings) > 0 && isExpected(findings)
		return isDone
	})
}

func (n faultNetwork) waitForCause(
	kind health.Kind,
	cause health.Cause,
	reasonPart string,
	flags ...string,
) (found health.Finding) {
	n.t.Helper()
	n.waitForFindings("health names "+string(cause)+" with "+reasonPart, func(findings []health.Finding) bool {
		return slices.ContainsFunc(findings, func(finding health.Finding) bool {
			found = finding
			return finding.Kind == kind && finding.Cause == cause && strings.Contains(finding.Reason, reasonPart)
		})
	}, flags...)
	n.t.Logf("%s %s is %s: %s; remedy: %s", found.Kind, found.Name, found.Condition, found.Reason, found.Remedy)
	return found
}

// waitForOnlyCause waits until no problem has another cause. With "" it waits for a healthy network.
func (n faultNetwork) waitForOnlyCause(cause health.Cause, flags ...string) {
	n.t.Helper()
	n.waitForFindings("every problem has the cause "+string(cause), func(findings []health.Finding) bool {
		return !slices.ContainsFunc(findings, func(finding health.Finding) bool {
			return finding.Condition != health.OK && (finding.Cause != cause || cause == "")
		})
	}, flags...)
}

func (n faultNetwork) applyRemedy(finding health.Finding) {
	n.t.Helper()
	if len(finding.Commands) == 0 {
		n.t.Fatalf("the finding %+v has no commands", finding)
	}
	for _, arguments := range finding.Commands {
		n.MustRun(arguments...)
	}
}

// expectRecovery checks that a message executes and that health finds no current problem.
func (n faultNetwork) expectRecovery() {
	n.t.Helper()
	n.sendMessage("--wait")
	n.waitForOnlyCause("", "--since", "1s")
}

func TestKill(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: committee")
	n.MustRun("chaos", "kill", "B")
	id := n.sendMessage()
	finding := n.waitForCause(health.KindLedger, health.CauseStopped, "was killed or has crashed")
	if listed := n.runPrintedCommand("messages: hopgate "); !strings.Contains(listed, id) {
		t.Errorf("the problem's messages lack %s:\n%s", id, listed)
	}
	n.waitForCause(health.KindStream, health.CauseStopped, "ledger B is unavailable")
	n.waitForOnlyCause(health.CauseStopped)
	n.applyRemedy(finding)
	n.expectRecovery()
}

// startWithheldStream kills B, makes A withhold a message to it, and waits until health names that stream.
func startWithheldStream(t *testing.T) faultNetwork {
	n := faultNetwork{t: t, Network: testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 50}, {name: B, replicas: 4, finality_delay_ms: 50}, {name: C, replicas: 4, finality_delay_ms: 50}]
links: [{between: [A, B], protocol: light_client}, {between: [B, C], protocol: light_client}]
`})}
	n.MustRun("chaos", "kill", "B")
	n.MustRun("send", "--from", "A", "--to", "C", "--payload", "text") // An idle link reports no stop.
	n.waitForFindings("A avoids its link to B", func(findings []health.Finding) bool {
		return slices.ContainsFunc(findings, func(finding health.Finding) bool {
			return strings.HasPrefix(finding.Name, "A->B") && finding.Condition == health.Stuck && slices.Contains(finding.AvoidedBy, "A")
		})
	})
	n.sendMessage()
	n.waitForFindings("health names the stream to B", func(findings []health.Finding) bool {
		return slices.ContainsFunc(findings, func(finding health.Finding) bool {
			return finding.Name == "A/B/inbox" && finding.Cause == health.CauseStopped
		})
	})
	return n
}

func TestStreamWhoseMessagesAreAllWithheld(t *testing.T) {
	t.Parallel()
	n := startWithheldStream(t)
	n.MustRun("up")
	n.expectRecovery()
}

func TestKnownIssueWithheldMessagesAreNeverOverdue(t *testing.T) {
	t.Parallel()
	n := startWithheldStream(t)
	c, err := client.Open(string(n.Directory), client.Options{})
	n.RequireNoError(err)
	defer c.Close()
	overview, err := c.GetOverview(t.Context(), "A")
	n.RequireNoError(err)
	isUnmarked := false
	for _, stream := range overview.Streams {
		isUnmarked = isUnmarked || stream.Destination == "B" && !client.IsStreamOverdue(stream)
	}
	knownissue.Expect(t, isUnmarked, "a stream whose late messages are all withheld has no overdue_since")
}

// runPrintedCommand runs the first command that follows label in the table of health.
func (n faultNetwork) runPrintedCommand(label string, flags ...string) string {
	n.t.Helper()
	table := n.Run("health").Stdout
	_, rest, isFound := strings.Cut(table, label)
	if !isFound {
		n.t.Fatalf("health printed no %q:\n%s", label, table)
	}
	_, start, _ := strings.Cut(label, "hopgate ")
	line, _, _ := strings.Cut(rest, "\n")
	return n.Run(append(strings.Fields(start+line), flags...)...).Stdout // It exits 1 if a source does not answer.
}

func (n faultNetwork) listAgents(role string) (names []string) {
	for _, process := range n.LoadRegistry().Records().Processes {
		if process.Role == role {
			names = append(names, process.Name)
		}
	}
	return names
}

func TestKilledAgents(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: committee")
	for _, role := range []string{"attestor", "relayer"} {
		n.MustRun(append([]string{"chaos", "kill"}, n.listAgents(role)...)...)
		n.applyRemedy(n.waitForCause(health.KindLink, health.CauseStopped, role+"s and has 0"))
		n.expectRecovery()
	}
}

func TestPause(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: light_client")
	n.MustRun("chaos", "pause", "B-r1", "B-r2")
	n.applyRemedy(n.waitForCause(health.KindLedger, health.CauseUnresponsive, "B-r1, B-r2"))
	n.expectRecovery()
}

func TestDiskFaults(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: light_client")
	follower := "B-r1"
	if n.WaitForLeader("B") == follower {
		follower = "B-r2"
	}
	// Only a replica that has read its disk can tell that it is old or corrupt.
	expectDiagnosis := func(stoppedCause health.Cause, reasonPart string) {
		t.Helper()
		n.applyRemedy(n.waitForCause(health.KindProcess, stoppedCause, follower+" does not answer"))
		n.waitForFindings("health names "+reasonPart, func(findings []health.Finding) bool {
			return findings[0].Name == follower && strings.Contains(findings[0].Reason, reasonPart)
		})
		n.expectRecovery()
	}
	n.MustRun("chaos", "snapshot", follower)
	for range 3 {
		n.sendMessage("--wait")
	}
	n.MustRun("chaos", "rollback", follower)
	expectDiagnosis(health.CauseStopped, "an old copy")
	n.MustRun("chaos", "wipe", follower)
	expectDiagnosis(health.CauseDiskEmpty, "an empty data directory")
	// chaos corrupt can hit bytes that are never read, so the test also damages the start of every log segment.
	n.MustRun("chaos", "corrupt", follower)
	segments, _ := filepath.Glob(filepath.Join(n.Directory.GetDataDirectory(follower), "*", "log", "*.log"))
	for _, path := range segments {
		if err := os.WriteFile(path, bytes.Repeat([]byte{0xff}, 8192), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	expectDiagnosis(health.CauseStopped, "set its corrupt data directory aside")
	n.MustRun("chaos", "kill", follower)
	n.MustRun("up")
	for _, finding := range testnet.RunJSON[health.Finding](n.Network, "health") {
		if strings.HasPrefix(string(finding.Cause), "disk_") {
			t.Errorf("a restart on an intact disk gives %+v", finding)
		}
	}
}

func TestForeignDirectory(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: light_client")
	n.MustRun("down", "A-r1")
	n.WipeReplica("B-r1")
	own, foreign := n.Directory.GetDataDirectory("A-r1"), n.Directory.GetDataDirectory("B-r1")
	if err := os.Rename(own, foreign); err != nil {
		t.Fatal(err)
	}
	n.Run("up", "B-r1") // The replica exits.
	finding := n.waitForCause(health.KindProcess, health.CauseFailed, "move this one away")
	if err := os.Rename(foreign, own); err != nil {
		t.Fatal(err)
	}
	n.applyRemedy(finding)
	n.applyRemedy(n.waitForCause(health.KindProcess, health.CauseStopped, "A-r1 does not answer: it is not running"))
	n.expectRecovery()
}

func TestWipedMajority(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: light_client")
	n.MustRun("down", "B")
	for _, name := range []string{"B-r1", "B-r2", "B-r3"} {
		n.WipeReplica(name)
	}
	n.Run("up", "--timeout", "1s") // The replicas start, and cannot become ready.
	n.applyRemedy(n.waitForCause(health.KindLedger, health.CauseDiskEmpty, "most replicas"))
	n.expectRecovery()
}

func TestPartitionedReplicas(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: light_client")
	n.MustRun("chaos", "partition", "B-r3", "--direction", "inbound")
	n.waitForCause(health.KindProcess, health.CausePartition, "B-r3 is cut off from B-r1, B-r2, B-r4")
	n.MustRun("chaos", "partition", "B-r4")
	n.waitForCause(health.KindLedger, health.CausePartition, "no quorum")
	n.MustRun("chaos", "heal") // The remedy is a repair of the network.
	n.expectRecovery()
}

func TestPartitionedRelayers(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: light_client")
	n.MustRun("chaos", "partition", "B", "--peers", strings.Join(n.listAgents("relayer"), ","))
	n.sendMessage()
	n.waitForCause(health.KindLink, health.CausePartition, "is cut off from B-r")
	n.waitForOnlyCause(health.CausePartition)
	n.MustRun("chaos", "heal")
	n.expectRecovery()
}

func TestLeaderCutFromRelayers(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: light_client")
	leader := n.WaitForLeader("A")
	n.MustRun("chaos", "partition", leader, "--peers", strings.Join(n.listAgents("relayer"), ","))
	n.sendMessage("--wait")
	n.waitForCause(health.KindProcess, health.CausePartition, leader+" is cut off from relayer")
	n.MustRun("chaos", "heal")
	n.expectRecovery()
}

func TestClockOffset(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: light_client")
	relayer := n.listAgents("relayer")[0]
	n.MustRun("chaos", "clock", "B-r2", "--offset", "10m")
	n.MustRun("chaos", "clock", relayer, "--offset=-1h")
	n.waitForCause(health.KindProcess, health.CauseClockOffset, "B-r2 has a wall clock 10m0s ahead")
	n.waitForCause(health.KindProcess, health.CauseClockOffset, relayer+" has a wall clock 1h0m0s behind")
	n.waitForOnlyCause(health.CauseClockOffset)
	n.MustRun("chaos", "clock", "A", "--offset", "1h")
	n.waitForCause(health.KindLedger, health.CauseClockOffset, "ahead of the ledger's time")
	n.MustRun("chaos", "heal") // The remedy is a correction of the clocks.
	n.expectRecovery()
}

func TestHalt(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: light_client")
	n.MustRun("chaos", "halt", "A", "B")
	n.sendMessage()
	n.waitForCause(health.KindLink, health.CauseBatchesRefused, "`hopgate chaos heal` resumes it")
	n.waitForCause(health.KindStream, health.CauseBatchesRefused, "B refuses the batches")
	n.MustRun("chaos", "heal")
	n.expectRecovery()
}

func TestForgery(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: committee")
	n.MustRun("client", "add", "forger", "--administrator")
	forge := []string{"chaos", "forge", "--path", "A,B", "--client", "forger"}
	n.MustRun(forge...)
	// A later malformed transaction of another client must not make that client the suspect.
	other, err := client.Open(string(n.Directory), client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	if _, err := other.SubmitTransaction(t.Context(), "B", nil); ir.GetCode(err) != ir.CodeMalformed {
		t.Fatalf("an empty transaction gives %v, expected malformed", err)
	}
	n.applyRemedy(n.waitForCause(health.KindEvidence, health.CauseForgery, "submitted by forger"))
	if result := n.Run(forge...); !strings.Contains(result.Stderr, "revoked") {
		t.Errorf("after the remedy, forge gives %+v", result)
	}
	n.expectRecovery()
}

func TestFalseClaim(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: optimistic, challenge_window_ms: 2000")
	n.MustRun("chaos", "false-claim", "--from", "A", "--to", "B")
	n.applyRemedy(n.waitForCause(health.KindEvidence, health.CauseFalseClaim, "signed a false claim"))
	n.expectRecovery()
}

func TestStorm(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: light_client")
	ctx, stopStorm := context.WithCancel(t.Context())
	defer stopStorm()
	storm := n.NewCommand(ctx, "chaos", "storm", "--ledger", "B", "--rate", "500", "--duration", "2m")
	if err := storm.Start(); err != nil {
		t.Fatal(err)
	}
	testnet.WaitUntil(t, "the storm has captured a batch", func() bool {
		n.sendMessage("--wait")
		return strings.Contains(n.Run("health").Stdout, "already accepted")
	})
	n.waitForCause(health.KindEvidence, health.CauseRepeatedBatches, "operator-tool submits")
	stopStorm()
	_ = storm.Wait() // It was killed, which is the remedy.
	n.expectRecovery()
}

func TestExpiredCertificates(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: light_client")
	relayer := n.listAgents("relayer")[0]
	n.MustRun("client", "add", "expiring")
	n.MustRun("down", "A-r4")
	// A process loads the certificate at its next handshake, which health causes.
	n.MustRun("certificate", "renew", "A-r4", "B-r1", relayer, "expiring", "--validity", "12s")
	n.waitForCause(health.KindProcess, health.CauseCertificateExpiring, "B-r1")
	for _, name := range []string{"A-r4", "B-r1", relayer} {
		n.applyRemedy(n.waitForCause(health.KindProcess, health.CauseCertificateExpired, name))
	}
	result := n.Run("health", "--client", "expiring")
	if !strings.Contains(result.Stderr, "`hopgate certificate renew expiring`") {
		t.Errorf("health with an expired client certificate printed %q", result.Stderr)
	}
	n.MustRun("certificate", "renew", "expiring")
	n.waitForOnlyCause("", "--client", "expiring")
	n.expectRecovery()
}

func TestMonitorRoleAndRevokedClient(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: light_client")
	n.MustRun("client", "add", "prometheus", "--role", "monitor")
	n.MustRun("chaos", "clock", "B-r2")
	n.waitForCause(health.KindProcess, health.CauseClockOffset, "B-r2", "--client", "prometheus")
	n.waitForOnlyCause(health.CauseClockOffset, "--client", "prometheus")
	secrets, err := n.Directory.LoadClient("prometheus")
	if err != nil {
		t.Fatal(err)
	}
	n.MustRun("client", "revoke", "prometheus")
	for _, process := range n.LoadRegistry().Records().Processes {
		testnet.WaitUntil(t, process.Name+" refuses the revoked client its report", func() bool {
			result := probe.Fetch(t.Context(), process.Address, secrets.Credentials.ClientConfig(process.Name))
			return errors.Is(result.Err, io.EOF)
		})
	}
	n.waitForCause(health.KindLedger, health.CauseUnauthorized, "revoked", "--client", "prometheus")
}

func TestKnownIssueOldDiskIsNotNamedAfterTheLeadersRestart(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "protocol: light_client")
	n.MustRun("chaos", "snapshot", "B-r2")
	for range 3 {
		n.sendMessage("--wait")
	}
	n.MustRun("chaos", "rollback", "B-r2")
	n.MustRun("down", "B")
	n.MustRun("up", "B")
	n.expectRecovery()
	knownissue.Expect(t, !strings.Contains(n.Run("health", "--json").Stdout, string(health.CauseDiskOld)),
		"health does not name an old disk if the leader that got its acknowledgements has restarted")
}
