package witness

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// firstWitnessTimeTimeout bounds the wait of a new leader for a witness that may be down.
const firstWitnessTimeTimeout = 2 * longWitnessInterval

// ResumeWitnessPoll restarts a poll that has ended or is slowed if the leader needs the witnesses' times.
func (p *Poll) ResumeWitnessPoll() {
	if p != nil && (!p.timer.IsSet() || p.isSlowed) && p.parts.Clock.HasRefusedForwardStep() {
		p.parts.Env.SetDeadline(&p.timer, p.parts.Env.Elapsed(), p.SendQueries)
	}
}

// hasTimeAtStage reports whether the last answer has the time of a ledger that has reached stage. Before
// stageRegistryConfirmed, that may be only the time of its clocks.
func (w *polledWitness) hasTimeAtStage(stage waitStage) bool {
	return w.report != nil && w.report.time > 0 && w.report.progress[w.Ledger].stage >= stage
}

// followWitnessTime steps the time if the clocks and the answer that witness has just given are both far ahead of it.
func (p *Poll) followWitnessTime(witness *polledWitness) {
	if witness.hasTimeAtStage(stageRegistryConfirmed) && p.parts.Clock.FollowWitness(witness.Ledger, witness.timeOffset, p.leader.GetLastBlockTime()) {
		p.leader.HandleClockStep()
	}
}

// AwaitsWitnessTime reports whether a new leader that serves cannot tell yet that it is behind. It closes no block
// meanwhile, because any block can run a handler that sends.
func (p *Poll) AwaitsWitnessTime() bool {
	return p != nil && !p.IsBlocking() && p.parts.Clock.HasRefusedForwardStep() && slices.ContainsFunc(p.witnesses, func(w *polledWitness) bool {
		return w.report == nil && p.parts.Env.Elapsed() < w.lastDirectAt+firstWitnessTimeTimeout
	})
}

// CheckTimeLag returns a retryable error, because an earlier copy of the refused transaction may have taken effect.
func (p *Poll) CheckTimeLag() *ir.Error {
	if p.AwaitsWitnessTime() {
		return ir.Errorf(ir.CodeOverloaded, "the new leader of ledger %d compares its time with other ledgers'; retry shortly",
			p.parts.Group.Ledger)
	}
	return nil
}

// awaitsClockSync reports whether a leader that checks its time has neither a synchronized majority nor a witness
// whose time is checked.
func (p *Poll) awaitsClockSync() bool {
	return p.IsCheckingTime() && !p.parts.Clock.HasSynchronizedMajority() &&
		!slices.Contains(p.wait.timeSkipped, p.parts.Group.Ledger) &&
		!slices.ContainsFunc(p.witnesses, func(w *polledWitness) bool { return w.hasTimeAtStage(stageTimeAgreed) })
}
