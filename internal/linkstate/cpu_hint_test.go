package linkstate

import (
	"math/rand/v2"
	"testing"

	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
)

type loadedReplica struct {
	Replica
	utilization float64
}

func (r loadedReplica) GetMedianUtilization() float64 { return r.utilization }

type limitedGateway struct {
	Gateway
	limits congestion.Table
}

func (g *limitedGateway) GetLimits() *congestion.Table { return &g.limits }

func TestSourceLimitsAllSendsOnlyOnSaturatedMachinesWithACommonDelay(t *testing.T) {
	description, err := topology.Parse([]byte(`ledgers: [{name: alpha, replicas: 4}]`))
	if err != nil {
		t.Fatal(err)
	}
	network, err := topology.Build(description, topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{})})
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		utilization, rate float64
		lateCount         ir.LedgerID
		expectsRefusal    bool
	}{
		"saturated and late": {0.95, 1000, 4, true},
		"idle CPU":           {0.82, 1000, 4, false},
		"few late ledgers":   {0.95, 1000, 3, false},
		"a light source":     {0.95, 50, 4, false},
	} {
		gateway := &limitedGateway{}
		s := session{
			monitor: &Monitor{Replica: loadedReplica{utilization: test.utilization}, config: Config{Ledger: alpha}},
			gateway: gateway, registry: network.Registry, database: database{byLedger: map[ir.LedgerID]*advertisement{}},
		}
		load := congestion.Load{Queue: congestion.Queue{Kind: congestion.KindCPU, Ledger: alpha}, Cost: test.rate / 2, Reach: 500}
		isRefused := false
		for s.now = 100_000; s.now < 106_000; s.now += 500 {
			for index := range test.lateCount {
				ledger := alpha + 1 + index
				hints := []congestion.Hint{{Queue: congestion.Queue{Kind: congestion.KindApply, Ledger: ledger}, Time: s.now, Delay: 4000}}
				s.database.insert(&advertisement{ledger: ledger, hints: hints})
				gateway.limits.SetHints(ledger, hints, s.now)
			}
			gateway.limits.SetHints(alpha, s.appendCPUHint(nil), s.now)
			gateway.limits.Advance(s.now)
			if gateway.limits.Check("client", []congestion.Load{load}, s.now) != nil {
				isRefused = true
			} else {
				gateway.limits.Charge("client", []congestion.Load{load}, s.now)
			}
		}
		if isRefused != test.expectsRefusal {
			t.Errorf("%s: isRefused is %t, expected %t", name, isRefused, test.expectsRefusal)
		}
	}
}
