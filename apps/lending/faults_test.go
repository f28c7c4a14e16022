package lending_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
)

// linePath is the only path from alpha to rollup while bypass is stopped.
var linePath = []string{"alpha", "hub", "beta", "gamma", "rollup"}

// checkSettledLoan requires that both ledgers agree, and returns the position's state.
func (f fixture) checkSettledLoan(id string) string {
	f.t.Helper()
	position := f.getPosition(id)
	loan := f.findLoan(position.Lender, id)
	expected := map[string]string{
		"": lending.PositionRefunded, lending.LoanActive: lending.PositionLocked,
		lending.LoanRepaid: lending.PositionReleased, lending.LoanLiquidated: lending.PositionReleased,
	}[loan.State]
	if position.State != expected || loan.IsReleased != (expected == lending.PositionReleased) {
		f.t.Fatalf("position %+v contradicts loan %+v", position, loan)
	}
	return position.State
}

// Each fault starts before the request has passed it, and outlasts the request's deadline.
func TestFailureAtEachHop(t *testing.T) {
	t.Parallel()
	for hop := 1; hop < len(linePath); hop++ {
		from, to := linePath[hop-1], linePath[hop]
		for _, test := range []struct {
			name     string
			inject   func(fixture)
			expected string
		}{
			{"request link cut", func(f fixture) { f.CutLink(from, to) }, lending.PositionRefunded},
			{"receiver stopped", func(f fixture) { f.GetLedger(to).Stop() }, lending.PositionRefunded},
			{"acknowledgement link cut", func(f fixture) { f.CutLink(to, from) }, lending.PositionLocked},
		} {
			t.Run(fmt.Sprintf("hop %d %s", hop, test.name), func(t *testing.T) {
				f := newFixture(t, 0, "alpha", "rollup")
				f.GetLedger("bypass").Stop()
				test.inject(f)
				request := newBorrow("rollup", 150, 100)
				request.TimeoutMS = 30_000
				loan := decodePosition(t, f.call("alpha", "alice", request)).Loan
				f.Advance(2 * time.Minute)
				f.RestoreAll()
				f.Settle()
				f.Advance(time.Minute) // the delayed attempts arrive
				expectEqual(t, "the position", f.checkSettledLoan(loan), test.expected)
				f.checkTotals("alpha")
				f.checkTotals("rollup")
			})
		}
	}
}

func TestExpiredReleaseIsRepeated(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0, "gamma", "rollup")
	loan := decodePosition(t, f.call("gamma", "alice", newBorrow("rollup", 150, 100))).Loan
	f.Settle()
	f.CutLink("rollup", "gamma")
	release := f.call("rollup", "alice", lending.Request{Method: "repay", Loan: loan}).Sent[0]
	f.Advance(25 * time.Hour)
	expectEqual(t, "the first release", f.GetStatus(release).Verdict, ir.VerdictExpired)
	f.RestoreAll()
	f.Settle()
	expectEqual(t, "the position", f.checkSettledLoan(loan), lending.PositionReleased)
	expectEqual(t, "the balance", f.getBalance("gamma", "alice"), initialBalance)
}

func TestRandomFaultsConserveTotals(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	stateCounts := map[string]int{}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newFixture(t, seed, linePath...)
			var positions []lending.Position
			for round := range 40 {
				if round%4 == 0 {
					f.RestoreAll()
				}
				t.Log(f.InjectRandomFault())
				for range 3 {
					positions = f.runRandomCall(positions)
				}
				f.Advance(time.Duration(f.Random().IntN(8000)) * time.Millisecond)
				f.checkRunningLedgers(positions)
			}
			f.RestoreAll()
			f.Settle()
			f.checkRunningLedgers(positions)
			for _, position := range positions {
				stateCounts[f.checkSettledLoan(position.Loan)]++
				if f.getPosition(position.Loan).Reason == ir.VerdictExpired.String() {
					stateCounts["expired"]++
				}
			}
		})
	}
	if t.Log(stateCounts); len(stateCounts) != 4 {
		t.Fatal("the workload did not produce locked, released, refunded and expired positions")
	}
}

// runRandomCall opens or closes a loan and returns all opened positions. A refusal is a part of the workload.
func (f fixture) runRandomCall(positions []lending.Position) []lending.Position {
	random := f.Random()
	account := accounts[random.IntN(len(accounts))]
	if len(positions) > 0 && random.IntN(3) == 0 {
		position := positions[random.IntN(len(positions))]
		lender := f.GetLedger(position.Lender)
		collateralLedger, _, _ := strings.Cut(position.Loan, "/")
		_, _ = lender.Call(lending.Name, lending.Request{Method: "set_price", Ledger: collateralLedger, Price: 500 + random.Uint64N(700)})
		_, _ = lender.WithClient(account).Call(lending.Name, lending.Request{Method: []string{"repay", "liquidate"}[random.IntN(2)], Loan: position.Loan})
		return positions
	}
	source := f.GetLedger(linePath[random.IntN(len(linePath))])
	request := newBorrow(linePath[random.IntN(len(linePath))], 140+random.Uint64N(100), 100)
	request.TimeoutMS = []uint32{0, 4000, 8000}[random.IntN(3)]
	result, err := source.WithClient(account).Call(lending.Name, request)
	if err != nil {
		return positions
	}
	if random.IntN(8) == 0 {
		_ = source.Cancel(result.Sent[0])
	}
	return append(positions, decodePosition(f.t, result))
}

// checkRunningLedgers checks the invariants that hold while messages are in flight.
func (f fixture) checkRunningLedgers(positions []lending.Position) {
	f.t.Helper()
	for _, name := range linePath {
		if !f.GetLedger(name).IsStopped() {
			f.checkTotals(name)
		}
	}
	for _, opened := range positions {
		collateralLedger, _, _ := strings.Cut(opened.Loan, "/")
		if f.GetLedger(collateralLedger).IsStopped() || f.GetLedger(opened.Lender).IsStopped() {
			continue
		}
		if f.getPosition(opened.Loan).State == lending.PositionRefunded && f.findLoan(opened.Lender, opened.Loan).State != "" {
			f.t.Fatalf("loan %s is both granted and refunded", opened.Loan)
		}
	}
}
