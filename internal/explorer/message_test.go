package explorer

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestUploadedProofMustBeOfTheExpectedMessage(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: testnet.PairTopology})
	handler := openHandler(t, network)
	sent := testnet.RunJSON[client.Status](network, "send", "--from", "alpha", "--to", "beta", "--payload", "hello", "--wait")[0]
	otherDigest := strings.Repeat("ab", 32)
	journey, conflict := network.MustRun("proof", sent.ID), network.MustRun("proof", sent.ID, "--digest", otherDigest)
	for _, test := range []struct{ method, path, proof, expectedVerdict string }{
		{"POST", "verify", journey, "executed"},
		{"POST", "verify?digest=" + sent.Digest, journey, "executed"},
		{"POST", "verify?digest=" + otherDigest, journey, ""},
		{"POST", "verify?id=alpha/beta/inbox/2", journey, ""},
		{"POST", "verify", conflict, ""},
		{"POST", "verify?id=" + sent.ID, conflict, ""},
		{"POST", "verify?digest=" + otherDigest, conflict, ""},
		{"POST", "verify?id=" + sent.ID + "&digest=" + sent.Digest, conflict, ""},
		{"POST", "verify?id=" + sent.ID + "&digest=" + otherDigest, conflict, "id_conflict"},
		{"GET", "evidence?id=" + sent.ID, "", "executed"},
		{"GET", "evidence?id=" + sent.ID + "&digest=" + otherDigest, "", "id_conflict"},
	} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(test.method, "http://localhost/api/"+test.path, strings.NewReader(test.proof)))
		var result struct{ Verdict string }
		if err := json.Unmarshal(response.Body.Bytes(), &result); err != nil || response.Code != http.StatusOK || result.Verdict != test.expectedVerdict {
			t.Errorf("%s: got %d %s, expected the verdict %q", test.path, response.Code, response.Body, test.expectedVerdict)
		}
	}
}

func TestPagesIncludeARetiredLedger(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Topology: testnet.PairTopology})
	network.MustRun("send", "--from", "beta", "--to", "alpha", "--payload", "hello", "--wait")
	network.MustRun("ledger", "retire", "beta")
	handler := openHandler(t, network)
	waitForText := func(path, expected string) {
		testnet.WaitUntil(t, path+" has "+expected, func() bool {
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, httptest.NewRequest("GET", "http://localhost/api/"+path, nil))
			return strings.Contains(response.Body.String(), expected)
		})
	}
	waitForText("all", "beta/alpha/inbox/1")
	waitForText("network", `"retired_ledgers":[{"name":"beta"`)
	network.MustRun("down", "beta")
	for _, path := range []string{"all", "messages", "refusals"} {
		waitForText(path, `"missing":["beta"]`)
	}
}
