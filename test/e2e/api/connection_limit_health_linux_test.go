//go:build long

package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/api"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestHealthOfAClientAtItsConnectionLimitIsUnknown(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Topology: `
ledgers: [{name: A, replicas: 4, finality_delay_ms: 50}, {name: B, replicas: 4, finality_delay_ms: 50}]
links: [{between: [A, B], protocol: light_client}]`})
	replicas := []string{"A-r1", "A-r2", "A-r3", "A-r4"}
	for _, replica := range replicas {
		restartWithFileLimit(t, network, replica, 1024)
	}
	network.MustRun("send", "--from", "A", "--to", "B", "--payload", "text", "--wait")
	for _, replica := range replicas {
		for statusCode := 0; statusCode != http.StatusTooManyRequests; {
			admin := newCaller(t, network, "admin", replica)
			response, err := admin.http.Get(admin.url + api.HealthPath)
			mustSucceed(t, err)
			_, err = io.Copy(io.Discard, response.Body)
			mustSucceed(t, err)
			mustSucceed(t, response.Body.Close())
			statusCode = response.StatusCode
		}
	}
	result := network.Run("health", "--json")
	if result.ExitCode != 1 || !strings.Contains(result.Stdout, `"name":"A","status":"unknown","cause":"overloaded"`) {
		t.Errorf("health gave %+v, expected exit status 1 and an unknown ledger A", result)
	}
	for _, text := range []string{`"stuck"`, `"unreachable"`, `(light_client)","status":"ok"`} {
		if strings.Contains(result.Stdout, text) {
			t.Errorf("health printed %s:\n%s", text, result.Stdout)
		}
	}
}
