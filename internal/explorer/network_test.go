package explorer

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/health"
	"github.com/fallowmere/hopgate/internal/testnet"
)

func TestFrontPageWaitsForTheDiagnosisOfAnUnreachableLedger(t *testing.T) {
	network := testnet.Init(t, testnet.Options{})
	sdk, err := client.Open(string(network.Directory), client.Options{})
	network.RequireNoError(err)
	defer sdk.Close()
	for condition, expected := range map[health.Condition]bool{health.OK: true, health.Stuck: false} {
		all, findings := overviews{}, []health.Finding{}
		for _, ledger := range sdk.Registry().Records().Ledgers {
			all[ledger.Name] = result[samples]{Error: "no answer"}
			finding := health.Finding{Kind: health.KindLedger, Name: ledger.Name, Condition: condition}
			findings = append(findings, finding)
		}
		view := (&server{network: sdk}).describeNetwork(all, result[[]health.Finding]{Value: findings})
		if view.IsDiagnosing != expected {
			t.Errorf("IsDiagnosing is %t with the condition %s, expected %t", view.IsDiagnosing, condition, expected)
		}
	}
}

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
