package ledger

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// A deadline is the source's block time plus a timeout, and other ledgers compare it with their own time. So a source
// that is behind would set early deadlines. Its own clocks do not prove that, because they may have made a wrong
// step. A witness's time that is ahead too does. Any block can run a handler that sends, so the leader then admits no
// transaction, and closes a block only to start its term or to store a step of its clocks.

// firstWitnessTimeTimeout bounds the wait of a new leader for a witness that may be down.
const firstWitnessTimeTimeout = 2 * longWitnessInterval

// hasRefusedForwardStep reports whether this leader's clocks are far ahead of its block time.
func (r *Replica) hasRefusedForwardStep() bool { return r.clock.refusedStep > maxWitnessTimeLead }

// resumeWitnessPoll restarts a poll that has ended if the leader needs the witnesses' times.
func (r *Replica) resumeWitnessPoll() {
	switch p := r.proposer.witnesses; {
	case p == nil:
	case !r.hasRefusedForwardStep():
		p.maxTimeOffset = 0
	case p.timer.timer == nil:
		r.setDeadline(&p.timer, r.env.Elapsed(), func(*Replica) { p.sendQueries() })
	}
}

// hasCheckedTime reports whether the last answer has the time of a ledger that serves. After a reboot, one that waits
// reports the time of its clocks.
func (w *polledWitness) hasCheckedTime() bool {
	return w.report != nil && w.report.time > 0 && w.report.progress[w.Ledger].stage == stageServing
}

// getTimeLag returns how far both a serving leader's clocks and a witness's time are ahead of its block time, or 0 if
// that is at most maxWitnessTimeLead. Its own reports include the lag, so that every ledger with such clocks learns it.
func (r *Replica) getTimeLag() time.Duration {
	if p := r.proposer.witnesses; p != nil && !p.isBlocking() {
		if lag := min(r.clock.refusedStep, p.maxTimeOffset-r.clock.stampOffset); lag > maxWitnessTimeLead {
			return lag
		}
	}
	return 0
}

func (r *Replica) isTimeBehind() bool { return r.getTimeLag() > 0 }

// awaitsWitnessTime reports whether a new leader that serves cannot tell yet that it is behind.
func (r *Replica) awaitsWitnessTime() bool {
	p := r.proposer.witnesses
	return p != nil && !p.isBlocking() && r.hasRefusedForwardStep() && slices.ContainsFunc(p.witnesses, func(w *polledWitness) bool {
		return w.report == nil && r.env.Elapsed() < w.lastDirectAt+firstWitnessTimeTimeout
	})
}

// checkTimeLag returns a retryable error, because an earlier copy of the refused transaction may have taken effect.
func (r *Replica) checkTimeLag() *ir.Error {
	switch {
	case r.isTimeBehind():
		return ir.Errorf(ir.CodeOverloaded, "the time of ledger %d is %s behind its clocks, and behind another ledger's, so "+
			"messages would expire early; retry after `hopgate ledger accept-clock` (see `hopgate health`)",
			r.config.Ledger, r.clock.refusedStep.Round(time.Second))
	case r.awaitsWitnessTime():
		return ir.Errorf(ir.CodeOverloaded, "the new leader of ledger %d compares its time with other ledgers'; retry shortly",
			r.config.Ledger)
	}
	return nil
}
