package linkstate

import (
	"math/rand/v2"
	"testing"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
)

func TestBacklogOfAStopEndsWhenItDrainsOrGrowsAgain(t *testing.T) {
	for name, delays := range map[string][]ir.Duration{
		"drains": {30_000, 31_000, 12_000, 14_000, 900}, "grows": {30_000, 12_000, 16_000, 17_500},
	} {
		link := outboundLink{backlogDelay: ir.Duration(ir.Never)}
		for index, delay := range delays {
			link.sample[deliveryQueue].delay = delay
			if link.updateBacklog(); (link.backlogDelay == 0) != (index == len(delays)-1) {
				t.Errorf("a backlog that %s has backlogDelay %d after sample %d, expected 0 only after the last", name, link.backlogDelay, index)
			}
		}
	}
}

// singleBatchOutbox has only the batch with sequence 1, which was made at height 5 and time 1000.
type singleBatchOutbox struct{ Gateway }

func (singleBatchOutbox) FindLastBatch(_ ir.LinkID, height uint64) uint64 { return min(height/5, 1) }

func (singleBatchOutbox) GetNextBatchTime(_ ir.LinkID, sequence uint64) ir.Time {
	if sequence == 0 {
		return 1000
	}
	return 0
}

func TestAdmittedBatchLacksNoClaim(t *testing.T) {
	description, err := topology.Parse([]byte(`
ledgers: [{name: alpha, replicas: 4}, {name: beta, replicas: 4}]
links: [{between: [alpha, beta], protocol: optimistic, challenge_window_ms: 15000}]`))
	if err != nil {
		t.Fatal(err)
	}
	network, err := topology.Build(description, topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{})})
	if err != nil {
		t.Fatal(err)
	}
	s := session{gateway: singleBatchOutbox{}, registry: network.Registry, now: 20_000}
	for admitted, expectsDelay := range map[uint64]bool{0: true, 1: false} {
		measured := s.measureLink(linkProgress{network.Registry.GetOutbound(alpha)[0].ID, Progress{Sequence: admitted}})
		if delay := measured[claimQueue].delay; (delay > 0) != expectsDelay {
			t.Errorf("the claim queue has the delay %d with %d admitted batches, and expectsDelay is %t", delay, admitted, expectsDelay)
		}
	}
}
