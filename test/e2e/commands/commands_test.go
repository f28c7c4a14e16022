package commands_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

const topology = `
ledgers:
  - {name: A, replicas: 4, finality_delay_ms: 20}
  - {name: X, replicas: 4, finality_delay_ms: 20}
  - {name: B, replicas: 4, finality_delay_ms: 20}
links:
  - {between: [A, X], protocol: committee}
  - {between: [X, B], protocol: light_client}
signers:
  attestor: {size: 3, threshold: 2}
`

func expectFailure(t *testing.T, result testnet.Result, exitCode int, text string) {
	t.Helper()
	if result.ExitCode != exitCode || !strings.Contains(result.Stdout+result.Stderr, text) {
		t.Errorf("got %+v, expected exit status %d and %q", result, exitCode, text)
	}
}

func expectText(t *testing.T, output, text string) {
	t.Helper()
	if !strings.Contains(output, text) {
		t.Errorf("output %q lacks %q", output, text)
	}
}

func TestRouteAndUsageNeedNoRunningNetwork(t *testing.T) {
	network := testnet.Init(t, testnet.Options{Topology: topology})
	expectText(t, network.MustRun("route", "--from", "A", "--to", "B", "--json", "--protocols", "Committee,light_client"),
		`{"path":["A","X","B"],"protocols":["committee","light_client"],"floor_ms":60}`)
	expectFailure(t, network.Run("route", "--from", "A", "--to", "B", "--exclude", "X"), 1, "no_path")
	expectFailure(t, network.Run("route", "--from", "A", "--to", "Z"), 1, "unknown_ledger")
	expectFailure(t, network.Run("route", "--from", "A"), 2, "to")
	expectFailure(t, network.Run("send", "--from", "A", "--to", "B"), 2, "--payload")
	expectFailure(t, network.Run("send", "--batch", "-", "--ordered"), 2, "--ordered")
	expectFailure(t, network.Run("proof", "A/B/inbox/1", "--format", "xml"), 2, "--format")
	expectFailure(t, network.Run("status", "A/B/1"), 1, "source/destination/application/sequence")
	expectFailure(t, network.Run("health"), 1, "no replica answers")
	result := network.Run("send", "--from", "A", "--to", "B", "--payload", "x", "--request-timeout", "200ms")
	if expectFailure(t, result, 1, "ledger A does not answer"); strings.Contains(result.Stderr, "fate unknown") {
		t.Errorf("a send that reached no replica has an unknown fate: %s", result.Stderr)
	}
}

func TestCommands(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: topology})
	t.Run("journey", func(t *testing.T) { checkJourney(t, network) })
	t.Run("batch", func(t *testing.T) { checkBatch(t, network) })
	t.Run("application", func(t *testing.T) { checkApplication(t, network) })
	t.Run("output errors", func(t *testing.T) { checkOutputErrors(t, network) })
	t.Run("bad keyed lines", func(t *testing.T) { checkBadKeyedLines(t, network) })
	t.Run("outage", func(t *testing.T) { checkOutage(t, network) })
}

func checkJourney(t *testing.T, network *testnet.Network) {
	send := []string{"send", "--from", "A", "--to", "B", "--idempotency-key", "key", "--payload"}
	status := testnet.RunJSON[client.Status](network, append(send, "red\x1b[31m", "--wait")...)[0]
	if status.State != client.StateExecuted || len(status.Hops) != 2 || status.Hops[1].Link != (client.Link{From: "X", To: "B", Protocol: "light_client"}) || status.Hops[1].Receipt == "" {
		t.Fatalf("status is %+v", status)
	}
	expectText(t, network.MustRun(append(send, "red\x1b[31m")...), status.ID+"\n")
	expectFailure(t, network.Run(append(send, "other")...), 1, "idempotency_conflict")
	expectText(t, network.MustRun("status", status.ID), "A->X (committee)")
	expectFailure(t, network.Run("status", "A/B/inbox/999"), 1, "unknown_message")
	for _, format := range []string{"json", "binary"} {
		network.MustRun("verify", testnet.WriteFile(t, "proof", network.MustRun("proof", status.ID, "--format", format)))
	}
	expectText(t, network.MustRun("inbox", "--ledger", "B"), `"red\x1b[31m"`)
	network.MustRun("inbox", "--ledger", "B", "--commit", "1")
	if entries := testnet.RunJSON[client.InboxEntry](network, "inbox", "--ledger", "B"); len(entries) != 0 {
		t.Errorf("the inbox has %v after its commit", entries)
	}
	expectFailure(t, network.Run("send", "--from", "A", "--to", "B", "--payload-file", testnet.WriteFile(t, "large", strings.Repeat("x", 256<<10+1))), 1, "too_large")
	expectText(t, network.MustRun("refusals", "--ledger", "B"), "CLAIMED ID")
}

func checkBatch(t *testing.T, network *testnet.Network) {
	const validCount = 2500
	input := "\ufeff" + `{"source":"B","destination":"A","payload":"x","timeout_ms":1}` + "\r\n\r\n" + `{"source":"Z","destination":"A","payload":"x"}` + "\r\n"
	for index := range validCount {
		input += fmt.Sprintf(`{"source":"B","destination":"A","payload":"%d","ordered":true,"channel":"c","path":["B","X","A"]}`+"\r\n", index)
	}
	result := network.RunWithInput(input+`{"source":"B","destination":"A","payload":"x","chanel":"c"}`, "send", "--batch", "-", "--json")
	lines := strings.Split(strings.TrimSpace(result.Stdout), "\n")
	if expectFailure(t, result, 1, "3 of 2503"); len(lines) != validCount+3 {
		t.Fatalf("the batch printed %d lines", len(lines))
	}
	expectText(t, lines[0], "line 1: deadline_too_short")
	expectText(t, lines[1], "line 3: unknown_ledger")
	expectText(t, lines[validCount+2], `line 2504: invalid_argument: unknown field \"chanel\"`)
	follower := network.NewCommand(t.Context(), "inbox", "--ledger", "A", "--follow", "--json")
	output, err := follower.StdoutPipe()
	if err != nil || follower.Start() != nil {
		t.Fatal("inbox --follow does not start: ", err)
	}
	t.Cleanup(func() { _ = follower.Wait() }) // The end of the test kills it.
	decoder := json.NewDecoder(bufio.NewReader(output))
	for index := range validCount {
		var entry client.InboxEntry
		if err := decoder.Decode(&entry); err != nil || string(entry.Payload) != fmt.Sprint(index) || !strings.Contains(lines[index+2], `"`+entry.ID+`"`) {
			t.Fatalf("entry %d is %+v (%v), and its batch line is %s", index, entry, err, lines[index+2])
		}
	}
	if count := len(testnet.RunJSON[client.InboxEntry](network, "inbox", "--ledger", "A", "--after", "100")); count != validCount-100 {
		t.Errorf("the inbox has %d entries after cursor 100", count)
	}
}

func checkApplication(t *testing.T, network *testnet.Network) {
	for range 2 {
		network.MustRun("call", "--ledger", "A", "--app", "lending", "--idempotency-key", "mint", "--input", `{"method":"mint","account":"admin","amount":731}`)
	}
	expectText(t, network.MustRun("query", "--ledger", "A", "--app", "lending", "--json", "--input", `{"method":"balance","account":"admin"}`), "731")
	expectFailure(t, network.Run("call", "--ledger", "A", "--app", "lending", "--input", "{"), 1, "application_error")
	expectFailure(t, network.Run("query", "--ledger", "A", "--app", "missing"), 1, "unknown_application")
}

func checkOutage(t *testing.T, network *testnet.Network) {
	network.KillProcesses("X-r4")
	testnet.WaitUntil(t, "health reports only the dead replica", func() bool {
		result := network.Run("health")
		return result.ExitCode == 0 && strings.Contains(result.Stdout, "X-r4 does not answer")
	})
	expectFailure(t, network.Run("health", "--strict"), 1, "degraded")
	network.MustRun("down", "B")
	id := strings.TrimSpace(network.MustRun("send", "--from", "A", "--to", "B", "--payload", "late"))
	testnet.WaitUntil(t, "the message waits at X", func() bool {
		status := testnet.RunJSON[client.Status](network, "status", id)[0]
		if status.State != client.StatePending {
			t.Fatalf("status is %+v while the destination is down", status)
		}
		return status.At == "X" && status.BlockedBy == client.BlockedByUnreachable && !status.ExpectedBy.IsZero() && status.Hops[0].Passed
	})
	if !slices.ContainsFunc(testnet.RunJSON[client.Status](network, "messages", "--ledger", "A"), func(status client.Status) bool { return status.ID == id }) {
		t.Errorf("messages does not list %s", id)
	}
	expectFailure(t, network.Run("health"), 1, "stuck")
	network.MustRun("retry", id, "--path", "A,X,B")
	network.MustRun("cancel", id)
	network.MustRun("up")
	// The first attempt is ahead of the cancel attempt on the only path.
	if status := testnet.RunJSON[client.Status](network, "status", id, "--wait")[0]; status.State != client.StateExecuted {
		t.Errorf("status is %+v", status)
	}
	network.MustRun("down", "X")
	result := network.Run("send", "--from", "A", "--to", "B", "--payload", "x", "--timeout", "1s", "--wait", "--json")
	expectFailure(t, result, 1, `"status":"failed","reason":"expired"`)
}
