package optimistic_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

var activateRulesV5 = changeProfile(func(profile *registry.Profile) { profile.To.RulesVersion = 5 })

func TestLinkStateUnderRulesV5(t *testing.T) {
	first, second := newCheckpoint(5, 1), newCheckpoint(6, 1)
	shortenWindow := changeProfile(func(profile *registry.Profile) { profile.Link.ChallengeWindow = 1 })
	for name, steps := range map[string][]step{
		"an unfreeze lets nobody replay the claim of a delivered height": {
			activateRulesV5, claim(0, 0, "", first, second), serve(window), deliver(first, ""), deliver(second, ""), unfreeze,
			claim(0, 0, ir.CodeUnauthorized, first), claim(1, 0, ir.CodeUnauthorized, first), claim(0, 1, "", first),
		},
		"the activation ends the replays after an earlier unfreeze": {
			activateRules, unfreeze, claim(0, 0, "", first), activateRulesV5, claim(0, 0, ir.CodeUnauthorized, second),
			claim(0, 1, "", second),
		},
		"an unfreeze keeps the window of a standing claim": {
			activateRulesV5, claim(0, 0, "", first), serve(window / 2), unfreeze, claim(0, 1, "", second), serve(window / 2),
			deliver(first, ""), serve(window / 2), deliver(second, ""),
		},
		"a claim stands for 100 ms whatever the window": {
			activateRulesV5, shortenWindow, claim(0, 0, "", first), advance(99), deliver(first, ir.CodeWindowOpen), advance(1),
			deliver(first, ""),
		},
	} {
		if err := newLink().Run(steps...); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The sender is rolled back, serves, and certifies another block at a height that proposer 0 has claimed truthfully.
func TestKnownIssueRestoreLeavesAnHonestProposerRemoved(t *testing.T) {
	link, lost, replacement := newLink(), newCheckpoint(5, 1), newCheckpoint(5, 2)
	lost.Time, replacement.Time = startTime, startTime.Add(ir.Second)
	requireSteps(t, link, activateRulesV5, claim(0, 0, "", lost), advance(ir.Second), certify(replacement, ""), restoreSender)
	// The generation counts the removal and the restore.
	err := link.Run(claim(0, 2, "", newCheckpoint(ir.IncarnationSpan+1, 1)))
	knownissue.Expect(t, err != nil, "a receiver cannot tell the claim of a lost block from a false one")
	requireSteps(t, link, unfreeze, claim(0, 3, "", newCheckpoint(ir.IncarnationSpan+2, 1)))
}
