package gateway_test

import (
	"encoding/csv"
	"fmt"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

func newReferenceNetwork(t *testing.T, window ir.Duration) *gatewaytest.Network {
	preset, err := topology.GetPreset(topology.PresetFallowmere)
	if err != nil {
		t.Fatal(err)
	}
	for index, link := range preset.Links {
		if link.ChallengeWindow > 0 {
			preset.Links[index].ChallengeWindow = window
		}
	}
	applications := []app.Application{inbox.Application{}}
	n := gatewaytest.NewFromConfig(t, gatewaytest.Config{Topology: preset, Applications: applications, ShadowApplications: applications})
	for _, ledger := range n.Ledgers {
		ledger.HasInterimBlocks = true
	}
	return n
}

// listReferenceSends returns, by source, a send for one reference flow of each class. A class is a hop count, a number
// of challenge windows, and whether each end has a finality delay above 3 s.
func listReferenceSends(t *testing.T, n *gatewaytest.Network) map[ir.LedgerID][]ir.Operation {
	rows, err := csv.NewReader(strings.NewReader(topology.FallowmereFlows)).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	sends, isCovered := map[ir.LedgerID][]ir.Operation{}, map[string]bool{}
	for _, row := range rows[1:] {
		source, destination := n.GetLedger(row[0]).ID, n.GetLedger(row[1]).ID
		route, refusal := routing.FindPreferred(n.Registry, routing.Request{Source: source, Destination: destination})
		expectCode(t, refusal, "")
		windowCount := 0
		for _, link := range route.Path.Links() {
			if n.Registry.GetProfile(link).Link.ChallengeWindow > 0 {
				windowCount++
			}
		}
		isSlow := func(id ir.LedgerID) bool { return n.Registry.GetLedger(id).FinalityDelay > 3*ir.Second }
		if class := fmt.Sprint(route.Path.Len(), windowCount, isSlow(source), isSlow(destination)); !isCovered[class] {
			isCovered[class] = true
			send := &ir.Send{Destination: destination, Application: inbox.Name, Channel: "c", Ordered: row[3] == "true"}
			sends[source] = append(sends[source], send)
		}
	}
	return sends
}

func TestReferenceFlowsMakeNoRetryWithoutAFault(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, window := range []ir.Duration{15 * ir.Second, 10 * ir.Minute} {
		t.Run(window.Std().String(), func(t *testing.T) {
			t.Parallel()
			n := newReferenceNetwork(t, window)
			sends := listReferenceSends(t, n)
			for range 3 {
				for _, ledger := range n.Ledgers {
					if len(sends[ledger.ID]) > 0 {
						ledger.Post(sends[ledger.ID]...)
					}
				}
				n.Run(1300)
			}
			for end := n.Now.Add(ir.Hour); !n.IsSettled() && n.Now < end; n.Step() {
				n.SkipIdleTicks(end)
			}
			expectEqual(t, "the count of retries", n.Finish(ir.Minute).Retries, 0)
		})
	}
}
