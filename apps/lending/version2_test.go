package lending_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/apptest"
	"github.com/fallowmere/hopgate/internal/longtest"
)

func TestKeysThatTheMethodWouldIgnoreAreRefused(t *testing.T) {
	f := newFixture(t, 0, "alpha")
	for input, expected := range map[string]string{
		`{"method":"set_price","ledger":"alpha","amount":1100}`:          `no key "amount"`,
		`{"method":"set_price","ledger":"alpha"}`:                        `needs the key "price"`,
		`{"method":"set_price","ledger":"alpha","price":null}`:           "must not be null",
		`{"method":"repay","loan":"alpha/1","amount":10}`:                `no key "amount"`,
		`{"method":"mint","ledger":"beta","account":"alice","amount":1}`: `no key "ledger"`,
		`{"method":"fund","amount":1,"amount":2}`:                        `duplicate key "amount"`,
		`{"method":"fund","amount":1,"AMOUNT":2}`:                        "case-sensitive",
	} {
		f.expectError("alpha", apptest.Administrator, input, expected)
	}
	query := `{"method":"balance","ledger":"beta","account":"alice"}`
	if response, err := f.GetLedger("alpha").Query(lending.Name, query); err == nil {
		t.Fatalf("alpha answered %s for a balance on beta", response)
	}
	f.setPrice("alpha", "alpha", 0)
}

func TestVersion1KeepsItsInputRules(t *testing.T) {
	options := apptest.Options{Versions: map[string]uint32{lending.Name: 1}}
	network := apptest.New(t, options, lending.Application{})
	network.GetLedger("alpha").MustCall(lending.Name, `{"method":"set_price","ledger":"alpha","amount":1100}`)
}

// openLoan lends 100 on lender against 150 of alice's on collateralLedger.
func (f fixture) openLoan(collateralLedger, lender string, timeout time.Duration) string {
	f.call(collateralLedger, apptest.Administrator, lending.Request{Method: "mint", Account: "alice", Amount: 150})
	f.call(lender, apptest.Administrator, lending.Request{Method: "mint", Account: "bob", Amount: 100})
	f.call(lender, apptest.Administrator, lending.Request{Method: "fund", Amount: 100})
	f.setPrice(lender, collateralLedger, lending.PriceScale)
	borrow := newBorrow(lender, 150, 100)
	borrow.TimeoutMS = uint32(timeout.Milliseconds())
	return decodePosition(f.t, f.call(collateralLedger, "alice", borrow)).Loan
}

func TestLoanOverASlowPathCanBeClosed(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const day = 24 * time.Hour
	f := fixture{apptest.New(t, apptest.Options{Clients: accounts, Topology: `
ledgers: [{name: a, replicas: 4, finality_delay_ms: 100}, {name: b, replicas: 4, finality_delay_ms: 100}]
links: [{between: [a, b], protocol: optimistic, challenge_window_ms: 90000000}]`}, lending.Application{}), t}
	loan := f.openLoan("a", "b", 7*day)
	f.Advance(3 * day)
	f.call("b", "alice", lending.Request{Method: "repay", Loan: loan})
	f.Advance(3 * day)
	expectEqual(t, "the position", f.checkSettledLoan(loan), lending.PositionReleased)
}

// rewindingLender is lending with the calls "save" and "rewind", which act on its state as a backup and a restore do.
type rewindingLender struct{ lending.Application }

func (a rewindingLender) GetVersion() app.Version {
	version := a.Application.GetVersion()
	if previous, hasPrevious := version.Previous.(lending.Application); hasPrevious {
		version.Previous = rewindingLender{previous}
	}
	return version
}

func (a rewindingLender) OnCall(ctx app.Context, call app.Call) ([]byte, error) {
	switch string(call.Input) {
	case "save":
		state := map[string][]byte{}
		ctx.Scan("", "", func(key string, value []byte) bool {
			state[key] = []byte(string(value))
			return true
		})
		app.Store(ctx, "backup", state)
	case "rewind":
		state, _ := app.Load[map[string][]byte](ctx, "backup")
		for _, key := range []string{"1/pool", "1/balance/alice", "1/balance/bob", "1/loan/alpha/1", "2/sums"} {
			ctx.Set(key, state[key])
		}
	default:
		return a.Application.OnCall(ctx, call)
	}
	return nil, nil
}

func TestPayerOfALoanWhoseCollateralIsGoneIsRefunded(t *testing.T) {
	f := fixture{apptest.New(t, apptest.Options{Clients: accounts}, rewindingLender{}), t}
	loan := f.openLoan("alpha", "hub", 0)
	f.Settle()
	f.GetLedger("hub").MustCall(lending.Name, "save")
	f.call("hub", "alice", lending.Request{Method: "repay", Loan: loan})
	f.Settle()
	f.GetLedger("hub").MustCall(lending.Name, "rewind")

	f.setPrice("hub", "alpha", lending.PriceScale/2)
	f.CutLink("hub", "alpha")
	release := f.call("hub", "bob", lending.Request{Method: "liquidate", Loan: loan}).Sent[0]
	f.call("hub", "bob", lending.Request{Method: "release", Loan: loan}) // Its refusal must not refund again.
	f.RestoreAll()
	f.Settle()
	if result := string(f.GetStatus(release).Result); !strings.Contains(result, "released to alice") {
		t.Fatalf("the release has the result %q, expected one that names the recipient", result)
	}
	expectEqual(t, "the liquidator's balance", f.getBalance("hub", "bob"), 100)
	expectEqual(t, "the loan's state", f.findLoan("hub", loan).State, lending.LoanActive)

	f.call("hub", "alice", lending.Request{Method: "repay", Loan: loan})
	f.Settle()
	expectEqual(t, "the position", f.checkSettledLoan(loan), lending.PositionReleased)
	expectEqual(t, "the borrower's collateral", f.getBalance("alpha", "alice"), 150)
	totals := apptest.QueryJSON[lending.Totals](f.GetLedger("hub"), lending.Name, lending.Request{Method: "totals"})
	expectEqual(t, "the totals", totals, lending.Totals{Supply: 200, Balances: 100, Pool: 100})
}

// newUpgradedFixture runs closeLoan under version 1 on a loan that bob may liquidate, upgrades lending to version, and
// rewinds the lender to the state that closeLoan has saved.
func newUpgradedFixture(t *testing.T, version uint32, closeLoan func(f fixture, loan string)) (_ fixture, loan string) {
	options := apptest.Options{Clients: accounts, Versions: map[string]uint32{lending.Name: 1}}
	versions, err := app.ListVersions(rewindingLender{})
	if err != nil {
		t.Fatal(err)
	}
	f := fixture{apptest.New(t, options, versions[version]), t}
	loan = f.openLoan("alpha", "hub", 0)
	f.Settle()
	f.setPrice("hub", "alpha", lending.PriceScale/2)
	closeLoan(f, loan)
	f.Settle()
	f.StartUpgrade(lending.Name)
	if err := f.WaitForUpgrade(lending.Name); err != nil {
		t.Fatal(err)
	}
	f.GetLedger("hub").MustCall(lending.Name, "rewind")
	return f, loan
}

func repayAfterBackup(f fixture, loan string) {
	f.GetLedger("hub").MustCall(lending.Name, "save")
	f.call("hub", "alice", lending.Request{Method: "repay", Loan: loan})
}

func liquidateAfterBackup(f fixture, loan string) {
	f.GetLedger("hub").MustCall(lending.Name, "save")
	f.call("hub", "bob", lending.Request{Method: "liquidate", Loan: loan})
}

func TestVersion2RefundsALiquidatorOfCollateralThatVersion1Released(t *testing.T) {
	f, loan := newUpgradedFixture(t, 2, repayAfterBackup)
	release := f.call("hub", "bob", lending.Request{Method: "liquidate", Loan: loan}).Sent[0]
	f.Settle()
	expectEqual(t, "the liquidator's balance", f.getBalance("hub", "bob"), 100)
	expectEqual(t, "the release's result", string(f.GetStatus(release).Result),
		"the collateral was released to the recipient of an earlier payment")

	f.call("hub", "alice", lending.Request{Method: "repay", Loan: loan})
	f.Settle()
	expectEqual(t, "the position", f.checkSettledLoan(loan), lending.PositionReleased)
	totals := apptest.QueryJSON[lending.Totals](f.GetLedger("hub"), lending.Name, lending.Request{Method: "totals"})
	expectEqual(t, "the totals", totals, lending.Totals{Supply: 200, Balances: 100, Pool: 100})
}

func TestRepeatedReleaseOfALiquidationOfVersion1IsNotRefunded(t *testing.T) {
	f, loan := newUpgradedFixture(t, 3, func(f fixture, loan string) {
		f.CutLink("hub", "alpha")
		f.call("hub", "bob", lending.Request{Method: "liquidate", Loan: loan})
		f.GetLedger("hub").MustCall(lending.Name, "save")
		f.RestoreAll()
	})
	f.call("hub", "bob", lending.Request{Method: "release", Loan: loan})
	f.Settle()
	expectEqual(t, "the liquidator's collateral", f.getBalance("alpha", "bob"), 150)
	expectEqual(t, "the liquidator's balance", f.getBalance("hub", "bob"), 0)
	expectEqual(t, "whether the loan is released", f.findLoan("hub", loan).IsReleased, true)
}

func TestLateFailureOfALiquidationRefundsNoRepayment(t *testing.T) {
	f, loan := newUpgradedFixture(t, 2, repayAfterBackup)
	f.call("hub", "alice", lending.Request{Method: "liquidate", Loan: loan})
	for err := error(nil); err == nil; { // It ends once the first release has failed, with repeats in flight.
		_, err = f.GetLedger("hub").Call(lending.Name, lending.Request{Method: "release", Loan: loan})
	}
	f.CutLink("hub", "alpha")
	f.call("hub", "alice", lending.Request{Method: "repay", Loan: loan})
	f.RestoreAll()
	f.Settle()
	expectEqual(t, "the loan's state", f.findLoan("hub", loan).State, lending.LoanRepaid)
	expectEqual(t, "the borrower's balance", f.getBalance("hub", "alice"), 0)
}
