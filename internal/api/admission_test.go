package api

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/internal/netdir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
	"github.com/fallowmere/hopgate/registry"
)

func newClientRequest(t *testing.T, clientName, target, body string) *http.Request {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, target, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	subject := pkix.Name{CommonName: clientName, OrganizationalUnit: []string{string(keys.KindClient)}}
	chain := []*x509.Certificate{{Subject: subject}}
	request.TLS = &tls.ConnectionState{PeerCertificates: chain, VerifiedChains: [][]*x509.Certificate{chain}}
	return request
}

// listPaths returns the path of every RPC in the schema, and the other paths.
func listPaths() []string {
	paths := []string{HealthPath, MetricsPath, netdir.StatusPath, ProfilePath + "heap"}
	methods := hopgatev1.File_hopgate_v1_ledger_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		paths = append(paths, "/"+hopgatev1connect.LedgerServiceName+"/"+string(methods.Get(index).Name()))
	}
	return paths
}

// The handler behind the admission checks nothing, as a new one might not.
func TestAdmissionEnforcesRolesOnEveryPath(t *testing.T) {
	monitorNames := []string{
		"healthz", "metrics", "process", "GetOverview", "GetReplicaStatus", "ListChannels", "ListRefusals",
		"ListRevisions",
	}
	writerNames := []string{"Submit", "SubmitStream", "heap"}
	f := newReadFixture(t)
	f.GetNewestRegistry = func() *registry.Registry { return f.network.Registry }
	handler := f.addAdmission(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	expectAdmission := func(clientName, target string, isExpected bool) {
		t.Helper()
		response, expectedCode := httptest.NewRecorder(), http.StatusForbidden
		if isExpected {
			expectedCode = http.StatusOK
		}
		if handler.ServeHTTP(response, newClientRequest(t, clientName, target, "{}")); response.Code != expectedCode {
			t.Errorf("%s answers client %s with %d %s, expected %d; check its entry in procedures",
				target, clientName, response.Code, response.Body, expectedCode)
		}
	}
	for role, isAllowed := range map[registry.ClientRole]func(name string) bool{
		registry.ClientMonitor:       func(name string) bool { return slices.Contains(monitorNames, name) },
		registry.ClientReader:        func(name string) bool { return !slices.Contains(writerNames, name) },
		registry.ClientWriter:        func(name string) bool { return name != "heap" },
		registry.ClientAdministrator: func(string) bool { return true },
	} {
		record := registry.Client{Name: string(role), Key: f.network.Registry.GetClient("admin").Key}
		record.SetRole(role)
		f.network.Revise(registry.Records{Clients: []registry.Client{record}})
		for _, target := range listPaths() {
			expectAdmission(record.Name, target, isAllowed(path.Base(target)))
		}
		expectAdmission(record.Name, "/"+hopgatev1connect.LedgerServiceName+"/Unlisted", false)
	}
	expectAdmission("unregistered", hopgatev1connect.LedgerServiceReadInboxProcedure, false)
}

func TestAgentsCertificateReadsNoApplicationData(t *testing.T) {
	f := newReadFixture(t)
	f.GetNewestRegistry = func() *registry.Registry { return f.network.Registry }
	handler := f.addAdmission(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	relayer := f.network.Registry.Records().Ledgers[0].Relayers[0]
	for _, target := range listPaths() {
		for _, name := range []string{relayer, "A-r1", netdir.OperatorTool} {
			request, response, expectedCode := newClientRequest(t, name, target, "{}"), httptest.NewRecorder(), http.StatusOK
			request.TLS.PeerCertificates[0].Subject.OrganizationalUnit = []string{string(keys.KindProcess)}
			if name == relayer && procedures[target].role == registry.ClientReader {
				expectedCode = http.StatusForbidden
			}
			if handler.ServeHTTP(response, request); response.Code != expectedCode {
				t.Errorf("%s answers %s with %d %s, expected %d", target, name, response.Code, response.Body, expectedCode)
			}
		}
	}
}

func TestLaggingReplicaAdmitsAClientWhoseRoleWasRaised(t *testing.T) {
	f := newReadFixture(t)
	record := *f.network.Registry.GetClient("admin")
	record.SetRole(registry.ClientMonitor)
	f.network.Revise(registry.Records{Clients: []registry.Client{record}})
	stale := f.network.Registry
	f.GetNewestRegistry = func() *registry.Registry { return stale }
	record.SetRole(registry.ClientReader)
	f.network.Revise(registry.Records{Clients: []registry.Client{record}})
	response := httptest.NewRecorder()
	f.newHandler().ServeHTTP(response,
		newClientRequest(t, "admin", hopgatev1connect.LedgerServiceReadInboxProcedure, "{}"))
	if response.Code != http.StatusOK {
		t.Errorf("the response is %d %s, expected 200", response.Code, response.Body)
	}
}

func TestErrorsDoNotEchoALongRequest(t *testing.T) {
	f := newReadFixture(t)
	f.GetNewestRegistry = func() *registry.Registry { return f.network.Registry }
	long := strings.Repeat("é", maxReadSize/4)
	for _, request := range []struct{ target, body, expected string }{
		{hopgatev1connect.LedgerServiceQueryProcedure, `{"application":"` + long + `"}`, "is not in the registry"},
		{hopgatev1connect.LedgerServiceGetSourceStatusProcedure, `{"id":"` + long + `"}`, "invalid_argument"},
		{hopgatev1connect.LedgerServiceReadInboxProcedure, `{"limit":"` + long + `"}`, "invalid value"},
	} {
		response := httptest.NewRecorder()
		f.newHandler().ServeHTTP(response, newClientRequest(t, "admin", request.target, request.body))
		if body := response.Body.String(); len(body) > 5*maxDetailSize || !strings.Contains(body, request.expected) {
			t.Errorf("%s answers with %d bytes, expected a short error with %q: %.200s",
				request.target, len(body), request.expected, body)
		}
	}
}

func TestHandlerPanicIsLoggedAsAnError(t *testing.T) {
	f := newReadFixture(t)
	var log strings.Builder
	f.Logger = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelError}))
	f.GetNewestRegistry = func() *registry.Registry { return f.network.Registry }
	defer func() {
		if recovered := recover(); recovered != any(http.ErrAbortHandler) || !strings.Contains(log.String(), "defect") {
			t.Errorf("the handler ends with %v and logs %q, expected an abort and the panic", recovered, log.String())
		}
	}()
	f.addAdmission(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("defect") })).
		ServeHTTP(httptest.NewRecorder(), newClientRequest(t, "admin", HealthPath, ""))
}

// flushObserver calls onFlush where net/http would wait for the client.
type flushObserver struct {
	http.ResponseWriter
	onFlush func()
}

func (w flushObserver) Flush() { w.onFlush() }

func TestUnreadShortResponsesCountAgainstTheirClient(t *testing.T) {
	f := newReadFixture(t)
	f.GetNewestRegistry = func() *registry.Registry { return f.network.Registry }
	owner, socket := f.limiter.getQuota(keys.Identity{Kind: keys.KindClient, Name: "admin"}), &connection{}
	socket.owner.Store(owner)
	for target, counted := range map[string]*account{
		hopgatev1connect.LedgerServiceReadInboxProcedure: &owner.requestBytes, "/unlisted": &owner.refusals,
	} {
		usedAtFlush, request := 0, newClientRequest(t, "admin", target, "{}")
		f.newHandler().ServeHTTP(flushObserver{httptest.NewRecorder(), func() { usedAtFlush = counted.used }},
			request.WithContext(context.WithValue(t.Context(), connectionKey{}, socket)))
		if usedAtFlush == 0 || counted.used != 0 {
			t.Errorf("%s holds %d during its flush and %d afterwards, expected a reservation and 0",
				target, usedAtFlush, counted.used)
		}
	}
}
