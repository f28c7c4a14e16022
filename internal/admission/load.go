package admission

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/congestion"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// freeCommitLag is the part of a commit's duration that is no sign of a queue.
const freeCommitLag ir.Duration = 200

var _ statemachine.LoadReporter = (*Admitter)(nil)

// ObserveLoad implements statemachine.Admitter.
func (a *Admitter) ObserveLoad(load statemachine.Load) {
	a.inbound.now = load.Now
	a.commitLag = ir.Duration(load.CommitLag.Milliseconds())
	a.inbound.pacing.ObserveLoad(load)
}

// ReportLoad implements statemachine.LoadReporter.
func (a *Admitter) ReportLoad(lag ir.Duration, now ir.Time) statemachine.LoadReport {
	lag = max(lag, a.commitLag-freeCommitLag) // the finality delay would hide a slow disk for seconds
	sample := congestion.Sample{Lag: lag, IsPacing: a.inbound.pacing.IsLimitingNewBatches()}
	return a.congestion.Update(a.state.GetRegistry(), a.ledger, sample, now)
}

// ReceiveLoadReport implements statemachine.LoadReporter.
func (a *Admitter) ReceiveLoadReport(replica string, report []byte, now ir.Time) error {
	return a.congestion.ReceiveReport(a.state.GetRegistry(), replica, report, now)
}

// PredictWake implements statemachine.LoadReporter.
func (a *Admitter) PredictWake(lastTime ir.Time) ir.Time {
	switch {
	case lastTime < a.congestion.Admission.GetReleaseEnd():
		return lastTime
	case lastTime < a.acknowledgementTimes[0]:
		return a.acknowledgementTimes[0]
	case lastTime < a.acknowledgementTimes[1]:
		return a.acknowledgementTimes[1]
	}
	return ir.Never
}

// predictAcknowledgement notes when the outcomes of an admitted batch will be due. Without a block at that
// time, the sources of a destination with a long finality delay would time out.
func (a *Admitter) predictAcknowledgement(packets []ir.RawPacket, now ir.Time) {
	times := &a.acknowledgementTimes
	dueAt := a.state.GetAcknowledgementTime(now)
	if dueAt > times[1] && slices.ContainsFunc(packets, func(packet ir.RawPacket) bool {
		return packet.Attempt.Kind != ir.KindAcknowledge && len(packet.HopIndices)+1 == packet.Attempt.Path.Len()
	}) {
		times[0], times[1] = times[1], dueAt
	}
}

// admitClientTransaction admits a transaction unless its sends would wait too long, and counts them. It refuses
// the transaction as a whole, which keeps a producer's order and needs no block.
func (a *Admitter) admitClientTransaction(transaction *ir.ClientTransaction, work int, now ir.Time) *ir.Error {
	if err := a.clients.checkWork(transaction.Sender, now); err != nil {
		return err
	}
	isRepeat, err := a.clients.checkSequence(transaction, now)
	if err == nil && !isRepeat { // a repeat saves nothing, and a failover causes a finality delay's worth of them
		err = a.admitSends(transaction, now)
	}
	if err == nil {
		a.clients.addTransaction(transaction, isRepeat, work, now)
	}
	return err
}

func (a *Admitter) admitSends(transaction *ir.ClientTransaction, now ir.Time) *ir.Error {
	if queues, current := &a.congestion.Admission, a.state.GetRegistry(); queues.IsLimiting(current) {
		loads, err := a.state.PredictLoads(transaction)
		if err == nil {
			err = queues.CheckSends(current, transaction.Sender, loads, now)
		}
		if err != nil {
			return err
		}
		queues.AddSends(current, transaction.Sender, loads, now)
	}
	a.congestion.Monitor.AddSends(a.ledger, transaction.Operations)
	return nil
}
