package lending

import (
	"errors"
	"fmt"
	"math"

	"github.com/fallowmere/hopgate/app"
)

// Query implements app.Application.
func (a Application) Query(view app.View, encoded []byte) ([]byte, error) {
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
		err = fmt.Errorf("method %q is not balance, position, loan or totals", request.Method)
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
