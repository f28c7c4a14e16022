package agent

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/timeutil"
)

// A signer on a busy machine is often the last of a quorum, but seldom late enough for the hedge. So a group keeps each
// member's mean lag behind the middle reply of a collection, and exchanges a preferred member for a much better spare.
const (
	// lagSampleCount is the number of replies that a mean lag covers.
	lagSampleCount = 16
	// lagTolerance is the mean lag that no member is replaced for.
	lagTolerance = 3 * time.Millisecond
	// A spare's mean lag is halved after each lagHalfLife, so that it is tried again if the others become slow.
	lagHalfLife = 30 * time.Second
	// maxLag bounds one reply's lag.
	maxLag = 50 * time.Millisecond
)

type signerState struct {
	meanLag time.Duration
	// isUnusable is set from a request without a usable reply until the member's next reply.
	isUnusable bool
}

// signerGroup orders a key set's members by preference. A late or faulty member moves to the end.
type signerGroup struct {
	members []string
	states  []signerState
	order   []int
	// decayAt is the monotonic time at which the spares' lags are halved next.
	decayAt  time.Duration
	gatherer gatherer
	// Asking all members at once would cost more signatures than the threshold needs.
	hedgeDelay timeutil.HedgeDelay
}

func newSignerGroup(members []string) *signerGroup {
	group := &signerGroup{members: members, states: make([]signerState, len(members))}
	for index := range members {
		group.order = append(group.order, index)
	}
	return group
}

func (g *signerGroup) demote(memberIndex int) {
	if position := slices.Index(g.order, memberIndex); position >= 0 {
		g.order = append(slices.Delete(g.order, position, position+1), memberIndex)
		g.states[memberIndex].isUnusable = true
	}
}

// recordLag adds how long after the middle reply of a collection that of the member with memberIndex came.
func (g *signerGroup) recordLag(memberIndex int, lag time.Duration) {
	state := &g.states[memberIndex]
	state.meanLag += (min(lag, maxLag) - state.meanLag) / lagSampleCount
}

// replaceStraggler exchanges the slowest of the first preferredCount members for the best spare, if that is much better.
func (g *signerGroup) replaceStraggler(preferredCount int, now time.Duration) {
	isDecayDue := now >= g.decayAt
	if isDecayDue {
		g.decayAt = now + lagHalfLife
	}
	getLag := func(position int) time.Duration { return g.states[g.order[position]].meanLag }
	slowest, best := 0, -1
	for position, memberIndex := range g.order {
		state := &g.states[memberIndex]
		if position < preferredCount {
			if state.meanLag > getLag(slowest) {
				slowest = position
			}
			continue
		}
		if isDecayDue {
			state.meanLag /= 2
		}
		if !state.isUnusable && (best < 0 || state.meanLag < getLag(best)) {
			best = position
		}
	}
	if best >= 0 && getLag(slowest) > 2*getLag(best)+lagTolerance {
		g.order[slowest], g.order[best] = g.order[best], g.order[slowest]
	}
}
