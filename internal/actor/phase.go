package actor

import "time"

// GetDelayToPhase returns the positive time until env.Elapsed is next phase plus a multiple of interval.
// Periodic timers that use it expire together, and so share one wake-up. phase is in [0, interval).
func GetDelayToPhase(env Environment, interval, phase time.Duration) time.Duration {
	return interval - (env.Elapsed()+interval-phase)%interval
}
