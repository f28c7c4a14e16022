package lending

import (
	"errors"
	"fmt"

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
		response, err = sumTotals(view)
	default:
		err = fmt.Errorf("method %q is not balance, position, loan or totals", request.Method)
	}
	return app.EncodeJSON(response), err
}

// sumTotals adds up the records, so that it can show a broken invariant.
func sumTotals(view app.View) (Totals, error) {
	totals := Totals{Supply: getAmount(view, keySupply), Pool: getAmount(view, keyPool)}
	err := errors.Join(
		scanRecords(view, prefixBalance, func(balance uint64) { totals.Balances += balance }),
		scanRecords(view, prefixPosition, func(position Position) {
			if position.State == PositionOpening || position.State == PositionLocked {
				totals.Locked += position.Collateral
			}
		}),
		scanRecords(view, prefixLoan, func(loan Loan) {
			if loan.State == LoanActive {
				totals.Lent += loan.Amount
			}
		}),
	)
	return totals, err
}
