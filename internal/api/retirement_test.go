package api

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
	"github.com/fallowmere/hopgate/registry"
)

// addUninstalledRevision gives the process a revision with changes, which its ledger lacks.
func (f *readFixture) addUninstalledRevision(t *testing.T, changes registry.Records) {
	t.Helper()
	newest, err := f.network.Registry.Apply(f.network.SignRevision(changes).Revision)
	if err != nil {
		t.Fatal(err)
	}
	f.GetNewestRegistry = func() *registry.Registry { return newest }
}

func TestLowerRoleAppliesBeforeTheLedgerInstallsIt(t *testing.T) {
	f := newReadFixture(t)
	record := *f.network.Registry.GetClient("admin")
	record.SetRole(registry.ClientMonitor)
	f.addUninstalledRevision(t, registry.Records{Clients: []registry.Client{record}})
	response := httptest.NewRecorder()
	f.newHandler().ServeHTTP(response, newClientRequest(t, "admin", hopgatev1connect.LedgerServiceReadInboxProcedure, "{}"))
	if response.Code != http.StatusForbidden {
		t.Errorf("the response is %d %s, expected 403", response.Code, response.Body)
	}
}

func TestRetiredLedgerTakesNoWriteBeforeItInstallsItsRevisions(t *testing.T) {
	f := newReadFixture(t)
	link := f.network.Registry.Records().Links[0]
	link.Removed = true
	f.addUninstalledRevision(t, registry.Records{
		Links: []registry.Link{link}, PhaseChange: &registry.PhaseChange{Ledger: f.Ledger, Phase: registry.PhaseRetired},
	})
	f.Replica = deposedReplica{Replica: f.replica, machine: f.replica.machine, body: &idleBody{}}
	c := f.newCaller(keys.Identity{Kind: keys.KindClient, Name: "admin"}, procedure{role: registry.ClientWriter}, &http.Request{})
	var answer submission
	f.submit(c, (&ir.ClientTransaction{Operations: []ir.Operation{&ir.Send{}}}).Encode(), func(given submission) { answer = given })
	if answer.err == nil || answer.err.Code != ir.CodeOverloaded {
		t.Errorf("the refusal is %v, expected the code overloaded", answer.err)
	}
}
