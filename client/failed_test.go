package client

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/ir"
)

func TestFailureWithAnInvalidApplicationNameIsNotListed(t *testing.T) {
	network := gatewaytest.New(t, 1, `
ledgers: [{name: A, replicas: 4}, {name: B, replicas: 4}]
links: [{between: [A, B], protocol: light_client}]
`)
	sdk := New(Config{Registry: network.Registry})
	defer sdk.Close()
	scan := &failureScan{client: sdk, filter: MessageFilter{Source: "A", Destination: "B"}}
	for application, isExpected := range map[string]bool{"inbox": true, "in/box": false, "": false} {
		id := ir.MessageID{Stream: ir.Stream{Source: 1, Destination: 2, Application: application}, Sequence: 1}
		if status := scan.matchFailure(&ir.Header{ID: id}, ir.VerdictExpired, 1); (status != nil) != isExpected {
			t.Errorf("the application %q has the status %v, expected one: %t", application, status, isExpected)
		}
	}
}
