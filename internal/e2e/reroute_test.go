package e2e_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/testnet"
	"github.com/fallowmere/hopgate/ir"
)

// Each fault lasts until a message that was saved during it has settled.
func TestRerouteAroundFaultyHub(t *testing.T) {
	t.Parallel()
	for _, fault := range []struct {
		name   string
		inject func(n *auditedNetwork) (undo func())
	}{
		{"dead", func(n *auditedNetwork) func() {
			n.KillProcesses("hub-r1", "hub-r2", "hub-r3", "hub-r4")
			return func() { n.MustRun("up") }
		}},
		{"drops everything", func(n *auditedNetwork) func() { return n.haltLink("hub", "beta", false) }},
		{"drops only acknowledgements", func(n *auditedNetwork) func() { return n.haltLink("hub", "alpha", true) }},
		{"passes one packet per second", func(n *auditedNetwork) func() {
			n.MustRun("link", "set", "hub", "beta", "--rate-limit", "1")
			return func() { n.MustRun("link", "set", "hub", "beta", "--rate-limit", "0") }
		}},
	} {
		t.Run(fault.name, func(t *testing.T) {
			n := startAuditedNetwork(t, auditedTopology)
			load := n.startLoad("alpha", "beta")
			if transit := n.getTransit(n.waitForNextID(load)); transit != "hub" {
				t.Fatalf("the first path is through %s, expected hub", transit)
			}
			undo := fault.inject(n)
			injectedAt := time.Now()
			// These messages exceed what the rate limit's burst passes.
			var id ir.MessageID
			for range 10 {
				id = n.waitForNextID(load)
			}
			message := n.waitForSettlement(id)
			t.Logf("after the fault, a new message executed in %s (through %s) and settled in %s",
				message.decidedAt.Sub(injectedAt).Round(time.Millisecond), n.getTransit(id), message.settledAt.Sub(injectedAt).Round(time.Millisecond))
			if transit := n.getTransit(n.waitForNextID(load)); transit != "bypass" {
				t.Errorf("the path during the fault is through %s, expected bypass", transit)
			}
			undo()
			// The hub's links are FIFO, so a message through it follows all the attempts that it held.
			n.requireVerdict(ir.VerdictExecuted, n.sendMessage("alpha", client.Message{Destination: "beta", Path: []string{"alpha", "hub", "beta"}}))
			n.finishLoads(load)
			if report := n.requireCleanAudit(); report.Retries == 0 {
				t.Error("the source made no retry")
			}
		})
	}
}

func TestRerouteOrderedGap(t *testing.T) {
	t.Parallel()
	n := startAuditedNetwork(t, auditedTopology)
	load := n.startLoad("bypass", "beta")
	throughHub, throughBypass := []string{"alpha", "hub", "beta"}, []string{"alpha", "bypass", "beta"}
	sendOrdered := func(channel string, path []string, timeout time.Duration) ir.MessageID {
		return n.sendMessage("alpha", client.Message{Destination: "beta", Channel: channel, Ordered: true, Path: path, Timeout: timeout})
	}
	undo := n.haltLink("hub", "beta", true)
	pinned, afterPinned := sendOrdered("pinned", throughHub, 0), sendOrdered("pinned", throughBypass, 0)
	routed, afterRouted := sendOrdered("routed", nil, 0), sendOrdered("routed", throughBypass, 0)
	const timeout = 10 * time.Second
	expiring, afterExpiring := sendOrdered("expiring", throughHub, timeout), sendOrdered("expiring", throughBypass, 0)

	n.waitForBlocker(afterPinned, client.BlockedByPredecessor)
	n.requireVerdict(ir.VerdictExecuted, sendOrdered("other", throughBypass, 0), routed, afterRouted)
	n.requireVerdict(ir.VerdictExpired, expiring)
	n.requireVerdict(ir.VerdictChannelClosed, afterExpiring)
	n.waitForBlocker(afterPinned, client.BlockedByPredecessor)
	testnet.WaitUntil(t, "health reports a problem", func() bool { return n.Run("health").ExitCode == 1 })
	n.requireFailure(1, "pinned", "health")

	undo()
	n.requireVerdict(ir.VerdictExecuted, pinned, afterPinned)
	n.finishLoads(load)
	n.requireCleanAudit()
}
