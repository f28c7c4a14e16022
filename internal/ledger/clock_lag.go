package ledger

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// A deadline is the source's block time plus a timeout, and other ledgers compare it with their own time. So a source
// that is behind would set early deadlines. Its own clocks do not prove a lag, because they may have made a wrong
// step, and a witness's time alone needs trust. The leader steps to the earlier of the two. That is within
// maxWitnessTimeLead of a time that another ledger has already, so a wrong step of all clocks moves no ledger.
// journal/catching-up-with-witnesses.md has the options.

// firstWitnessTimeTimeout bounds the wait of a new leader for a witness that may be down.
const firstWitnessTimeTimeout = 2 * longWitnessInterval

// hasRefusedForwardStep reports whether this leader's clocks are far ahead of its block time.
func (r *Replica) hasRefusedForwardStep() bool { return r.clock.refusedStep > maxWitnessTimeLead }

// resumeWitnessPoll restarts a poll that has ended or is slowed if the leader needs the witnesses' times.
func (r *Replica) resumeWitnessPoll() {
	if p := r.proposer.witnesses; p != nil && (p.timer.timer == nil || p.isSlowed) && r.hasRefusedForwardStep() {
		r.setDeadline(&p.timer, r.env.Elapsed(), func(*Replica) { p.sendQueries() })
	}
}

// hasTimeAtStage reports whether the last answer has the time of a ledger that has reached stage. Before
// stageRegistryConfirmed, that may be only the time of its clocks.
func (w *polledWitness) hasTimeAtStage(stage waitStage) bool {
	return w.report != nil && w.report.time > 0 && w.report.progress[w.Ledger].stage >= stage
}

// followWitnessTime steps the time if the clocks and the answer that witness has just given are both far ahead of it.
func (r *Replica) followWitnessTime(witness *polledWitness) {
	c := &r.clock
	lag := min(c.refusedStep, witness.timeOffset-c.stampOffset)
	if lag <= maxWitnessTimeLead || !witness.hasTimeAtStage(stageRegistryConfirmed) {
		return
	}
	if c.refusedStep-lag <= maxWitnessTimeLead { // The answer's delay must not leave a refused step.
		lag = c.refusedStep
	}
	r.env.Logger().Warn("stepping block time, because the clocks and a witness's time are ahead of it",
		"ledger", r.config.Ledger, "witness", witness.Ledger, "offset_ms", lag.Milliseconds())
	r.stepTime(lag)
}

// awaitsWitnessTime reports whether a new leader that serves cannot tell yet that it is behind. It closes no block
// meanwhile, because any block can run a handler that sends.
func (r *Replica) awaitsWitnessTime() bool {
	p := r.proposer.witnesses
	return p != nil && !p.isBlocking() && r.hasRefusedForwardStep() && slices.ContainsFunc(p.witnesses, func(w *polledWitness) bool {
		return w.report == nil && r.env.Elapsed() < w.lastDirectAt+firstWitnessTimeTimeout
	})
}

// checkTimeLag returns a retryable error, because an earlier copy of the refused transaction may have taken effect.
func (r *Replica) checkTimeLag() *ir.Error {
	if r.awaitsWitnessTime() {
		return ir.Errorf(ir.CodeOverloaded, "the new leader of ledger %d compares its time with other ledgers'; retry shortly",
			r.config.Ledger)
	}
	return nil
}
