package gateway_test

import (
	"flag"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

var failoverSeedCount = flag.Uint64("failover.count", 4, "the number of seeds of TestRandomFailoversSettleEveryMessage")

// failoverChaos injects the faults that change the states of package retry into the streams of alpha.
type failoverChaos struct {
	*fixture
	// hasRemovedLink limits the removals to one, which leaves the path over bypass.
	hasRemovedLink bool
}

// Each seed starts with rules version 3 or 4, has small quotas at beta, and activates version 4 during the faults.
// Messages must settle soon after the last fault, long before the deadline of most.
func TestRandomFailoversSettleEveryMessage(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for seed := range *failoverSeedCount {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			c := newFailoverChaos(t, seed)
			for range 25 {
				c.injectFailoverFault()
				for range 3 {
					c.postFailoverOperations()
					c.Run(ir.Duration(c.Random.IntN(2000)))
				}
			}
			c.activateRulesV4()
			c.repairFaults()
			c.callScript(c.beta, "set:room")
			c.Finish(3 * ir.Minute)
			expectEqual(t, "the held shares", c.alpha.CountHeldShares(), 0)
		})
	}
}

func newFailoverChaos(t *testing.T, seed uint64) *failoverChaos {
	parsed, err := topology.Parse([]byte(description))
	expectEqual(t, "the error", err, nil)
	applications := []app.Application{inbox.Application{}, script{}}
	n := gatewaytest.NewFromConfig(t, gatewaytest.Config{
		Seed: seed, Topology: parsed, Applications: applications, ShadowApplications: applications, RulesVersion: 3 + uint32(seed%2),
	})
	n.HasLinkReports = seed%3 > 0
	for _, ledger := range n.Ledgers {
		ledger.HasInterimBlocks = seed%2 == 1
	}
	c := &failoverChaos{fixture: &fixture{n, t, n.GetLedger("alpha"), n.GetLedger("hub"), n.GetLedger("beta")}}
	c.reviseLedger(beta, func(ledger *registry.Ledger) {
		ledger.Limits.EarlyBytes, ledger.Limits.DeferredBytes = 8<<10<<n.Random.IntN(6), 8<<10<<n.Random.IntN(6)
	})
	return c
}

func (c *failoverChaos) injectFailoverFault() {
	links := c.Registry.Records().Links
	record := links[c.Random.IntN(len(links))]
	link := c.GetLinkByID(record.ID + ir.LinkID(c.Random.IntN(2)))
	switch c.Random.IntN(10) {
	case 0, 1, 2, 3:
		c.injectFault()
	case 4: // A hub stays down during sends and revisions.
		ledger := c.Ledgers[[]ir.LedgerID{hub, bypass}[c.Random.IntN(2)]-1]
		ledger.IsDown = !ledger.IsDown
	case 5:
		c.replayAcknowledgements([]string{"hub", "bypass"}[c.Random.IntN(2)])
	case 6:
		c.Report(ir.LinkReport{
			Link: link.ID, Reporter: c.Registry.GetProfile(link.ID).From.ID, Time: c.Now, Fault: ir.LinkFault(c.Random.IntN(4)),
			Delay: ir.Duration(c.Random.IntN(20_000)), HeldSince: c.Now.Add(ir.Duration(10_000 - c.Random.IntN(30_000))),
		})
	case 7:
		if !c.hasRemovedLink && (record.Between[0] == hub || record.Between[1] == hub) {
			c.hasRemovedLink, record.Removed = true, true
			c.Revise(registry.Records{Links: []registry.Link{record}})
		}
	default:
		if c.Random.IntN(3) == 0 {
			c.activateRulesV4()
		}
	}
}

// replayAcknowledgements makes the hub called name append three earlier acknowledgements to each batch for alpha.
func (c *failoverChaos) replayAcknowledgements(name string) {
	var recorded []*ir.Packet
	link := c.GetLink(name, "alpha")
	link.Filter = func(packet *ir.Packet) bool {
		if packet.Attempt.Kind == ir.KindAcknowledge {
			recorded = append(recorded, packet)
		}
		return true
	}
	link.Replay = func() (packets []*ir.Packet) {
		for range min(len(recorded), 3) {
			packets = append(packets, recorded[c.Random.IntN(len(recorded))])
		}
		return packets
	}
}

func (c *failoverChaos) postFailoverOperations() {
	var operations []ir.Operation
	for range 20 {
		send := newSend([]ir.LedgerID{beta, beta, beta, gamma, rollup}[c.Random.IntN(5)])
		send.Ordered = c.Random.IntN(3) > 0
		// A failure closes a channel, so the names change.
		send.Channel = fmt.Sprint(c.Random.IntN(3), "-", c.Now/ir.Time(20*ir.Second))
		if c.Random.IntN(8) == 0 {
			send.Timeout = 8 * ir.Second << c.Random.IntN(4)
		} else {
			send.Timeout = ir.Hour << c.Random.IntN(3)
		}
		send.Payload = []byte("return:ok" + strings.Repeat(" ", c.Random.IntN(500)))
		if send.Destination == beta && c.Random.IntN(20) == 0 {
			send.Payload = []byte("await:room")
		}
		operations = append(operations, send)
	}
	if unsettled := c.alpha.ListUnsettled(inspect.UnsettledCursor{}, 200, inspect.UnsettledFilter{}, c.Now); len(unsettled) > 0 {
		id := unsettled[c.Random.IntN(len(unsettled))].Header.ID
		operations = append(operations, []ir.Operation{&ir.Cancel{ID: id}, &ir.Retry{ID: id}}[c.Random.IntN(2)])
	}
	c.alpha.Post(operations...)
	c.alpha.GetOverview(c.Now)
}

// repairFaults keeps the false reports, and makes hub replay acknowledgements.
func (c *failoverChaos) repairFaults() {
	for _, ledger := range c.Ledgers {
		ledger.IsDown = false
	}
	for _, record := range c.Registry.Records().Links {
		for _, id := range []ir.LinkID{record.ID, record.ID.Reverse()} {
			link := c.GetLinkByID(id)
			link.IsCut, link.Filter, link.Delay = false, nil, 0
		}
		if record.Paused && !record.Removed {
			record.Paused = false
			c.Revise(registry.Records{Links: []registry.Link{record}})
		}
	}
	c.replayAcknowledgements("hub")
}
