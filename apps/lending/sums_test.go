package lending_test

import (
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/apptest"
	"github.com/fallowmere/hopgate/ir"
)

func TestTotalsOfMoreRecordsThanAQueryMayRead(t *testing.T) {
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
	if _, err := ledger.Query(lending.Name, query); ir.GetCode(err) != ir.CodeTooLarge {
		t.Errorf("the query of version 1 has the error %v, expected too_large", err)
	}
	network.StartUpgrade(lending.Name)
	if err := network.WaitForUpgrade(lending.Name); err != nil {
		t.Fatal(err)
	}
	for index := range accountCount + 1 {
		if mintTokens(network.Random().IntN(accountCount)); index == 0 || index%50 != 0 {
			continue
		}
		expected := uint64(accountCount + index + 1)
		if totals := apptest.QueryJSON[lending.Totals](ledger, lending.Name, query); totals.Balances != expected {
			t.Fatalf("the totals are %+v, expected balances of %d", totals, expected)
		}
	}
}
