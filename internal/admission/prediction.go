package admission

import "github.com/fallowmere/hopgate/ir"

// maxApplyDelay, plus the finality delay, is the time in which a leader that still admits transactions applies one.
const maxApplyDelay = 2 * ir.Second

// correctPrediction cuts the predicted queues of client to those of the applied state.
func (a *Admitter) correctPrediction(client string, now ir.Time) {
	if queues, current := &a.congestion.Admission, a.state.GetRegistry(); queues.IsLimiting(current) {
		appliedAt := now.Add(-current.GetLedger(a.ledger).FinalityDelay - maxApplyDelay)
		queues.CorrectQueues(current, client, appliedAt, now, a.state.GetMaxBacklog)
	}
}
