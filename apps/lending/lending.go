// Package lending locks collateral on one ledger and lends against it on another.
//
// Each ledger has its own token, which never leaves it. The lender alone grants a loan, and the
// collateral's ledger refunds only on a verified outcome that says it did not, so no loan is both
// granted and refunded.
package lending

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/ir"
)

// Name is the application's name.
const Name = "lending"

// A loan needs collateral worth OpeningRatio percent of its amount, and may be liquidated below
// LiquidationRatio percent. Prices are in units of 1/PriceScale of the lender's token.
const (
	OpeningRatio     = 150
	LiquidationRatio = 120
	PriceScale       = 1000
	maxPrice         = 1 << 40
)

// releasedResultPrefix starts the result of a release whose collateral another client has received.
const releasedResultPrefix = "the collateral was released to "

// disputedResult is that of a new payment's release if version 1, which stored no recipient, has released the collateral.
const disputedResult = releasedResultPrefix + "the recipient of an earlier payment"

// Request is the JSON input of a call or a query. docs/guide/applications.md lists each method's fields.
type Request struct {
	Method     string `json:"method"`
	Account    string `json:"account,omitempty"`
	Ledger     string `json:"ledger,omitempty"`
	Loan       string `json:"loan,omitempty"`
	Amount     uint64 `json:"amount,omitempty"`
	Collateral uint64 `json:"collateral,omitempty"`
	Price      uint64 `json:"price,omitempty"`
	TimeoutMS  uint32 `json:"timeout_ms,omitempty"`
}

// payload asks the lender for a loan, or, with Recipient, releases a loan's collateral.
type payload struct {
	Loan       string `json:"loan"`
	Borrower   string `json:"borrower,omitempty"`
	Collateral uint64 `json:"collateral,omitempty"`
	Amount     uint64 `json:"amount,omitempty"`
	Recipient  string `json:"recipient,omitempty"`
	// IsLiquidation is set only if version 2 took the liquidator's payment, so no release under version 1 was for it.
	IsLiquidation bool `json:"liquidation,omitempty"`
	// IsRepayment is the same for a repayment. Version 2 does not set it.
	IsRepayment bool `json:"repayment,omitempty"`
}

// Application implements app.Application.
type Application struct {
	// number selects an earlier version, unless it is 0. In version 1 a method ignores the keys of the others, a release
	// always has the default timeout, and a payment for collateral that is gone is kept. Version 2 has no disputes: it
	// refunds such a liquidation, and keeps such a repayment.
	number uint32
}

func (a Application) getNumber() uint32 { return cmp.Or(a.number, 3) }

func (a Application) isVersion1() bool { return a.number == 1 }

func (a Application) hasDisputes() bool { return a.getNumber() >= 3 }

// GetVersion implements app.Versioned.
func (a Application) GetVersion() app.Version {
	version := app.Version{Number: a.getNumber()}
	if version.Number > 1 {
		version.Previous = Application{number: version.Number - 1}
	}
	return version
}

// Name implements app.Application.
func (Application) Name() string { return Name }

// AllowsCallerCancel implements app.CallerCancellable. A cancelled request refunds the collateral, and anyone can send
// a cancelled release again.
func (Application) AllowsCallerCancel() bool { return true }

// OnCall implements app.Application.
func (a Application) OnCall(ctx app.Context, call app.Call) ([]byte, error) {
	ctx = a.wrapContext(ctx)
	request, err := a.decodeRequest(call.Input)
	if err != nil {
		return nil, err
	}
	switch request.Method {
	case "mint", "fund", "set_price":
		if !call.Administrator {
			return nil, fmt.Errorf("only an administrator may call %s", request.Method)
		}
		return nil, administer(ctx, request)
	case "borrow":
		return borrow(ctx, call.Sender, request)
	case "repay", "liquidate":
		return a.closeLoan(ctx, call.Sender, request)
	case "release":
		loan, err := loadRecord[Loan](ctx, prefixLoan, request.Loan)
		if err == nil && (loan.State == LoanActive || loan.State == LoanDisputed || loan.IsReleased) {
			err = fmt.Errorf("loan %s has no collateral to release", loan.Loan)
		}
		if err != nil {
			return nil, err
		}
		return nil, a.sendRelease(ctx, loan, ir.Duration(request.TimeoutMS))
	}
	if a.hasDisputes() {
		if request.Method == "refund" || request.Method == "keep" {
			return resolveDispute(ctx, call, request)
		}
		return nil, fmt.Errorf("method %q is not mint, fund, set_price, borrow, repay, liquidate, release, refund or keep", request.Method)
	}
	return nil, fmt.Errorf("method %q is not mint, fund, set_price, borrow, repay, liquidate or release", request.Method)
}

func administer(ctx app.Context, request Request) error {
	switch {
	case request.Method == "set_price" && (!slices.Contains(ctx.Ledgers(), request.Ledger) || request.Price > maxPrice):
		return fmt.Errorf("set_price needs a registered ledger and a price of at most %d", uint64(maxPrice))
	case request.Method == "set_price":
		app.Store(ctx, prefixPrice+request.Ledger, request.Price)
		return nil
	case request.Amount > MaxAmount-getAmount(ctx, keySupply):
		return fmt.Errorf("amount %d would raise the supply above %d", request.Amount, uint64(MaxAmount))
	case request.Method == "fund":
		credit(ctx, keyPool, request.Amount)
	case request.Account == "":
		return errors.New("mint needs an account")
	default:
		credit(ctx, prefixBalance+request.Account, request.Amount)
	}
	credit(ctx, keySupply, request.Amount)
	return nil
}

func borrow(ctx app.Context, borrower string, request Request) ([]byte, error) {
	if request.Amount == 0 || request.Amount > MaxAmount {
		return nil, fmt.Errorf("borrow needs an amount of 1 to %d", uint64(MaxAmount))
	}
	if request.Ledger == "" || request.Ledger == ctx.Ledger() {
		return nil, fmt.Errorf("borrow needs the lender's ledger, which is not %s", ctx.Ledger())
	}
	if err := debit(ctx, prefixBalance+borrower, "the balance of "+borrower, request.Collateral); err != nil {
		return nil, err
	}
	number := app.AllocateNumber(ctx, keyLoanCount)
	position := Position{
		Loan: fmt.Sprintf("%s/%d", ctx.Ledger(), number), Borrower: borrower, Lender: request.Ledger,
		Collateral: request.Collateral, Amount: request.Amount, State: PositionOpening,
	}
	_, err := ctx.Send(app.Send{
		Destination: request.Ledger, Timeout: time.Duration(request.TimeoutMS) * time.Millisecond,
		Payload: app.EncodeJSON(payload{Loan: position.Loan, Borrower: borrower, Collateral: request.Collateral, Amount: request.Amount}),
	})
	app.Store(ctx, prefixPosition+position.Loan, position)
	return app.EncodeJSON(position), err
}

// isCovered reports whether the loan's collateral is worth at least ratio percent of its amount.
func isCovered(view app.View, loan Loan, ratio uint64) bool {
	valueHigh, valueLow := bits.Mul64(loan.Collateral, 100*getAmount(view, prefixPrice+loan.CollateralLedger))
	debtHigh, debtLow := bits.Mul64(loan.Amount, ratio*PriceScale)
	return valueHigh > debtHigh || valueHigh == debtHigh && valueLow >= debtLow
}

// closeLoan lets payer pay a loan off, and sends its collateral to the borrower or the liquidator.
func (a Application) closeLoan(ctx app.Context, payer string, request Request) ([]byte, error) {
	loan, err := loadRecord[Loan](ctx, prefixLoan, request.Loan)
	switch {
	case err != nil:
		return nil, err
	case loan.State != LoanActive:
		return nil, fmt.Errorf("loan %s is %s already", loan.Loan, loan.State)
	case request.Method == "repay":
		loan.State, loan.Recipient = LoanRepaid, loan.Borrower
	case isCovered(ctx, loan, LiquidationRatio):
		return nil, fmt.Errorf("the collateral of loan %s is worth at least %d%% of its amount", loan.Loan, LiquidationRatio)
	default:
		loan.State, loan.Recipient = LoanLiquidated, payer
	}
	if err := debit(ctx, prefixBalance+payer, "the balance of "+payer, loan.Amount); err != nil {
		return nil, err
	}
	credit(ctx, keyPool, loan.Amount)
	if !a.isVersion1() {
		loan.Payer, loan.RefundReason = payer, ""
	}
	app.Store(ctx, prefixLoan+loan.Loan, loan)
	return app.EncodeJSON(loan), a.sendRelease(ctx, loan, ir.Duration(request.TimeoutMS))
}

// sendRelease takes the default for a timeout of 0, or the maximum if the path is too slow for the default.
func (a Application) sendRelease(ctx app.Context, loan Loan, timeout ir.Duration) error {
	_, err := ctx.Send(app.Send{
		Destination: loan.CollateralLedger, Timeout: timeout.Std(),
		Payload: app.EncodeJSON(payload{
			Loan: loan.Loan, Recipient: loan.Recipient, IsLiquidation: loan.State == LoanLiquidated && loan.Payer != "",
			IsRepayment: loan.State == LoanRepaid && loan.Payer != "" && a.hasDisputes(),
		}),
	})
	if timeout == 0 && ir.GetCode(err) == ir.CodeDeadlineTooShort && !a.isVersion1() {
		return a.sendRelease(ctx, loan, ir.MaxTimeout)
	}
	return err
}

// OnMessage grants a loan or releases collateral.
func (a Application) OnMessage(ctx app.Context, message app.Message) ([]byte, error) {
	ctx = a.wrapContext(ctx)
	request, err := app.DecodeJSON[payload](message.Payload)
	switch {
	case err != nil:
		return nil, err
	case request.Recipient != "":
		return nil, a.releaseCollateral(ctx, message.ID.Source, request)
	case !strings.HasPrefix(request.Loan, message.ID.Source+"/") || ctx.Get(prefixLoan+request.Loan) != nil:
		return nil, fmt.Errorf("loan %q is not a new loan of %s", request.Loan, message.ID.Source)
	}
	loan := Loan{
		Loan: request.Loan, Borrower: request.Borrower, CollateralLedger: message.ID.Source,
		Collateral: request.Collateral, Amount: request.Amount, State: LoanActive,
	}
	if !isCovered(ctx, loan, OpeningRatio) {
		return nil, fmt.Errorf("the collateral is worth less than %d%% of the amount at the price that %s has set",
			OpeningRatio, ctx.Ledger())
	}
	if err := debit(ctx, keyPool, "the pool", loan.Amount); err != nil {
		return nil, err
	}
	credit(ctx, prefixBalance+loan.Borrower, loan.Amount)
	app.Store(ctx, prefixLoan+loan.Loan, loan)
	return nil, nil
}

// releaseCollateral is idempotent, and may run before the outcome of the loan's request is known.
func (a Application) releaseCollateral(ctx app.Context, source string, request payload) error {
	position, err := loadRecord[Position](ctx, prefixPosition, request.Loan)
	switch {
	case err != nil:
		return err
	case position.Lender != source || position.State == PositionRefunded:
		return fmt.Errorf("%s has not granted loan %s", source, position.Loan)
	case position.State != PositionReleased:
		position.State = PositionReleased
		if !a.isVersion1() {
			position.Recipient = request.Recipient
		}
		credit(ctx, prefixBalance+request.Recipient, position.Collateral)
		app.Store(ctx, prefixPosition+position.Loan, position)
	case position.Recipient != "" && position.Recipient != request.Recipient:
		// The lender was restored from a backup that lacks the first payment.
		return fmt.Errorf("%s%s", releasedResultPrefix, position.Recipient)
	case position.Recipient == "" && (request.IsLiquidation || request.IsRepayment):
		return errors.New(disputedResult)
	}
	return nil
}

// OnOutcome refunds the collateral of a loan that was not granted, and repeats an expired release.
func (a Application) OnOutcome(ctx app.Context, message app.Message, outcome app.Outcome) error {
	ctx = a.wrapContext(ctx)
	request, err := app.DecodeJSON[payload](message.Payload)
	if err != nil {
		return err
	}
	if request.Recipient != "" {
		return a.settleRelease(ctx, request, outcome)
	}
	position, err := loadRecord[Position](ctx, prefixPosition, request.Loan)
	if err != nil || position.State != PositionOpening {
		return err
	}
	position.State = PositionLocked
	if outcome.Verdict != ir.VerdictExecuted {
		position.State, position.Reason = PositionRefunded, cmp.Or(string(outcome.Result), outcome.Verdict.String())
		credit(ctx, prefixBalance+position.Borrower, position.Collateral)
	}
	app.Store(ctx, prefixPosition+position.Loan, position)
	return nil
}

// settleRelease leaves any failure but an expiry to the release method, because a repeat would fail alike.
func (a Application) settleRelease(ctx app.Context, release payload, outcome app.Outcome) error {
	loan, err := loadRecord[Loan](ctx, prefixLoan, release.Loan)
	switch {
	case err != nil || loan.IsReleased || loan.State == LoanDisputed:
		return err
	case loan.Recipient != release.Recipient && !a.isVersion1(): // its payment was refunded
	case release.IsLiquidation && loan.State != LoanLiquidated: // so was this one, and its recipient has repaid since
	case release.IsRepayment && loan.State != LoanRepaid: // or has liquidated since
	case outcome.Verdict == ir.VerdictApplicationError && string(outcome.Result) == disputedResult && a.hasDisputes():
		loan.State, loan.DisputedState = LoanDisputed, loan.State
		app.Store(ctx, prefixLoan+loan.Loan, loan)
	case outcome.Verdict == ir.VerdictApplicationError && !a.isVersion1():
		// Otherwise the position is lost or refunded, so the borrower has the collateral and owes the repayment.
		if reason := string(outcome.Result); loan.State == LoanLiquidated || strings.HasPrefix(reason, releasedResultPrefix) {
			return refundPayment(ctx, loan, reason)
		}
	case outcome.Verdict == ir.VerdictExpired:
		timeout := ir.MaxTimeout
		if a.isVersion1() {
			timeout = 0
		}
		// The missing path that made the release expire may outlast it.
		if err = a.sendRelease(ctx, loan, timeout); ir.GetCode(err) == ir.CodeNoPath {
			return app.Deferf("%v", err)
		}
		return err
	case outcome.Verdict == ir.VerdictExecuted:
		loan.IsReleased = true
		app.Store(ctx, prefixLoan+loan.Loan, loan)
	}
	return nil
}

// refundPayment undoes the closing of a loan whose collateral cannot be released. It waits while the pool is too low.
func refundPayment(ctx app.Context, loan Loan, reason string) error {
	if err := debit(ctx, keyPool, "the pool", loan.Amount); err != nil {
		return app.Deferf("the payment for loan %s cannot be refunded: %v", loan.Loan, err)
	}
	credit(ctx, prefixBalance+cmp.Or(loan.Payer, loan.Recipient), loan.Amount) // version 1 stored no payer
	loan.State, loan.Recipient, loan.Payer, loan.RefundReason = LoanActive, "", "", reason
	app.Store(ctx, prefixLoan+loan.Loan, loan)
	return nil
}
