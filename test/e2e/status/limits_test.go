//go:build long

package status_test

import (
	"testing"

	"github.com/fallowmere/hopgate/client"
)

// Only b has the decision, so no ledger that answers can tell this message from an undecided one.
func TestOutcomeIsUnknownToAnotherClientWhileTheDestinationIsDown(t *testing.T) {
	f := startFixture(t, triangleTopology)
	f.runCommand("chaos halt b a --one-way")
	f.runCommand("send --from a --to b --payload x --path a,b --wait")
	f.runCommand("down b")
	view := f.readMessage("a/b/inbox/1")
	if view.State != client.StatePending || !view.OutcomeUnknown {
		t.Fatalf("the status is %+v, expected pending with an unknown outcome", view)
	}
}
