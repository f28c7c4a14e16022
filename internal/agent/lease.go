package agent

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// registryLease is how long after a ledger last confirmed the agent's registry the agent signs checkpoints.
// The registry is a cache too: an agent that was down, paused or cut off may have missed a revocation.
const registryLease = 5 * revisionPollInterval

// confirmation is the start of the latest query that a ledger has answered with its revision, or zero. The
// arrival of a frame proves nothing, because the frame may have been queued while this process was paused.
type confirmation struct {
	elapsed time.Duration
	// wallTime also counts a suspension of the machine, which the monotonic clock does not.
	wallTime ir.Time
}

// confirmingQuerier records the confirmations of a ledger.
type confirmingQuerier struct{ ledger *Ledger }

func (q confirmingQuerier) Query(request []byte, done func(response []byte, err *ir.Error)) {
	l := q.ledger
	started := confirmation{elapsed: l.host.Env.Elapsed(), wallTime: l.host.getWallTime()}
	l.connection.Query(request, func(response []byte, err *ir.Error) {
		if err == nil && started.elapsed >= l.confirmed.elapsed {
			l.confirmed = started
			l.roundTrip.AddSample(l.host.Env.Elapsed()-started.elapsed, l.host.Env.Elapsed())
		}
		done(response, err)
	})
}

func (l *Ledger) isConfirmedWithin(maxAge time.Duration) bool {
	return l.confirmed != confirmation{} && l.host.Env.Elapsed()-l.confirmed.elapsed < maxAge &&
		l.host.getWallTime().Sub(l.confirmed.wallTime).Std() < maxAge
}

// hasRegistryLease reports whether a ledger that was asked within registryLease had no newer revision.
func (h *Host) hasRegistryLease() bool {
	for _, ledger := range h.ledgers {
		if ledger.Revision <= h.Registry().Revision() && ledger.isConfirmedWithin(registryLease) {
			return true
		}
	}
	return false
}
