package statemachine

import "github.com/fallowmere/hopgate/ir"

// LoadInterval is the least time between two calls of LoadReporter.ReportLoad.
const LoadInterval ir.Duration = 240

// MinRetryAfter is the time to retry after a refusal whose cause ends with the next few blocks.
const MinRetryAfter ir.Duration = 100

// Recipient is another ledger whose leader gets a load report.
type Recipient struct {
	Ledger   ir.LedgerID
	Replicas []string
}

// LoadReport is what a leader does for flow control. It is zero while no ledger is late.
type LoadReport struct {
	// Report goes to the leaders of Recipients. It may be lost.
	Report     []byte
	Recipients []Recipient
	// Transaction, unless nil, is offered to Admit at once.
	Transaction []byte
}

// LoadReporter is an Admitter whose leader exchanges load reports with the leaders of other ledgers.
// Its methods change only the leader's local view, as Admit does.
type LoadReporter interface {
	// ReportLoad gets the time by which the oldest block that is not applied is past its finality.
	ReportLoad(lag ir.Duration, now ir.Time) LoadReport
	// ReceiveLoadReport gets a report from the authenticated process replica.
	ReceiveLoadReport(replica string, report []byte, now ir.Time) error
	// PredictWake is GetNextWake for the admitted transactions, which tells their timers only once they are
	// applied, a finality delay too late. lastTime is that of the last proposed block that is not interim.
	PredictWake(lastTime ir.Time) ir.Time
}
