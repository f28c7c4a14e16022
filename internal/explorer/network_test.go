package explorer

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/health"
)

func TestFrontPageListsClosedChannelsAfterFaults(t *testing.T) {
	closed := health.Finding{Condition: health.OK, Problem: health.Problem{Cause: health.CauseChannelClosed}}
	findings := slices.Repeat([]health.Finding{closed}, maxFrontPageProblems)
	var view networkView
	view.setProblems(append(findings, health.Finding{Condition: health.OK}, health.Finding{Condition: health.Stuck}))
	if view.ProblemCount != maxFrontPageProblems+1 || len(view.Problems) != maxFrontPageProblems ||
		view.Problems[0].Condition != health.Stuck {
		t.Errorf("the view is %+v, expected the stuck finding and then the closed channels", view)
	}
}
