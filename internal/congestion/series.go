package congestion

import (
	"math"
	"sort"

	"github.com/fallowmere/hopgate/ir"
)

// historyResolution is the interval between the points of an admittedHistory.
const historyResolution ir.Duration = 50

type point struct {
	time  ir.Time
	value float64
}

// series is ordered by time.
type series []point

// getSince returns the points at or after start.
func (s series) getSince(start ir.Time) series {
	return s[sort.Search(len(s), func(index int) bool { return s[index].time >= start }):]
}

func (s series) getLast() point { return s[len(s)-1] }

// measureZigzag returns the smaller of the last two changes if they have opposite signs, and otherwise 0.
func (s series) measureZigzag() float64 {
	if len(s) < 3 {
		return 0
	}
	first, second := s[len(s)-2].value-s[len(s)-3].value, s[len(s)-1].value-s[len(s)-2].value
	if first*second >= 0 {
		return 0
	}
	return min(math.Abs(first), math.Abs(second))
}

// computeSlope returns the change per second of the least-squares line, or 0 without two times.
func (s series) computeSlope() float64 {
	var meanTime, meanValue, covariance, variance float64
	for _, p := range s {
		meanTime += toSeconds(p.time.Sub(s[0].time)) / float64(len(s))
		meanValue += p.value / float64(len(s))
	}
	for _, p := range s {
		offset := toSeconds(p.time.Sub(s[0].time)) - meanTime
		covariance, variance = covariance+offset*(p.value-meanValue), variance+offset*offset
	}
	if variance == 0 {
		return 0
	}
	return covariance / variance
}

// admittedHistory is the cost that a source has admitted towards one queue.
type admittedHistory struct {
	// totals has the value of total before the admissions from each point's time on. The first is the start of the record.
	totals series
	total  float64
}

func (h *admittedHistory) addCost(cost float64, now ir.Time) {
	if len(h.totals) == 0 || now.Sub(h.totals.getLast().time) >= historyResolution {
		h.totals = append(h.totals, point{now, h.total})
	}
	h.total += cost
}

func (h *admittedHistory) getTotalAt(time ir.Time) float64 {
	if later := h.totals.getSince(time); len(later) > 0 {
		return later[0].value
	}
	return h.total
}

// getRate returns the cost per second of the duration before end. An interval before the start of the record is moved to
// that start, and cut at now.
func (h *admittedHistory) getRate(end ir.Time, duration ir.Duration, now ir.Time) float64 {
	start := max(end.Add(-duration), h.totals[0].time)
	end = min(start.Add(duration), now)
	return (h.getTotalAt(end) - h.getTotalAt(start)) / toSeconds(max(end.Sub(start), historyResolution))
}

// getCostSince returns the cost from start on. earlierRate stands for the time before the record.
func (h *admittedHistory) getCostSince(start ir.Time, earlierRate float64) float64 {
	return h.total - h.getTotalAt(start) + earlierRate*toSeconds(max(h.totals[0].time.Sub(start), 0))
}

// A source's peak is its highest rate over peakWindow, which decays by a factor of e in peakDecayTime seconds.
const peakWindow, peakDecayTime = 5 * ir.Second, 30.0

// sourceHistory is the cost that a source has admitted towards all queues.
type sourceHistory struct {
	admitted admittedHistory
	peakRate float64
}

// advance follows the previous call by elapsed.
func (h *sourceHistory) advance(elapsed ir.Duration, now ir.Time) {
	h.admitted.addCost(0, now)
	h.admitted.totals = h.admitted.totals.getSince(now.Add(-peakWindow))
	recentRate := (h.admitted.total - h.admitted.totals[0].value) / toSeconds(peakWindow)
	h.peakRate = max(h.peakRate*math.Exp(-toSeconds(max(elapsed, 0))/peakDecayTime), recentRate)
}

// scaleToPeak returns the rate of part while the source is at its peak. A refusal holds back all of a producer's messages,
// so a limit that started from the current rate would compound the cut of another queue.
func (h *sourceHistory) scaleToPeak(part *admittedHistory, now ir.Time) float64 {
	start := max(now.Add(-rateWindow), part.totals[0].time)
	partCost, wholeCost := part.getCostSince(start, 0), h.admitted.total-h.admitted.getTotalAt(start)
	return max(part.getRate(now, rateWindow, now), h.peakRate*partCost/max(wholeCost, partCost, 1))
}
