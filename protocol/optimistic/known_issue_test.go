package optimistic_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/registry"
)

func TestKnownIssueBusyLinkFillsTheClaimQuotaWithinALongWindow(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const (
		blockInterval = 70 * ir.Second / 1000
		longWindow    = 48 * ir.Hour
		claimInterval = optimistic.MaxCheckpoints * blockInterval
	)
	link, proposerIndex := newLink(), 0
	requireSteps(t, link, activateRules, changeProfile(func(profile *registry.Profile) { profile.Link.ChallengeWindow = longWindow }))
	for height := uint64(1); proposerIndex < 2 && link.Now.Sub(startTime) < longWindow; {
		body := optimistic.NewClaim(0, newClaimRange(height, optimistic.MaxCheckpoints)).Encode(newSigner(proposerIndex))
		if err := link.Execute(body); err == nil {
			height += optimistic.MaxCheckpoints
			requireSteps(t, link, advance(claimInterval), sendHeartbeat(""))
		} else if err.Code == ir.CodeBacklogFull {
			proposerIndex++
		} else {
			t.Fatal(err)
		}
	}
	t.Logf("the last claim is %v after the first", link.Now.Sub(startTime).Std())
	knownissue.Expect(t, proposerIndex == 2, "the claims of both proposers are refused before the first window has ended")
}
