package clock

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// A deadline is the source's block time plus a timeout, and other ledgers compare it with their own time. So a source
// that is behind would set early deadlines. Its own clocks do not prove a lag, because they may have made a wrong
// step, and a witness's time alone needs trust. The leader steps to the earlier of the two. That is within
// MaxClockStep of a time that another ledger has already, so a wrong step of all clocks moves no ledger.
// journal/decisions/catching-up-with-witnesses.md has the options.

// MaxWitnessTimeLead is how far a ledger's time may be ahead of a witness's after an unmeasured outage.
const MaxWitnessTimeLead = time.Second

// HasRefusedForwardStep reports whether this leader's clocks are far ahead of its block time.
func (c *Clock) HasRefusedForwardStep() bool { return c.refusedStep > MaxWitnessTimeLead }

// FollowWitness steps a leader's time if its clocks and witnessOffset, the time of witness, are both far ahead of it.
// UpdateAsLeader must follow a step.
func (c *Clock) FollowWitness(witness ir.LedgerID, witnessOffset time.Duration, lastBlockTime ir.Time) (hasStepped bool) {
	lag := min(c.refusedStep, witnessOffset-c.stampOffset)
	if lag <= MaxWitnessTimeLead {
		return false
	}
	if c.refusedStep-lag <= MaxClockStep { // A rest that needs no witness, such as the answer's delay, must not stay refused.
		lag = c.refusedStep
	}
	c.env.Logger().Warn("stepping block time, because the clocks and a witness's time are ahead of it",
		"ledger", c.group.Ledger, "witness", witness, "offset_ms", lag.Milliseconds())
	c.stepTime(lag, lastBlockTime)
	return true
}
