package sim

import (
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/governance"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

// Each ledger starts with a user's balance, and with a pool that a few loans exhaust.
const initialBalance, initialPool = 100_000, 500

const inboxPageSize = 500

// position is a loan that a client has asked for.
type position struct {
	loan               string
	collateral, lender *ledgerState
}

// proposal is a proposal that a client has made.
type proposal struct {
	home        *ledgerState
	number      uint64
	actionCount int
}

// newCall returns a call whose output, if it succeeds, goes to handleOutput, which may be nil.
func newCall(application string, request any, handleOutput func([]byte)) operation {
	return operation{
		Operation: &ir.Call{Application: application, Input: app.EncodeJSON(request)},
		handleResult: func(result ir.OperationResult) {
			if result.Err == nil && handleOutput != nil {
				handleOutput(result.Output)
			}
		},
	}
}

// queryApplication returns the response to a JSON query, or false if the application refuses it.
func queryApplication[Response any](s *simulation, l *ledgerState, application string, request any) (response Response, ok bool) {
	encoded, err := s.findGateway(l).QueryApplication(application, app.EncodeJSON(request))
	if err != nil {
		return response, false
	}
	return requireValue(app.DecodeJSON[Response](encoded)), true
}

func (s *simulation) fundLedger(l *ledgerState) {
	operations := []operation{
		newCall(lending.Name, lending.Request{Method: "mint", Account: userClient, Amount: initialBalance}, nil),
		newCall(lending.Name, lending.Request{Method: "fund", Amount: initialPool}, nil),
		newCall(governance.Name, governance.Request{
			Method: "set_weight", Account: topology.AdministratorClient, Weight: 1,
		}, nil),
	}
	for _, other := range s.ledgers {
		operations = append(operations, newCall(lending.Name, lending.Request{
			Method: "set_price",
			Ledger: other.name,
			Price:  lending.PriceScale,
		}, nil))
	}
	s.submitOperations(s.getAdministrator(l), operations...)
}

func (s *simulation) callLending() {
	w := &s.workload
	if len(w.positions) == 0 || s.drawChance(50) {
		source, lender := s.drawFlow()
		request := lending.Request{
			Method: "borrow", Ledger: lender.name, Amount: 100, Collateral: drawElement[uint64](s, 140, 150, 200, 300),
			TimeoutMS: uint32(drawElement(s, 0, s.drawShortTimeout())),
		}
		s.submitOperations(s.getUser(source), newCall(lending.Name, request, func(output []byte) {
			w.positions = append(w.positions, position{
				loan:       requireValue(app.DecodeJSON[lending.Position](output)).Loan,
				collateral: source,
				lender:     lender,
			})
		}))
		return
	}
	chosen := drawElement(s, w.positions...)
	if s.drawChance(20) {
		request := lending.Request{Method: "set_price", Ledger: chosen.collateral.name, Price: drawElement[uint64](s, 550, 1000)}
		s.submitOperations(s.getAdministrator(chosen.lender), newCall(lending.Name, request, nil))
	}
	request := lending.Request{Method: drawElement(s, "repay", "repay", "liquidate", "release"), Loan: chosen.loan}
	s.submitOperations(s.getUser(chosen.lender), newCall(lending.Name, request, nil))
}

// checkLending requires conserved totals, and positions that agree with their loans.
func (s *simulation) checkLending() {
	for _, l := range s.ledgers {
		totals, _ := queryApplication[lending.Totals](s, l, lending.Name, lending.Request{Method: "totals"})
		if totals.Supply != initialBalance+initialPool || totals.Balances+totals.Pool+totals.Locked != totals.Supply || totals.Pool+totals.Lent != initialPool {
			s.fail(CheckLending, "%s has the totals %+v", l.name, totals)
		}
	}
	for _, p := range s.workload.positions {
		if s.rollback.hasAffectedKey(p.collateral, "/position/"+p.loan) ||
			s.rollback.hasAffectedKey(p.lender, "/loan/"+p.loan) {
			s.count("exempt/loan_in_lost_block")
			continue
		}
		held, _ := queryApplication[lending.Position](s, p.collateral, lending.Name, lending.Request{Method: "position", Loan: p.loan})
		loan, isGranted := queryApplication[lending.Loan](s, p.lender, lending.Name, lending.Request{Method: "loan", Loan: p.loan})
		expected := lending.PositionReleased
		if !isGranted {
			expected = lending.PositionRefunded
		} else if loan.State == lending.LoanActive {
			expected = lending.PositionLocked
		}
		s.count("loan/" + held.State)
		if held.State != expected {
			s.fail(CheckLending, "the collateral of loan %s is %q, expected %q for the lender's record %+v", p.loan, held.State, expected, loan)
		}
	}
}

func (s *simulation) callGovernance() {
	w := &s.workload
	if len(w.proposals) == 0 || s.drawChance(20) {
		home := drawElement(s, s.ledgers...)
		request := governance.Request{
			Method:    "propose",
			Threshold: uint64(1 + s.random.IntN(2)),
			TimeoutMS: uint32(drawElement(s, 0, s.drawShortTimeout())),
		}
		for index := range 2 + s.random.IntN(3) {
			request.Actions = append(request.Actions, governance.Action{Key: "parameter", Value: fmt.Sprint(index)})
		}
		s.submitOperations(s.getAdministrator(home), newCall(governance.Name, request, func(output []byte) {
			w.proposals = append(w.proposals, proposal{
				home:        home,
				number:      requireValue(app.DecodeJSON[map[string]uint64](output))["proposal"],
				actionCount: len(request.Actions),
			})
		}))
		return
	}
	chosen := drawElement(s, w.proposals...)
	voter := drawElement(s, s.ledgers...)
	request := governance.Request{Method: "vote", Home: chosen.home.name, Proposal: chosen.number, Support: new(s.drawChance(90))}
	if s.drawChance(25) {
		request = governance.Request{Method: "resume", Proposal: chosen.number}
		voter = chosen.home
	}
	s.submitOperations(s.getAdministrator(voter), newCall(governance.Name, request, nil))
}

// checkGovernance requires every ledger to have executed, in order, the prefix of each proposal's
// actions that its home ledger has on record.
func (s *simulation) checkGovernance() {
	for _, p := range s.workload.proposals {
		if slices.ContainsFunc(s.ledgers, func(l *ledgerState) bool {
			return s.rollback.hasAffectedKey(p.home, fmt.Sprintf("/proposal/%d", p.number)) ||
				s.rollback.hasAffectedKey(p.home, fmt.Sprintf("/progress/%d/%s", p.number, l.name)) ||
				s.rollback.hasAffectedKey(l, fmt.Sprintf("/executed/%s/%d", p.home.name, p.number))
		}) {
			s.count("exempt/proposal_in_lost_block")
			continue
		}
		report, _ := queryApplication[governance.Report](s, p.home, governance.Name, governance.Request{Method: "proposal", Proposal: p.number})
		s.count("proposal/" + report.State)
		expectedCounts := map[string]int{}
		if report.State == governance.StatePassed {
			expectedCounts[p.home.name] = p.actionCount
		}
		for _, progress := range report.FanOut {
			expectedCounts[progress.Ledger] = progress.Executed
			if progress.Pending != 0 || progress.Executed < p.actionCount && progress.Failure == "" {
				s.fail(CheckGovernance, "proposal %d of %s with %d actions has the progress %+v", p.number, p.home.name, p.actionCount, progress)
			}
		}
		for _, l := range s.ledgers {
			executed, _ := queryApplication[[]int](s, l, governance.Name, governance.Request{
				Method:   "executed",
				Home:     p.home.name,
				Proposal: p.number,
			})
			var expected []int
			for index := range expectedCounts[l.name] {
				expected = append(expected, index)
			}
			if !slices.Equal(executed, expected) {
				s.fail(CheckGovernance, "%s executed the actions %v of proposal %d of %s, expected %v", l.name, executed, p.number, p.home.name, expected)
			}
		}
	}
}

// checkInbox requires the application's own record of executions to equal the event log's.
func (s *simulation) checkInbox(l *ledgerState) {
	var expected, actual []string
	for _, d := range l.decided {
		if d.message.id.Application == inbox.Name && d.verdict == ir.VerdictExecuted {
			expected = append(expected, s.formatMessage(d.message))
		}
	}
	var cursor uint64
	for previousCount := -1; len(actual) > previousCount; {
		previousCount = len(actual)
		encoded, err := s.findGateway(l).QueryApplication(inbox.Name, inbox.EncodeRead(cursor, inboxPageSize))
		if err != nil {
			panic(err)
		}
		for _, entry := range requireValue(inbox.DecodePage(encoded)).Entries {
			actual, cursor = append(actual, entry.Message.ID.String()), entry.Cursor
		}
	}
	if !slices.Equal(actual, expected) {
		s.fail(CheckInbox, "the inbox of %s has %v, and its event log has the executions %v", l.name, actual, expected)
	}
}
