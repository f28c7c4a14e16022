//go:build long

package messages_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/internal/testnet/audited"
	"github.com/fallowmere/hopgate/ir"
)

// waitForBacklog returns once id and all messages that load has saved by then are settled, or at deadline.
func waitForBacklog(n *audited.Network, load *audited.Load, id ir.MessageID, deadline time.Time) {
	waitForMessage := func(id ir.MessageID) {
		for time.Now().Before(deadline) && n.GetMessage(id).SettledAt.IsZero() {
			time.Sleep(audited.LoadInterval)
		}
	}
	waitForMessage(id)
	for _, saved := range load.ListIDs() {
		waitForMessage(saved)
	}
}

// Each fault lasts until a message that was saved during it has settled.
func TestRerouteAroundFaultyHub(t *testing.T) {
	t.Parallel()
	for _, fault := range []struct {
		name   string
		inject func(n *audited.Network) (undo func())
		// maxResendDelay is how long the source may wait for a path that it takes to be only slow.
		maxResendDelay time.Duration
	}{
		{"dead", func(n *audited.Network) func() {
			n.KillProcesses("hub-r1", "hub-r2", "hub-r3", "hub-r4")
			return func() { n.MustRun("up") }
		}, 0},
		{"drops everything", func(n *audited.Network) func() { return n.HaltLink("hub", "beta", false) }, 0},
		{"drops only acknowledgements", func(n *audited.Network) func() { return n.HaltLink("hub", "alpha", true) }, 0},
		{"passes one packet per second", func(n *audited.Network) func() {
			n.MustRun("link", "set", "hub", "beta", "--rate-limit", "1")
			return func() { n.MustRun("link", "set", "hub", "beta", "--rate-limit", "0") }
		}, 2 * time.Minute},
	} {
		t.Run(fault.name, func(t *testing.T) {
			n := audited.Start(t, audited.Topology)
			load := n.StartLoad("alpha", "beta")
			if transit := n.GetTransit(n.WaitForNextID(load)); transit != "hub" {
				t.Fatalf("the first path is through %s, expected hub", transit)
			}
			undo := fault.inject(n)
			injectedAt := time.Now()
			// These messages exceed what the rate limit's burst passes.
			var id ir.MessageID
			for range 10 {
				id = n.WaitForNextID(load)
			}
			waitForBacklog(n, load, id, injectedAt.Add(fault.maxResendDelay))
			message := n.WaitForSettlement(id)
			t.Logf("after the fault, a new message executed in %s (through %s) and settled in %s",
				message.DecidedAt.Sub(injectedAt).Round(time.Millisecond), n.GetTransit(id), message.SettledAt.Sub(injectedAt).Round(time.Millisecond))
			if transit := n.GetTransit(n.WaitForNextID(load)); transit != "bypass" {
				t.Errorf("the path during the fault is through %s, expected bypass", transit)
			}
			undo()
			// The hub's links are FIFO, so a message through it follows all the attempts that it held.
			n.RequireVerdict(ir.VerdictExecuted, n.SendMessage("alpha", client.Message{Destination: "beta", Path: []string{"alpha", "hub", "beta"}}))
			n.FinishLoads(load)
			if report := n.RequireCleanAudit(); report.Retries == 0 {
				t.Error("the source made no retry")
			}
		})
	}
}

func TestRerouteOrderedGap(t *testing.T) {
	t.Parallel()
	n := audited.Start(t, audited.Topology)
	load := n.StartLoad("bypass", "beta")
	throughHub, throughBypass := []string{"alpha", "hub", "beta"}, []string{"alpha", "bypass", "beta"}
	sendOrdered := func(channel string, path []string, timeout time.Duration) ir.MessageID {
		return n.SendMessage("alpha", client.Message{Destination: "beta", Channel: channel, Ordered: true, Path: path, Timeout: timeout})
	}
	undo := n.HaltLink("hub", "beta", true)
	pinned, afterPinned := sendOrdered("pinned", throughHub, 0), sendOrdered("pinned", throughBypass, 0)
	routed, afterRouted := sendOrdered("routed", nil, 0), sendOrdered("routed", throughBypass, 0)
	const timeout = 10 * time.Second
	expiring, afterExpiring := sendOrdered("expiring", throughHub, timeout), sendOrdered("expiring", throughBypass, 0)

	n.WaitForBlocker(afterPinned, client.BlockedByPredecessor)
	n.RequireVerdict(ir.VerdictExecuted, sendOrdered("other", throughBypass, 0), routed, afterRouted)
	n.RequireVerdict(ir.VerdictExpired, expiring)
	n.RequireVerdict(ir.VerdictChannelClosed, afterExpiring)
	n.WaitForBlocker(afterPinned, client.BlockedByPredecessor)
	testnet.WaitUntil(t, "health reports a problem", func() bool { return n.Run("health").ExitCode == 1 })
	n.RequireFailure(1, "pinned", "health")

	undo()
	n.RequireVerdict(ir.VerdictExecuted, pinned, afterPinned)
	n.FinishLoads(load)
	n.RequireCleanAudit()
}
