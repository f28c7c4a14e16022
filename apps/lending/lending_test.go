package lending_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/apptest"
)

const (
	initialBalance = 10_000
	initialPool    = 5_000
	initialSupply  = 2*initialBalance + initialPool
)

var accounts = []string{"alice", "bob"}

// fixture is the demo network, on whose ledgers every account has a balance, the pool is funded,
// and every price is 1.
type fixture struct {
	*apptest.Network
	t *testing.T
}

func newFixture(t *testing.T, seed uint64, ledgers ...string) fixture {
	f := fixture{apptest.New(t, apptest.Options{Clients: accounts, Seed: seed}, lending.Application{}), t}
	for _, name := range ledgers {
		ledger := f.GetLedger(name)
		ledger.MustCall(lending.Name, lending.Request{Method: "fund", Amount: initialPool})
		for _, account := range accounts {
			ledger.MustCall(lending.Name, lending.Request{Method: "mint", Account: account, Amount: initialBalance})
		}
		for _, other := range ledgers {
			f.setPrice(name, other, lending.PriceScale)
		}
	}
	return f
}

func (f fixture) setPrice(lender, collateralLedger string, price uint64) {
	f.GetLedger(lender).MustCall(lending.Name, lending.Request{Method: "set_price", Ledger: collateralLedger, Price: price})
}

func (f fixture) call(ledger, account string, request lending.Request) apptest.Result {
	f.t.Helper()
	return f.GetLedger(ledger).WithClient(account).MustCall(lending.Name, request)
}

func decodePosition(t *testing.T, result apptest.Result) (position lending.Position) {
	if err := json.Unmarshal(result.Output, &position); err != nil {
		t.Fatal(err)
	}
	return position
}

func (f fixture) getBalance(ledger, account string) uint64 {
	return apptest.QueryJSON[uint64](f.GetLedger(ledger), lending.Name, lending.Request{Method: "balance", Account: account})
}

func (f fixture) getPosition(loan string) lending.Position {
	ledger, _, _ := strings.Cut(loan, "/")
	return apptest.QueryJSON[lending.Position](f.GetLedger(ledger), lending.Name, lending.Request{Method: "position", Loan: loan})
}

// findLoan returns the zero value if lender has not granted the loan.
func (f fixture) findLoan(lender, id string) lending.Loan {
	request := lending.Request{Method: "loan", Loan: id}
	if _, err := f.GetLedger(lender).Query(lending.Name, request); err != nil && strings.Contains(err.Error(), "has no loan") {
		return lending.Loan{}
	}
	return apptest.QueryJSON[lending.Loan](f.GetLedger(lender), lending.Name, request)
}

func (f fixture) checkTotals(ledger string) lending.Totals {
	f.t.Helper()
	totals := apptest.QueryJSON[lending.Totals](f.GetLedger(ledger), lending.Name, lending.Request{Method: "totals"})
	if totals.Supply != initialSupply || totals.Balances+totals.Pool+totals.Locked != initialSupply || totals.Pool+totals.Lent != initialPool {
		f.t.Fatalf("the totals of %s are not conserved: %+v", ledger, totals)
	}
	return totals
}

func (f fixture) expectError(ledger, account string, input any, expected string) {
	f.t.Helper()
	if _, err := f.GetLedger(ledger).WithClient(account).Call(lending.Name, input); err == nil || !strings.Contains(err.Error(), expected) {
		f.t.Errorf("%+v returned %v, expected an error with %q", input, err, expected)
	}
}

func expectEqual[T comparable](t *testing.T, subject string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", subject, actual, expected)
	}
}

func newBorrow(lender string, collateral, amount uint64) lending.Request {
	return lending.Request{Method: "borrow", Ledger: lender, Collateral: collateral, Amount: amount}
}

func TestRepayReleasesCollateral(t *testing.T) {
	f := newFixture(t, 0, "alpha", "rollup")
	loan := decodePosition(t, f.call("alpha", "alice", newBorrow("rollup", 150, 100))).Loan
	f.Settle()
	expectEqual(t, "the position", f.getPosition(loan).State, lending.PositionLocked)
	expectEqual(t, "the balance on alpha", f.getBalance("alpha", "alice"), initialBalance-150)
	expectEqual(t, "the balance on rollup", f.getBalance("rollup", "alice"), initialBalance+100)
	f.expectError("rollup", "alice", lending.Request{Method: "release", Loan: loan}, "no collateral to release")

	f.call("rollup", "bob", lending.Request{Method: "repay", Loan: loan})
	f.expectError("rollup", "alice", lending.Request{Method: "repay", Loan: loan}, "repaid already")
	f.call("rollup", "bob", lending.Request{Method: "release", Loan: loan}) // a repeat must not pay twice
	f.Settle()
	expectEqual(t, "the borrower's balance on alpha", f.getBalance("alpha", "alice"), initialBalance)
	expectEqual(t, "the payer's balance on rollup", f.getBalance("rollup", "bob"), initialBalance-100)
	expectEqual(t, "released", f.findLoan("rollup", loan).IsReleased, true)
	f.checkTotals("alpha")
	f.checkTotals("rollup")
}

func TestLiquidationStartsBelowRatio(t *testing.T) {
	f := newFixture(t, 0, "alpha", "beta")
	liquidate := lending.Request{Method: "liquidate", Loan: decodePosition(t, f.call("alpha", "alice", newBorrow("beta", 150, 100))).Loan}
	f.Settle()
	f.setPrice("beta", "alpha", 800)
	f.expectError("beta", "bob", liquidate, "at least 120%")
	f.setPrice("beta", "alpha", 799)
	f.call("beta", "bob", liquidate)
	f.Settle()
	expectEqual(t, "the liquidator's balance on alpha", f.getBalance("alpha", "bob"), initialBalance+150)
	expectEqual(t, "the borrower's balance on alpha", f.getBalance("alpha", "alice"), initialBalance-150)
}

func TestRefusedLoanIsRefunded(t *testing.T) {
	f := newFixture(t, 0, "alpha", "beta")
	for reason, request := range map[string]lending.Request{
		"less than 150%":           newBorrow("beta", 149, 100),
		"the pool on beta is 5000": newBorrow("beta", 9000, initialPool+1),
		"price that gamma has set": newBorrow("gamma", 150, 100),
	} {
		loan := decodePosition(t, f.call("alpha", "alice", request)).Loan
		f.Settle()
		if position := f.getPosition(loan); position.State != lending.PositionRefunded || !strings.Contains(position.Reason, reason) {
			t.Errorf("the position is %+v, expected a refund because of %q", position, reason)
		}
	}
	expectEqual(t, "the balance", f.getBalance("alpha", "alice"), initialBalance)
}

func TestBadCallsChangeNothing(t *testing.T) {
	f := newFixture(t, 0, "alpha")
	f.expectError("alpha", "alice", lending.Request{Method: "mint", Account: "alice", Amount: 1}, "only an administrator")
	for input, expected := range map[string]string{
		`{"method":"mint","amount":1}`:                                  "needs an account",
		`{"method":"fund","amount":9007199254740992}`:                   "raise the supply",
		`{"method":"set_price","ledger":"alhpa","price":1}`:             "registered ledger",
		`{"method":"borrow","ledger":"beta","collateral":1,"amount":1}`: "balance of admin on alpha is 0",
		`{"method":"borrow","ledger":"alpha","amount":1}`:               "lender's ledger",
		`{"method":"borrow","ledger":"beta"}`:                           "needs an amount",
		`{"method":"repay","loan":"beta/1"}`:                            `has no loan "beta/1"`,
		`{"method":"fund","amount":-1}`:                                 "invalid JSON",
		`{"method":"fund","amuont":1}`:                                  "amuont",
		`{"method":"fund"} {}`:                                          "data after the value",
		"\ufeff" + `{"method":"burn"}` + "\r\n":                         `method "burn"`,
	} {
		f.expectError("alpha", apptest.Administrator, input, expected)
	}
	f.expectError("alpha", "alice", newBorrow("nowhere", 150, 100), "unknown_ledger")
	f.expectError("alpha", "alice", lending.Request{Method: "borrow", Ledger: "rollup", Collateral: 150, Amount: 100, TimeoutMS: 1}, "deadline_too_short")
	expectEqual(t, "the locked collateral", f.checkTotals("alpha").Locked, 0)
}
