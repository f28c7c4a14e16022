package governance_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/governance"
	"github.com/fallowmere/hopgate/apptest"
)

// retiringView omits a ledger, as a view does from the start of that ledger's retirement.
type retiringView struct {
	app.View
	ledger string
}

func (v retiringView) Ledgers() []string {
	return slices.DeleteFunc(slices.Clone(v.View.Ledgers()), func(name string) bool { return name == v.ledger })
}

// retiringQueries answers the queries as if the last ledger were retired.
type retiringQueries struct{ governance.Application }

func (a retiringQueries) Query(view app.View, request []byte) ([]byte, error) {
	ledgers := view.Ledgers()
	return a.Application.Query(retiringView{View: view, ledger: ledgers[len(ledgers)-1]}, request)
}

func TestReportKeepsTheProgressOfARetiredLedger(t *testing.T) {
	t.Parallel()
	var reports []governance.Report
	for _, application := range []app.Application{governance.Application{}, retiringQueries{}} {
		network := apptest.New(t, apptest.Options{}, application)
		homeName := network.ListLedgers()[0]
		f := fixture{network, t, network.GetLedger(homeName), homeName}
		f.home.MustCall(governance.Name, governance.Request{Method: "set_weight", Account: "admin", Weight: 1})
		f.home.MustCall(governance.Name, newProposal(1, 2, "5"))
		f.vote(homeName, "admin", 1, true)
		f.Settle()
		reports = append(reports, f.getReport(1))
	}
	if reports[0].CompleteCount == 0 || !reflect.DeepEqual(reports[1], reports[0]) {
		t.Errorf("the report is %+v after the retirement, expected %+v", reports[1], reports[0])
	}
}
