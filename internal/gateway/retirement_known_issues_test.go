package gateway_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// The other ledgers have the revision of a forced retirement, which hub has yet to fetch.
func TestKnownIssueLedgerSavesSendsUntilItLearnsOfItsRetirement(t *testing.T) {
	f := newFixture(t)
	changes := registry.Records{PhaseChange: &registry.PhaseChange{Ledger: hub, Phase: registry.PhaseRetired}}
	for _, profile := range f.Registry.GetOutbound(hub) {
		link := *profile.Link
		link.Removed = true
		changes.Links = append(changes.Links, link)
	}
	revision := f.SignRevision(changes).Encode()
	for _, ledger := range f.Ledgers {
		if ledger != f.hub {
			expectCode(t, ledger.Submit(revision, nil), "")
		}
	}
	f.Run(ir.Second)
	result := f.hub.Execute(newSend(alpha))[0]
	f.Run(ir.Second)
	expectCode(t, f.hub.Submit(revision, nil), "")
	f.Run(ir.Second)
	knownissue.Expect(t, result.Err == nil && f.hub.GetOverview(f.Now).Streams[0].NeedsResolution == 1,
		"a retired ledger saves a send, which then needs a resolution")
}
