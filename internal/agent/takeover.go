package agent

import "time"

const (
	// On a machine that is starvedUtilization busy, a takeover's delay grows with the run-queue ratio above starvedRatio.
	starvedUtilization, starvedRatio = 0.85, 3
	maxTakeoverFactor                = 4
)

// ScaleTakeoverDelay lengthens the delay after which a standby acts, while the standby itself is starved of CPU. It would
// then be as late as the primary, and its repeats of that one's work would add to an overload.
func (h *Host) ScaleTakeoverDelay(delay time.Duration) time.Duration {
	return time.Duration(float64(delay) * h.getStarvationFactor())
}

func (h *Host) getStarvationFactor() float64 {
	load := h.Env.GetLoad()
	if load.Utilization < starvedUtilization {
		return 1
	}
	return min(max(load.RunQueueRatio/starvedRatio, 1), maxTakeoverFactor)
}
