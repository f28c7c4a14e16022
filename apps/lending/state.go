package lending

import (
	"fmt"
	"path"

	"github.com/fallowmere/hopgate/app"
)

// MaxAmount bounds a ledger's supply, so that amounts are exact in JavaScript and sums cannot overflow.
const MaxAmount = 1 << 53

// States of a Position.
const (
	PositionOpening  = "opening"
	PositionLocked   = "locked"
	PositionRefunded = "refunded"
	PositionReleased = "released"
)

// States of a Loan.
const (
	LoanActive     = "active"
	LoanRepaid     = "repaid"
	LoanLiquidated = "liquidated"
	// LoanDisputed holds a payment for collateral whose recipient is unknown, until an administrator refunds or keeps it.
	LoanDisputed = "disputed"
)

// Position is the collateral of a loan, on the ledger that holds it.
type Position struct {
	// Loan is "ledger/number", the same on both ledgers.
	Loan       string `json:"loan"`
	Borrower   string `json:"borrower"`
	Lender     string `json:"lender"`
	Collateral uint64 `json:"collateral"`
	Amount     uint64 `json:"amount"`
	State      string `json:"state"`
	// Reason says why the collateral was refunded.
	Reason string `json:"reason,omitempty"`
	// Recipient has received the released collateral. Version 1 did not store it.
	Recipient string `json:"recipient,omitempty"`
}

func (p *Position) isOpen() bool { return p.State == PositionOpening || p.State == PositionLocked }

// Loan is a granted loan, on the ledger that lent it.
type Loan struct {
	Loan             string `json:"loan"`
	Borrower         string `json:"borrower"`
	CollateralLedger string `json:"collateral_ledger"`
	Collateral       uint64 `json:"collateral"`
	Amount           uint64 `json:"amount"`
	State            string `json:"state"`
	// Recipient gets the collateral once the loan is closed. IsReleased is set once it has.
	Recipient  string `json:"recipient,omitempty"`
	IsReleased bool   `json:"released,omitempty"`
	// Payer has closed the loan. RefundReason says why the last payment was refunded.
	Payer        string `json:"payer,omitempty"`
	RefundReason string `json:"refund_reason,omitempty"`
	// DisputedState is the state that a disputed loan gets if its payment is kept.
	DisputedState string `json:"disputed_state,omitempty"`
}

// Totals are a ledger's sums. Supply always equals Balances + Pool + Locked.
type Totals struct {
	Supply   uint64 `json:"supply"`
	Balances uint64 `json:"balances"`
	Pool     uint64 `json:"pool"`
	Locked   uint64 `json:"locked"`
	// Lent is the amount of the active loans. It has left Pool, and is not a further term of Supply.
	Lent uint64 `json:"lent"`
}

// Keys of the state. The version is in every key.
const (
	keySupply      = "1/supply"
	keyPool        = "1/pool"
	keyLoanCount   = "1/loan-count"
	prefixBalance  = "1/balance/"
	prefixPrice    = "1/price/"
	prefixPosition = "1/position/"
	prefixLoan     = "1/loan/"
)

func getAmount(view app.View, key string) uint64 {
	amount, _ := app.Load[uint64](view, key)
	return amount
}

func credit(ctx app.Context, key string, amount uint64) {
	app.Store(ctx, key, getAmount(ctx, key)+amount)
}

// debit takes amount from the account under key, which an error calls name.
func debit(ctx app.Context, key, name string, amount uint64) error {
	available := getAmount(ctx, key)
	if amount > available {
		return fmt.Errorf("%s on %s is %d, less than %d", name, ctx.Ledger(), available, amount)
	}
	app.Store(ctx, key, available-amount)
	return nil
}

func loadRecord[T any](view app.View, prefix, loan string) (T, error) {
	record, ok := app.Load[T](view, prefix+loan)
	if !ok {
		return record, fmt.Errorf("%s has no %s %q", view.Ledger(), path.Base(prefix), loan)
	}
	return record, nil
}
