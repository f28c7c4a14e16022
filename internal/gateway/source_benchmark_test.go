//go:build linux

package gateway_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

// recordSourceBlocks sends 2,000 messages/s from alpha for 160 s, and returns alpha's blocks. Half cross the window of
// twinHubs, all have one of three timeouts, and half are on 10,000 ordered channels.
func recordSourceBlocks(b *testing.B, rulesVersion uint32) (*gatewaytest.Network, []statemachine.Block) {
	parsed, err := topology.Parse([]byte(twinHubs))
	requireNoError(b, err)
	applications := []app.Application{inbox.Application{}}
	n := gatewaytest.NewFromConfig(b, gatewaytest.Config{
		Topology: parsed, Applications: applications, ShadowApplications: applications, RulesVersion: rulesVersion,
	})
	var blocks []statemachine.Block
	source := n.GetLedger("alpha")
	source.OnBlock = func(block statemachine.Block, _ statemachine.Result) { blocks = append(blocks, block) }
	for end := n.Now.Add(160 * ir.Second); n.Now < end; n.Run(200) {
		var sends []ir.Operation
		for index := range 400 {
			send := &ir.Send{
				Destination: []ir.LedgerID{beta, gamma}[index%2], Application: inbox.Name, Payload: make([]byte, 128),
				Timeout: ir.Hour << n.Random.IntN(3), Ordered: index%4 < 2,
			}
			if send.Ordered {
				send.Channel = fmt.Sprint("c", n.Random.IntN(5000))
			}
			sends = append(sends, send)
		}
		source.Post(sends...)
	}
	return n, blocks
}

// BenchmarkSource compares the CPU time of a source's Apply under two rules versions (journal/decisions/routing-by-link-state.md).
func BenchmarkSource(b *testing.B) {
	for _, rulesVersion := range []uint32{3, 4} {
		network, blocks := recordSourceBlocks(b, rulesVersion)
		source := network.GetLedger("alpha")
		b.Run(fmt.Sprint("rules ", rulesVersion), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			var applyTime int64
			for range b.N {
				follower := source.OpenEmpty(network.Registry)
				for _, block := range blocks {
					prepared := follower.Prepare(block)[0]
					applyTime += measureCPU(b, func() { follower.Apply(block, prepared) })
				}
			}
			b.ReportMetric(float64(applyTime)/float64(b.N)/float64(source.GetOverview(network.Now).Totals.Saved), "apply-ns/message")
		})
	}
}
