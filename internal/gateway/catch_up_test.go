//go:build linux

package gateway_test

import (
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
)

const catchUpSourceCount, catchUpTickCount, catchUpSendsPerTick = 10, 200, 50

// newStarNetwork returns a destination, a hub, and sources that reach the destination through the hub, in that order.
func newStarNetwork(b *testing.B, applications []app.Application) *gatewaytest.Network {
	ledgers, links := "ledgers:\n", "links:\n"
	for index := range 2 + catchUpSourceCount {
		ledgers += fmt.Sprintf("  - {name: ledger-%02d, replicas: 5, finality_delay_ms: 200}\n", index)
		if index != 1 {
			links += fmt.Sprintf("  - {between: [ledger-%02d, ledger-01], protocol: %s}\n", index, committee.Name)
		}
	}
	parsed, err := topology.Parse([]byte(ledgers + links))
	requireNoError(b, err)
	return gatewaytest.NewFromConfig(b, gatewaytest.Config{
		Seed: 1, Topology: parsed, Applications: applications, ShadowApplications: applications,
	})
}

func postOrderedLoad(network *gatewaytest.Network) {
	for range catchUpTickCount {
		for _, source := range network.Ledgers[2:] {
			sends := make([]ir.Operation, catchUpSendsPerTick)
			for index := range sends {
				sends[index] = &ir.Send{
					Destination: network.Ledgers[0].ID, Application: inbox.Name, Payload: make([]byte, 200),
					Ordered: true, Channel: "channel-" + string('a'+network.Random.Int32N(16)),
				}
			}
			source.Post(sends...)
		}
		network.Step()
	}
}

// BenchmarkOrderedCatchUp times a destination of 10,000 ordered messages/s. With a gap, the first message of each
// channel arrives after all others (journal/early-messages.md).
func BenchmarkOrderedCatchUp(b *testing.B) {
	for _, hasGap := range []bool{false, true} {
		b.Run(fmt.Sprintf("gap=%t", hasGap), func(b *testing.B) {
			b.StopTimer()
			applications := []app.Application{inbox.Application{}}
			network := newStarNetwork(b, applications)
			var recorded recordedLedger
			network.Ledgers[0].OnBlock = func(block statemachine.Block, result statemachine.Result) {
				recorded = recordedLedger{Blocks: append(recorded.Blocks, block), Digest: result.Digest}
			}
			link := network.GetLink("ledger-01", "ledger-00")
			link.Filter = func(packet *ir.Packet) bool {
				header, err := ir.DecodeHeader(packet.Header)
				requireNoError(b, err)
				return !hasGap || header.ChannelSequence != 1
			}
			postOrderedLoad(network)
			link.Filter = nil
			network.Settle(2 * ir.Minute)
			replayBlocks(b, network, applications, []recordedLedger{recorded},
				catchUpSourceCount*catchUpTickCount*catchUpSendsPerTick)
		})
	}
}
