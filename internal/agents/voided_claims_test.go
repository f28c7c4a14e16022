package agents_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

func TestVoidedClaimsMakeTheSourceRefuseNothing(t *testing.T) {
	t.Parallel()
	const window = 20 * time.Second
	f := newFixture(t, optimistic.Name, ir.Duration(window.Milliseconds()))
	for _, name := range f.listReplicas(destination) {
		f.World.SetLoad(name, actor.Load{Cores: 2, Utilization: 0.7}) // The pace of the drain then leaves a margin for the onset.
	}
	var refusedCount int
	offerMessages := func(duration time.Duration) {
		send := &ir.Send{Destination: destination, Application: inbox.Name, Payload: make([]byte, 256)}
		for range duration / sendInterval {
			f.Submit(source, f.SignOperations(source, slices.Repeat([]ir.Operation{send}, 8)...), func(response ir.Response) {
				if response.Err != nil {
					refusedCount++
				}
			})
			f.World.RunFor(sendInterval)
		}
	}
	if offerMessages(window + 4*time.Second); refusedCount > 0 {
		t.Fatalf("%d transactions are refused before the revocation, expected 0", refusedCount)
	}
	f.revokeKeySets(f.profile.KeySets[optimistic.RoleProposer])()
	offerMessages(window + 12*time.Second)
	if refusedCount > 0 {
		t.Errorf("the source refuses %d transactions for an idle link, expected 0", refusedCount)
	}
}
