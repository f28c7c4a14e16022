package lending

import (
	"fmt"

	"github.com/fallowmere/hopgate/app"
)

// resolveDispute refunds or keeps the payment for a disputed loan. Only an administrator can know whether the earlier
// release was to that payment's recipient.
func resolveDispute(ctx app.Context, call app.Call, request Request) ([]byte, error) {
	if !call.Administrator {
		return nil, fmt.Errorf("only an administrator may call %s", request.Method)
	}
	loan, err := loadRecord[Loan](ctx, prefixLoan, request.Loan)
	if err != nil {
		return nil, err
	}
	if loan.State != LoanDisputed {
		return nil, fmt.Errorf("loan %s is %s, expected %s", loan.Loan, loan.State, LoanDisputed)
	}
	loan.State, loan.DisputedState = loan.DisputedState, ""
	if request.Method == "keep" {
		loan.IsReleased = true
		app.Store(ctx, prefixLoan+loan.Loan, loan)
	} else if err := refundPayment(ctx, loan, disputedResult); err != nil {
		return nil, err
	}
	return ctx.Get(prefixLoan + loan.Loan), nil
}
