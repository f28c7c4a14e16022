package balance

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

const (
	historyInterval, historyLength = time.Second, 60
	// The usual load is the lower quartile of the intervals with at least minWorkFraction of the present work, if there
	// are minSampleCount. The load of an interval with less work is scaled up in proportion.
	minWorkFraction, minSampleCount = 0.5, 3
)

type historySample struct{ workRate, utilization, ownCores float64 }

// History tells a holder what its present work usually costs. A host that slows down inflates the holder's own CPU time,
// which otherwise looks like load that would follow the role. The zero value is valid.
type History struct {
	// samples has the newest one last.
	samples   []historySample
	work      int
	startedAt time.Duration
	// previousRate is the work per second of the interval before startedAt.
	previousRate float64
	usual        historySample
}

// AddWork counts work of the role, in any unit.
func (h *History) AddWork(work int) { h.work += work }

// AddLoad takes the holder's load at the monotonic time now. It returns the usual Utilization and OwnCores, or else
// those of load. Neither exceeds that of load.
func (h *History) AddLoad(load actor.Load, now time.Duration) (utilization, ownCores float64) {
	if interval := now - h.startedAt; interval >= historyInterval {
		workRate := float64(h.work) / interval.Seconds()
		// load is of an earlier interval, so the first interval of a term or of a higher rate would seem cheap.
		sample := historySample{min(workRate, h.previousRate), load.Utilization, load.OwnCores}
		h.samples = append(h.samples[max(len(h.samples)+1-historyLength, 0):], sample)
		h.usual = h.findUsualSample(max(workRate, h.previousRate))
		h.work, h.startedAt, h.previousRate = 0, now, workRate
	}
	if h.usual.utilization == 0 {
		return load.Utilization, load.OwnCores
	}
	return min(h.usual.utilization, load.Utilization), min(h.usual.ownCores, load.OwnCores)
}

func (h *History) findUsualSample(workRate float64) historySample {
	var utilizations, ownCores []float64
	for _, sample := range h.samples {
		if sample.workRate > 0 && sample.workRate >= minWorkFraction*workRate {
			scale := max(workRate/sample.workRate, 1)
			utilizations, ownCores = append(utilizations, scale*sample.utilization), append(ownCores, scale*sample.ownCores)
		}
	}
	if len(utilizations) < minSampleCount {
		return historySample{}
	}
	slices.Sort(utilizations)
	slices.Sort(ownCores)
	return historySample{utilization: utilizations[len(utilizations)/4], ownCores: ownCores[len(ownCores)/4]}
}
