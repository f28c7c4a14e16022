package eventloop

import (
	"math"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

const (
	// Never is a deadline that is not reached. Adding a clock value to it does not overflow.
	Never = time.Duration(math.MaxInt64 / 2)
	// deadlineTolerance keeps small corrections of the quorum's clock from restarting timers.
	deadlineTolerance = 100 * time.Microsecond
)

// Deadline is a timer that can be moved. It ends with the generation of its Loop.
type Deadline struct {
	timer actor.Timer
	at    time.Duration
}

// Stop cancels d.
func (d *Deadline) Stop() {
	if d.timer != nil {
		d.timer.Stop()
		d.timer = nil
	}
}

// IsSet reports whether d has neither expired nor been stopped.
func (d *Deadline) IsSet() bool { return d.timer != nil }

// GetTime returns the monotonic time to which d was last set.
func (d *Deadline) GetTime() time.Duration { return d.at }

// SetDeadline makes d run expire as an event when the monotonic clock reaches at. A nil expire
// only lets the replica advance.
func (l *Loop) SetDeadline(d *Deadline, at time.Duration, expire func()) {
	if d.timer != nil && (at-d.at).Abs() < deadlineTolerance {
		return
	}
	d.Stop()
	if at >= Never {
		return
	}
	generation := l.generation
	d.at = at
	d.timer = l.After(max(at-l.Elapsed(), time.Microsecond), func() {
		if generation == l.generation {
			d.timer = nil
			l.RunEvent(func() {
				if expire != nil {
					expire()
				}
			})
		}
	})
}

// DrawDuration returns a random duration in [0, limit).
func (l *Loop) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(l.Random().Int64N(int64(limit)))
}
