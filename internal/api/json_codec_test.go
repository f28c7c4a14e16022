package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/proto/hopgate/v1/hopgatev1connect"
	"github.com/fallowmere/hopgate/registry"
)

func TestJSONRequestWithAnUnknownKeyIsRefused(t *testing.T) {
	f := newReadFixture(t)
	f.GetNewestRegistry = func() *registry.Registry { return f.network.Registry }
	for _, contentType := range []string{"application/json", "application/json; charset=utf-8"} {
		for body, expected := range map[string]struct {
			status int
			text   string
		}{
			`{"id":"A/B/inbox/1"}`:               {http.StatusOK, "executed"},
			`{"id":"A/B/inbox/1","digets":"ab"}`: {http.StatusBadRequest, "digets"},
		} {
			request := newClientRequest(t, "admin", hopgatev1connect.LedgerServiceGetDestinationStatusProcedure, body)
			request.Header.Set("Content-Type", contentType)
			response := httptest.NewRecorder()
			f.newHandler().ServeHTTP(response, request)
			if response.Code != expected.status || !strings.Contains(response.Body.String(), expected.text) {
				t.Errorf("%s as %s got %d %s, expected %v", body, contentType, response.Code, response.Body, expected)
			}
		}
	}
}
