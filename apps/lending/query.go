package lending

import (
	"errors"
	"fmt"
	"math"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/internal/methodinput"
)

var lenderQueryKeys = map[string]methodinput.Keys{"first_open_position": {Allowed: []string{"ledger"}, Required: []string{"ledger"}}}

// Query implements app.Application.
func (a Application) Query(view app.View, encoded []byte) ([]byte, error) {
	// The calls share decodeRequest, and their errors must not change.
	if request, err := methodinput.Decode[Request](encoded, lenderQueryKeys); request.Method == "first_open_position" {
		if err != nil {
			return nil, err
		}
		return app.EncodeJSON(findOpenPosition(view, request.Ledger)), nil
	}
	request, err := a.decodeRequest(encoded)
	if err != nil {
		return nil, err
	}
	var response any
	switch request.Method {
	case "balance":
		if request.Account == "" {
			return nil, errors.New("balance needs an account")
		}
		response = getAmount(view, prefixBalance+request.Account)
	case "position":
		response, err = loadRecord[Position](view, prefixPosition, request.Loan)
	case "loan":
		response, err = loadRecord[Loan](view, prefixLoan, request.Loan)
	case "totals":
		response = sumTotals(view)
	default:
		err = fmt.Errorf("method %q is not balance, position, first_open_position, loan or totals", request.Method)
	}
	return app.EncodeJSON(response), err
}

func sumTotals(view app.View) Totals {
	sums := loadSums(view, math.MaxInt)
	return Totals{
		Supply: getAmount(view, keySupply), Pool: getAmount(view, keyPool),
		Balances: sums.Balances, Locked: sums.Locked, Lent: sums.Lent,
	}
}

// findOpenPosition returns the first position whose collateral only a message of lender can release, or nil.
func findOpenPosition(view app.View, lender string) (found *Position) {
	view.Scan(prefixPosition, "", func(_ string, value []byte) bool {
		if position := mustDecode[Position](value); position.Lender == lender && position.isOpen() {
			found = &position
		}
		return found == nil
	})
	return found
}
