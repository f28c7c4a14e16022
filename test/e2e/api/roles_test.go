//go:build long

package api_test

import (
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/api"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
)

func TestRolesLimitClients(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: twoLedgers + "clients: [{name: auditor, role: reader}]"})
	network.MustRun("client", "add", "prometheus", "--role", "monitor")
	network.MustRun(strings.Fields("send --from A --to B --payload secret --wait")...)
	for command, expectedText := range map[string]string{
		"--client prometheus health":                           "",
		"--client prometheus inbox --ledger B":                 "needs the role reader",
		"--client prometheus proof A/B/inbox/1":                "needs the role reader",
		"--client prometheus send --from A --to B --payload x": "needs the role writer",
		"--client auditor inbox --ledger B":                    "",
		"--client auditor proof A/B/inbox/1":                   "",
		"--client auditor send --from A --to B --payload x":    "needs the role writer",
		"client role auditor owner":                            `role is "owner"`,
		"client role nobody reader":                            "unknown or revoked",
	} {
		expectCommand(t, network, command, expectedText)
	}
	current, leaderName := network.LoadRegistry(), network.WaitForLeader("A")
	monitor, reader := newCaller(t, network, "prometheus", leaderName), newCaller(t, network, "auditor", leaderName)
	reader.expect(t, "ListUnsettled", `{"destination":"C"}`, http.StatusNotFound, "no ledger has that name")
	reader.expect(t, "ListUnsettled", `{"application":"Inbox"}`, http.StatusNotFound, "no application has that name")
	monitor.expect(t, api.MetricsPath, "", http.StatusOK, "hopgate_replica_term")

	// The state machine refuses what the monitor signed, whoever submits it.
	transaction := &ir.ClientTransaction{
		Ledger: 1, Sender: monitor.Name, Sequence: 1, ValidUntil: ir.Time(time.Now().Add(time.Hour).UnixMilli()),
		Operations: []ir.Operation{&ir.Call{Application: "governance", Input: []byte(`{"method":"vote"}`)}},
	}
	digest, _ := transaction.Hash(current.Network())
	transaction.Signature = monitor.Key.Sign(digest)
	newCaller(t, network, "admin", leaderName).
		expect(t, "Submit", encodeSubmission(transaction), http.StatusForbidden, "has the role monitor")

	network.MustRun("client", "add", "shop")
	writer, administrator := newCaller(t, network, "shop", leaderName), newCaller(t, network, "admin", leaderName)
	for _, evidence := range []ir.Transaction{
		&ir.Delivery{}, &ir.CursorTransaction{}, &ir.SkipTransaction{}, &ir.ProtocolTransaction{},
		&ir.CheckpointTransaction{}, &ir.StreamEndsTransaction{},
	} {
		writer.expect(t, "Submit", encodeSubmission(evidence), http.StatusForbidden, "needs the role administrator")
	}
	administrator.expect(t, "Submit", encodeSubmission(&ir.Delivery{}), http.StatusBadRequest, "malformed")

	// The agents' port serves batches with their payloads after a hello. A client gets only a health report.
	address := current.GetProcess(leaderName).Address
	connection, err := tls.Dial("tcp", address, monitor.Credentials.ClientConfig(leaderName))
	mustSucceed(t, err)
	defer connection.Close()
	mustSucceed(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	received, _ := io.ReadAll(connection) // The replica closes the socket without a TLS alert.
	var report struct{ Version int }
	if err := json.Unmarshal(received, &report); err != nil || report.Version == 0 {
		t.Errorf("the agents' port sent a monitor %.200q, expected only a report", received)
	}

	stream, err := hopgatev1connect.NewLedgerServiceClient(reader.http, reader.url).
		FollowInbox(t.Context(), connect.NewRequest(&hopgatev1.FollowInboxRequest{}))
	if err != nil || !stream.Receive() {
		t.Fatal("a reader gets no heartbeat: ", err)
	}
	defer stream.Close()
	network.MustRun("client", "role", "auditor", "monitor")
	for stream.Receive() {
	}
	if connect.CodeOf(stream.Err()) != connect.CodePermissionDenied {
		t.Errorf("the stream of a reader that became a monitor ended with %v", stream.Err())
	}
	network.MustRun("client", "role", "auditor", "Writer")
	expectCommand(t, network, "--client auditor send --from A --to B --payload x", "")
	reader.expect(t, api.ProfilePath+"goroutine", "", http.StatusForbidden, "needs the role administrator")
	newCaller(t, network, "admin", leaderName).expect(t, api.ProfilePath+"goroutine", "", http.StatusOK, "")
}
