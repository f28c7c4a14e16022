package ledger

import (
	"math"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

const (
	// never is a deadline that is not reached. Adding a clock value to it does not overflow.
	never = time.Duration(math.MaxInt64 / 2)
	// deadlineTolerance keeps small corrections of the quorum's clock from restarting timers.
	deadlineTolerance = 100 * time.Microsecond
)

// deadline is a timer that can be moved. It ends with the session.
type deadline struct {
	timer actor.Timer
	at    time.Duration
}

func (d *deadline) stop() {
	if d.timer != nil {
		d.timer.Stop()
		d.timer = nil
	}
}

// setDeadline makes d run expire as an event when the monotonic clock reaches at. A nil expire
// only lets the replica advance.
func (r *Replica) setDeadline(d *deadline, at time.Duration, expire func(*Replica)) {
	if d.timer != nil && (at-d.at).Abs() < deadlineTolerance {
		return
	}
	d.stop()
	if at >= never {
		return
	}
	generation := r.generation
	d.at = at
	d.timer = r.env.After(max(at-r.env.Elapsed(), time.Microsecond), func() {
		if generation == r.generation {
			d.timer = nil
			r.runEvent(func() {
				if expire != nil {
					expire(r)
				}
			})
		}
	})
}

// drawDuration returns a random duration in [0, limit).
func (r *Replica) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.env.Random().Int64N(int64(limit)))
}
