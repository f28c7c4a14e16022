package lending_test

import (
	"testing"

	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/apptest"
)

func TestNewPaymentForCollateralThatVersion1ReleasedIsDisputed(t *testing.T) {
	for name, test := range map[string]struct {
		lostPayment             func(fixture, string)
		payer, method, decision string
		expectedState           string
		// The payer's amounts on the lender and on the collateral's ledger.
		expectedBalance, expectedCollateral uint64
	}{
		"repayment after a liquidation": {liquidateAfterBackup, "alice", "repay", "refund", lending.LoanActive, 100, 0},
		"repeated liquidation":          {liquidateAfterBackup, "bob", "liquidate", "keep", lending.LoanLiquidated, 0, 150},
		"liquidation after a repayment": {repayAfterBackup, "bob", "liquidate", "refund", lending.LoanActive, 100, 0},
		"repeated repayment":            {repayAfterBackup, "alice", "repay", "keep", lending.LoanRepaid, 0, 150},
	} {
		t.Run(name, func(t *testing.T) {
			f, loan := newUpgradedFixture(t, 3, test.lostPayment)
			payment, decision := lending.Request{Method: test.method, Loan: loan}, lending.Request{Method: test.decision, Loan: loan}
			f.expectError("hub", apptest.Administrator, decision, "is active, expected disputed")
			f.CutLink("hub", "alpha")
			f.call("hub", test.payer, payment)
			f.call("hub", test.payer, lending.Request{Method: "release", Loan: loan}) // Its refusal must change nothing.
			f.RestoreAll()
			f.Settle()
			expectEqual(t, "the loan's state", f.findLoan("hub", loan).State, lending.LoanDisputed)
			expectEqual(t, "the payer's balance", f.getBalance("hub", test.payer), 0)
			f.expectError("hub", test.payer, payment, "is disputed already")
			f.expectError("hub", test.payer, lending.Request{Method: "release", Loan: loan}, "no collateral to release")
			f.expectError("hub", test.payer, decision, "only an administrator")

			f.call("hub", apptest.Administrator, decision)
			f.expectError("hub", apptest.Administrator, decision, "expected disputed")
			decided := f.findLoan("hub", loan)
			expectEqual(t, "the loan's state", decided.State, test.expectedState)
			expectEqual(t, "whether the loan is released", decided.IsReleased, test.decision == "keep")
			expectEqual(t, "the payer's balance", f.getBalance("hub", test.payer), test.expectedBalance)
			expectEqual(t, "the payer's collateral", f.getBalance("alpha", test.payer), test.expectedCollateral)
			totals := apptest.QueryJSON[lending.Totals](f.GetLedger("hub"), lending.Name, lending.Request{Method: "totals"})
			expectEqual(t, "the totals", totals, lending.Totals{
				Supply: 200, Balances: 100 + test.expectedBalance, Pool: 100 - test.expectedBalance, Lent: test.expectedBalance,
			})
		})
	}
}

func TestRefundAboveThePoolLeavesTheLoanDisputed(t *testing.T) {
	f, loan := newUpgradedFixture(t, 3, liquidateAfterBackup)
	f.call("hub", "alice", lending.Request{Method: "repay", Loan: loan})
	f.call("alpha", "bob", newBorrow("hub", 150, 50))
	f.Settle()
	refund := lending.Request{Method: "refund", Loan: loan}
	f.expectError("hub", apptest.Administrator, refund, "the pool on hub is 50, less than 100")
	f.call("hub", apptest.Administrator, lending.Request{Method: "fund", Amount: 50})
	f.call("hub", apptest.Administrator, refund)
	expectEqual(t, "the borrower's balance", f.getBalance("hub", "alice"), 100)
}

// A ledger that is restored to a backup with version 1 installs the upgrade with the restore, and must dispute the next payment.
func TestNoBlockAfterTheUpgradeRunsAnEarlierVersion(t *testing.T) {
	network := apptest.New(t, apptest.Options{Versions: map[string]uint32{lending.Name: 1}}, lending.Application{})
	network.StartUpgrade(lending.Name)
	for _, name := range network.ListLedgers() {
		expectEqual(t, "the version of "+name, network.GetLedger(name).GetVersion(lending.Name), 3)
	}
}

func TestLateFailureOfARefundedPaymentDisputesItsSuccessorOnlyOnce(t *testing.T) {
	for first, second := range map[string]string{"repay": "liquidate", "liquidate": "repay"} {
		f, loan := newUpgradedFixture(t, 3, repayAfterBackup)
		f.call("hub", "alice", lending.Request{Method: first, Loan: loan})
		for err := error(nil); err == nil; { // It ends once the loan is disputed, with repeats in flight.
			_, err = f.GetLedger("hub").Call(lending.Name, lending.Request{Method: "release", Loan: loan})
		}
		f.call("hub", apptest.Administrator, lending.Request{Method: "refund", Loan: loan})
		f.call("hub", "alice", lending.Request{Method: second, Loan: loan})
		f.Settle()
		expectEqual(t, "the loan's state", f.findLoan("hub", loan).State, lending.LoanDisputed)
		expectEqual(t, "the payer's balance", f.getBalance("hub", "alice"), 0)
		f.call("hub", apptest.Administrator, lending.Request{Method: "refund", Loan: loan})
		f.Settle()
		expectEqual(t, "the loan's state", f.findLoan("hub", loan).State, lending.LoanActive)
		expectEqual(t, "the payer's balance", f.getBalance("hub", "alice"), 100)
	}
}
