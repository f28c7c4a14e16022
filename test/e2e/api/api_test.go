//go:build long

package api_test

import (
	"encoding/base64"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fallowmere/hopgate/internal/api"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// caller talks to one replica without the SDK.
type caller struct {
	*netdir.Client
	http *http.Client
	url  string
}

func newCaller(t *testing.T, network *testnet.Network, clientName, replica string) caller {
	secrets, err := network.Directory.LoadClient(clientName)
	mustSucceed(t, err)
	transport := &http.Transport{TLSClientConfig: secrets.Credentials.ClientConfig(replica), ForceAttemptHTTP2: true}
	t.Cleanup(transport.CloseIdleConnections)
	return caller{secrets, &http.Client{Transport: transport, Timeout: time.Minute}, "https://" + network.LoadRegistry().GetProcess(replica).APIAddress}
}

// request posts body to a method, or gets a path.
func (c caller) request(t *testing.T, method, body string) (statusCode int, answer string) {
	var response *http.Response
	var err error
	if strings.HasPrefix(method, "/") {
		response, err = c.http.Get(c.url + method)
	} else {
		response, err = c.http.Post(c.url+"/"+hopgatev1connect.LedgerServiceName+"/"+method, "application/json", strings.NewReader(body))
	}
	mustSucceed(t, err)
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	mustSucceed(t, err)
	return response.StatusCode, string(contents)
}

func (c caller) expect(t *testing.T, method, body string, statusCode int, text string) {
	t.Helper()
	if actual, answer := c.request(t, method, body); actual != statusCode || !strings.Contains(answer, text) {
		t.Errorf("%s %.80s answered %d %s, expected %d and %q", method, body, actual, answer, statusCode, text)
	}
}

func encodeSubmission(transaction ir.Transaction) string {
	return `{"transaction":"` + base64.StdEncoding.EncodeToString(transaction.Encode()) + `"}`
}

func TestAPI(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 20}, {name: B, replicas: 4, finality_delay_ms: 20}]
links: [{between: [A, B], protocol: light_client}]
clients: [{name: alice}]
`})
	current, leaderName, followerName := network.LoadRegistry(), network.WaitForLeader("A"), "A-r2"
	if leaderName == followerName {
		followerName = "A-r1"
	}
	leader, follower := newCaller(t, network, "admin", leaderName), newCaller(t, network, "admin", followerName)
	transaction := &ir.ClientTransaction{
		Ledger: 1, Sender: "admin", Sequence: 1, ValidUntil: ir.Time(time.Now().Add(time.Hour).UnixMilli()),
		Operations: []ir.Operation{&ir.Send{Destination: 2, Application: "inbox"}},
	}
	leader.expect(t, "Submit", encodeSubmission(transaction), http.StatusBadRequest, "invalid_signature")
	digest, _ := transaction.Hash(current.Network())
	transaction.Signature = leader.Key.Sign(digest)
	follower.expect(t, "Submit", encodeSubmission(transaction), http.StatusServiceUnavailable, `"`+leaderName+`"`)
	leader.expect(t, "Submit", encodeSubmission(transaction), http.StatusOK, "A/B/inbox/1")
	follower.expect(t, "GetSourceStatus", `{"id":"A/B/inbox/1"}`, http.StatusOK, "A/B/inbox/1")
	follower.expect(t, "GetSourceStatus", `{"id":"A/B/inbox/2"}`, http.StatusNotFound, "unknown_message")
	follower.expect(t, "GetDestinationStatus", `{"id":"A/B/inbox/1"}`, http.StatusBadRequest, "must go to ledger B")
	follower.expect(t, "FindArrival", `{"link":99}`, http.StatusNotFound, "unknown_link")
	follower.expect(t, "ListArrivals", `{"link":99}`, http.StatusNotFound, "unknown_link")
	follower.expect(t, "GetLogBounds", `{}`, http.StatusBadRequest, "LOG_EVENTS")
	follower.expect(t, "ListUnsettled", `{"pageToken":"AAAA"}`, http.StatusBadRequest, "page_token")
	follower.expect(t, "CertifyHistory", `{"index":7}`, http.StatusBadRequest, "index is 7")
	follower.expect(t, "Query", `{"request":"`+strings.Repeat("A", 200<<10)+`"}`, http.StatusTooManyRequests, "larger than")
	follower.expect(t, api.HealthPath, "", http.StatusOK, `"leader":false,"leader_name":"`+leaderName+`"`)

	service := hopgatev1connect.NewLedgerServiceClient(follower.http, follower.url, connect.WithGRPC())
	if overview, err := service.GetOverview(t.Context(), connect.NewRequest(&hopgatev1.GetOverviewRequest{})); err != nil || overview.Msg.Totals.Saved != 1 {
		t.Errorf("over gRPC the overview is %v with the error %v", overview, err)
	} else if actual := overview.Header().Get(hopgatev1.LeaderHeader); actual != leaderName {
		t.Errorf("%s is %q, expected %q", hopgatev1.LeaderHeader, actual, leaderName)
	}

	for text, isValid := range map[string]bool{"1700000000000": true, "-1": false, "now": false} {
		request := connect.NewRequest(&hopgatev1.GetOverviewRequest{})
		request.Header().Set(hopgatev1.ClientTimeHeader, text)
		if _, err := service.GetOverview(t.Context(), request); (err == nil) != isValid || !isValid && connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%s: %s gives the error %v", hopgatev1.ClientTimeHeader, text, err)
		}
	}

	authority, err := network.Directory.LoadAuthority()
	mustSucceed(t, err)
	mustSucceed(t, network.Directory.SaveClient(authority, "unregistered", signature.NewPrivateKey(signature.Seed{1})))
	newCaller(t, network, "unregistered", followerName).expect(t, "GetOverview", "{}", http.StatusForbidden, "not in this ledger's registry")
	alice := newCaller(t, network, "alice", leaderName)
	stream, err := hopgatev1connect.NewLedgerServiceClient(alice.http, alice.url).FollowInbox(t.Context(), connect.NewRequest(&hopgatev1.FollowInboxRequest{}))
	if err != nil || !stream.Receive() {
		t.Fatal("a registered client gets no heartbeat: ", err)
	}
	defer stream.Close()
	revoked := *current.GetClient("alice")
	revoked.Revoked = true
	signed, err := current.SignRevision("revoke alice", registry.Records{Clients: []registry.Client{revoked}}, network.Directory.GetOperatorKeyring())
	mustSucceed(t, err)
	leader.expect(t, "Submit", encodeSubmission(&ir.RevisionTransaction{Revision: signed}), http.StatusOK, "")
	for stream.Receive() {
	}
	if code := connect.CodeOf(stream.Err()); code != connect.CodePermissionDenied {
		t.Errorf("a revoked client's stream ended with %v", stream.Err())
	}
	for _, method := range []string{"Submit", "ReadInbox", "GetReplicaStatus", api.HealthPath, api.MetricsPath, netdir.StatusPath, "/debug/pprof/heap"} {
		alice.expect(t, method, "{}", http.StatusForbidden, "revoked")
	}

	for _, name := range current.GetValidators(1).Members {
		if name != followerName {
			network.KillProcesses(name)
		}
	}
	follower.expect(t, api.HealthPath, "", http.StatusServiceUnavailable, "unavailable")
}

func TestRecoveringReplicaShowsClientsOnlyThatItRecovers(t *testing.T) {
	const replica = "alpha-r1"
	network := testnet.Start(t, testnet.Options{})
	for _, command := range []string{"client add early", "client add late", "client revoke early", "down " + replica, "client revoke late", "down"} {
		network.MustRun(strings.Fields(command)...)
	}
	// The replica was down during the last revision, so its own host would lack that file.
	revisions, err := filepath.Glob(filepath.Join(network.Directory.GetRevisionsDirectory(), "*.revision"))
	mustSucceed(t, err)
	mustSucceed(t, os.Remove(revisions[len(revisions)-1]))
	process := network.NewCommand(t.Context(), "run", replica)
	mustSucceed(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The test's context kills it.
	early, late := newCaller(t, network, "early", replica), newCaller(t, network, "late", replica)
	testnet.WaitUntil(t, replica+" listens", func() bool {
		state, err := network.Directory.GetProcessState(replica)
		return err == nil && state.Listening
	})

	for method, expected := range map[string]string{
		"GetReplicaStatus": `{"recovering":true}`,
		api.HealthPath:     `{"leader":false,"leader_name":"","height":0,"recovering":true,`,
		api.MetricsPath:    "hopgate_replica_diverged0hopgate_replica_leader0hopgate_replica_recovering1",
		netdir.StatusPath: `{"name":"alpha-r1","pid":0,"leader":false,"state":"recovering","term":0,"height":0,` +
			`"rules_version":0,"applications":null,"application_versions":null,"min_rules_version":0}`,
	} {
		early.expect(t, method, "{}", http.StatusForbidden, "revoked")
		_, answer := late.request(t, method, "{}")
		if actual := regexp.MustCompile(`#.*|"error":.*|\s`).ReplaceAllString(answer, ""); actual != expected {
			t.Errorf("%s answered %.300s, expected %s", method, actual, expected)
		}
	}
	late.expect(t, "/debug/pprof/heap", "", http.StatusServiceUnavailable, "recovering")
}
