package ledger

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// A deadline is the source's block time plus a timeout, and other ledgers compare it with their own time. So a source
// that is behind would set early deadlines. Its own clocks do not prove that, because they may have made a wrong
// step. A witness's time that is ahead too does.

// hasRefusedForwardStep reports whether this leader's clocks are far ahead of its block time.
func (r *Replica) hasRefusedForwardStep() bool { return r.clock.refusedStep > maxWitnessTimeLead }

// resumeWitnessPoll restarts a poll that has ended if the leader needs the witnesses' times.
func (r *Replica) resumeWitnessPoll() {
	if p := r.proposer.witnesses; p != nil && p.timer.timer == nil && r.hasRefusedForwardStep() {
		r.setDeadline(&p.timer, r.env.Elapsed(), func(*Replica) { p.sendQueries() })
	}
}

// isTimeBehind reports whether both this leader's clocks and a witness's time are ahead of its block time.
func (r *Replica) isTimeBehind() bool {
	p := r.proposer.witnesses
	return p != nil && r.hasRefusedForwardStep() && slices.ContainsFunc(p.witnesses, func(witness *polledWitness) bool {
		return witness.report != nil && witness.timeOffset-r.clock.stampOffset > maxWitnessTimeLead
	})
}

// checkTimeLag refuses a transaction with a send or a call while the ledger's time is behind. The refusal is
// retryable, because an earlier copy of the transaction may have taken effect.
func (r *Replica) checkTimeLag(encoded []byte) *ir.Error {
	if !r.isTimeBehind() {
		return nil
	}
	decoded, _ := ir.DecodeTransaction(encoded) // The machine refuses a malformed one.
	if transaction, ok := decoded.(*ir.ClientTransaction); !ok || !slices.ContainsFunc(transaction.Operations, maySend) {
		return nil
	}
	return ir.Errorf(ir.CodeOverloaded, "the time of ledger %d is %s behind its clocks, and behind another ledger's, so "+
		"messages would expire early; retry after `hopgate ledger accept-clock` (see `hopgate health`)",
		r.config.Ledger, r.clock.refusedStep.Round(time.Second))
}

func maySend(operation ir.Operation) bool {
	switch operation.(type) {
	case *ir.Send, *ir.Call:
		return true
	}
	return false
}
