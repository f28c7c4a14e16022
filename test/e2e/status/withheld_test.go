//go:build long

package status_test

import (
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestWithheldMessageStaysLateAcrossRetriesAndACancellation(t *testing.T) {
	f := startFixture(t, `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}, {name: b, replicas: 4, finality_delay_ms: 50}]
links: [{between: [a, b], protocol: light_client}]`)
	f.runCommand("chaos halt a b")
	var id string
	testnet.WaitUntil(t, "a withholds a message", func() bool {
		id = f.runCommand("send --from a --to b --payload x")
		return strings.Contains(f.runCommand("status "+id), "the source holds it back")
	})
	testnet.WaitUntil(t, id+" is overdue", func() bool { return strings.Contains(f.runCommand("messages --ledger a --overdue"), id) })
	for _, request := range []string{"retry", "retry", "retry", "cancel"} {
		f.runCommand(request + " " + id)
		for name, status := range f.readStatuses(id) {
			if !status.Late || status.BlockedBy != client.BlockedByRelay || !strings.Contains(status.Reason, "the relay over a->b") ||
				status.Cancelling != (request == "cancel") {
				t.Errorf("after %s, %s has %+v, expected a late relay, and a cancellation exactly after cancel", request, name, status)
			}
		}
	}
}
