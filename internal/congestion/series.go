package congestion

import (
	"sort"

	"github.com/fallowmere/hopgate/ir"
)

// historyResolution is the least interval between the points of an admittedHistory.
const historyResolution ir.Duration = 200

type point struct {
	time  ir.Time
	value float64
}

// series is ordered by time.
type series []point

// getFrom returns the last point at or before start, if there is one, and all later ones.
func (s series) getFrom(start ir.Time) series {
	return s[max(sort.Search(len(s), func(index int) bool { return s[index].time > start })-1, 0):]
}

func (s series) getLast() point { return s[len(s)-1] }

// admittedHistory is the cost that a source has admitted towards one queue.
type admittedHistory struct {
	// totals has the value of total before the admissions from each point's time on.
	totals    series
	total     float64
	changedAt ir.Time
}

func (h *admittedHistory) addCost(cost float64, now ir.Time) {
	if len(h.totals) == 0 || now.Sub(h.totals.getLast().time) >= historyResolution {
		h.totals = append(h.totals, point{now, h.total})
	}
	h.total, h.changedAt = h.total+cost, now
}

// getTotalAt returns the cost that was admitted before time. It interpolates between the points.
func (h *admittedHistory) getTotalAt(time ir.Time) float64 {
	totals := h.totals.getFrom(time)
	before, after := totals[0], point{max(h.changedAt, totals[0].time) + 1, h.total}
	if len(totals) > 1 {
		after = totals[1]
	}
	fraction := float64(time.Sub(before.time)) / float64(after.time.Sub(before.time))
	return before.value + (after.value-before.value)*min(max(fraction, 0), 1)
}

// getRate returns the cost per second of the last duration.
func (h *admittedHistory) getRate(duration ir.Duration, now ir.Time) float64 {
	return (h.total - h.getTotalAt(now.Add(-duration))) / toSeconds(duration)
}
