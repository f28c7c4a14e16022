package relayer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/pacing"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
)

func TestSmallBatchesOfABacklogCountByTheirBytes(t *testing.T) {
	const interval = 100
	var p pacer
	sendBatches := func(count, size int) time.Duration {
		start := p.nextAt
		for range count {
			p.recordBatch(&ir.Delivery{Checkpoint: ir.Checkpoint{Time: p.lastCheckpointTime + interval}, Body: make([]byte, size)}, p.nextAt)
		}
		return p.nextAt - start
	}
	sendBatches(100, 100_000)
	if usual, small := sendBatches(100, 100_000), sendBatches(100, 10_000); usual < 4*time.Second || small > usual/8 {
		t.Errorf("10 s of usual batches take %v, and of a tenth of their size %v; expected 4.4 s and about a tenth", usual, small)
	}
}

func TestSpeedOfABacklogFollowsTheLoadOnThePathsOfItsPackets(t *testing.T) {
	description, err := topology.Parse([]byte(`
ledgers: [{name: a, replicas: 4}, {name: hub, replicas: 4}, {name: b, replicas: 4}, {name: c, replicas: 4}]
links:
  - {between: [a, hub], protocol: light_client}
  - {between: [hub, b], protocol: light_client}
  - {between: [hub, c], protocol: light_client}`))
	if err != nil {
		t.Fatal(err)
	}
	network, err := topology.Build(description, topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{})})
	if err != nil {
		t.Fatal(err)
	}
	const ownLink, laterLink, otherLink, hub, b, c = 2, 4, 6, 2, 3, 4
	attempt := ir.Attempt{Number: 1, Kind: ir.KindDeliver, Path: ir.Path{ownLink, laterLink}}
	bundle := ir.RawBundle{Packets: []ir.RawPacket{{Header: []byte("header"), Attempt: attempt}}}
	for name, test := range map[string]struct {
		report             ir.LoadReport
		minSpeed, maxSpeed int64
	}{
		"its own queue":   {ir.LoadReport{QueuedLinks: []ir.LinkID{ownLink}}, 8 * initialSpeed, maxSpeed},
		"another path":    {ir.LoadReport{QueuedLinks: []ir.LinkID{otherLink}, LateLedgers: []ir.LedgerID{c}}, 8 * initialSpeed, maxSpeed},
		"a busy ledger":   {ir.LoadReport{BusyLedgers: []ir.LedgerID{b}}, initialBusySpeed + 1, 3 * initialSpeed},
		"a late receiver": {ir.LoadReport{LateLedgers: []ir.LedgerID{hub}}, minSpeed, minSpeed},
		"a common delay":  {ir.LoadReport{LateLedgers: []ir.LedgerID{5, 6, 7, 8}}, minSpeed, minSpeed},
		"a later queue":   {ir.LoadReport{QueuedLinks: []ir.LinkID{laterLink}}, minSpeed, minSpeed},
	} {
		var paced backlog
		for now := ir.Time(1); now < 10_000; now = now.Add(pacing.AdjustmentInterval) {
			paced.addLaterLinks(&ir.Delivery{Body: bundle.Encode()})
			paced.rate.UsedCount = paced.speed
			paced.adjustSpeed(&test.report, network.Registry.GetProfile(ownLink), network.Registry, now)
		}
		if paced.speed < test.minSpeed || paced.speed > test.maxSpeed {
			t.Errorf("%s: the speed is %d after 10 s, expected %d to %d", name, paced.speed, test.minSpeed, test.maxSpeed)
		}
	}
}
