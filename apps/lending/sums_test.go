package lending_test

import (
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/apptest"
	"github.com/fallowmere/hopgate/internal/longtest"
)

func TestTotalsOfManyRecordsAreRightThroughoutAnUpgrade(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const accountCount, nameSize = 300, 60_000
	network := apptest.New(t, apptest.Options{Versions: map[string]uint32{lending.Name: 1}}, lending.Application{})
	ledger, query := network.GetLedger("alpha"), lending.Request{Method: "totals"}
	mintTokens := func(index int) {
		account := fmt.Sprintf("%-*d", nameSize, index)
		ledger.MustCall(lending.Name, lending.Request{Method: "mint", Account: account, Amount: 1})
	}
	for index := range accountCount {
		mintTokens(index)
	}
	expectBalances := func(expected uint64) {
		t.Helper()
		if totals := apptest.QueryJSON[lending.Totals](ledger, lending.Name, query); totals.Balances != expected {
			t.Fatalf("the totals are %+v, expected balances of %d", totals, expected)
		}
	}
	expectBalances(accountCount)
	network.StartUpgrade(lending.Name)
	if err := network.WaitForUpgrade(lending.Name); err != nil {
		t.Fatal(err)
	}
	expectBalances(accountCount)
	for index := range accountCount + 1 {
		if mintTokens(network.Random().IntN(accountCount)); index == 0 || index%50 != 0 {
			continue
		}
		expectBalances(uint64(accountCount + index + 1))
	}
}
