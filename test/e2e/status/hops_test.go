//go:build long

package status_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestCancellationDoesNotShowTheHopsOfTheDelivery(t *testing.T) {
	f := startFixture(t, triangleTopology)
	f.runCommand("link pause 2")
	const send = "send --from a --to c --payload x --ordered --channel orders --path "
	first, second := f.runCommand(send+"a,b,c"), f.runCommand(send+"a,c")
	f.waitForOutput("status "+second, "channel_predecessor")
	f.expectOutput("messages --ledger a", 0, "waits for "+first)
	f.runCommand("link pause 6")
	f.runCommand("cancel " + second)
	view := f.readMessage(second)
	if view.Attempts[len(view.Attempts)-1].Kind != "cancel" || view.Hops[0].Passed || view.Hops[0].Receipt != "" {
		t.Errorf("the status is %+v, expected a cancellation that waits at hop 1", view)
	}
}

func TestPausedLinkBehindAStoppedLedgerIsTheBlocker(t *testing.T) {
	f := startFixture(t, triangleTopology)
	f.runCommand("link pause 4")
	id := f.runCommand("send --from a --to c --payload x --path a,b,c")
	f.waitForOutput("--json status "+id, `"at":"b"`)
	f.runCommand("down b")
	view := f.readMessage(id)
	if view.BlockedBy != client.BlockedByLink || !strings.Contains(view.Reason, "b->c") ||
		!view.Hops[0].Unknown || view.Hops[1].Unknown {
		t.Errorf("the status is %+v, expected an unknown hop 1 and the link b->c as the blocker", view)
	}
	f.expectOutput("status "+id, 0, "a or a later ledger")
}

func TestHopHasTheWindowOfItsOwnLink(t *testing.T) {
	f := startFixture(t, `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}, {name: b, replicas: 4, finality_delay_ms: 50}]
links: [{between: [a, b], protocol: optimistic, challenge_window_ms: 2000}]`)
	f.runCommand("send --from a --to b --payload x --wait")
	f.runCommand("link pause 2")
	id := f.runCommand("send --from a --to b --payload x --path a,b")
	if hop := f.readMessage(id).Hops[0]; !hop.WindowEnd.IsZero() {
		t.Errorf("the hop on a paused link is %+v, expected no countdown", hop)
	}
	f.runCommand("link remove 2")
	f.runCommand("link add a b --protocol optimistic --challenge-window 60s")
	f.sdk.RefreshRegistry(t.Context())
	if hop := f.readMessage("a/b/inbox/1").Hops[0]; hop.WindowMs != 2000 {
		t.Errorf("the hop is %+v, expected the window of the removed link, 2000 ms", hop)
	}
}

func TestStatusFollowsARestartedWindow(t *testing.T) {
	f := startFixture(t, `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 50}, {name: b, replicas: 4, finality_delay_ms: 50}]
links: [{between: [a, b], protocol: optimistic, challenge_window_ms: 600000}]`)
	id := f.runCommand("send --from a --to b --payload x")
	testnet.WaitUntil(t, "b has the claim", func() bool {
		overview, _ := f.sdk.GetOverview(t.Context(), "b")
		return client.FindInboundLink(overview, 2).GetCounters()["claims"] > 0
	})
	f.backUpLedger("b")
	minWindowEnd := time.Now().Add(10 * time.Minute)
	f.restoreLedger("b")
	listed := testnet.RunJSON[client.Status](f.Network, "messages", "--ledger", "a")[0]
	view := f.readMessage(id)
	for _, end := range []time.Time{view.Hops[0].WindowEnd, view.ExpectedBy, listed.ExpectedBy} {
		if end.Before(minWindowEnd) {
			t.Errorf("the status %+v has the time %v, expected at least %v", view, end, minWindowEnd)
		}
	}
}
