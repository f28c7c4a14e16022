package pacing

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

const (
	// usageSeconds is the time constant of a measured rate.
	usageSeconds = 0.5
	// A sublink counts as using a whole share for startPeriod, because its rate is not known yet.
	startPeriod ir.Duration = 300
	// idleTimeout is how long a sublink that uses nothing of its share is kept.
	idleTimeout = 2 * ir.Second
)

// usage is one sublink's recent admissions in a class.
type usage struct {
	id        ir.SublinkID
	rate      meter
	startedAt ir.Time
	// paidAt is when half of the sublink's share has paid for its admissions.
	paidAt ir.Time
}

// class divides one rate among sublinks by max-min fairness: all get the same share, and that share rises
// until it gives the largest users what the others leave.
type class struct {
	// limit is the rate of all sublinks together, and total their measured rate.
	limit, total float64
	// reducedAt is when lag last reduced limit.
	reducedAt ir.Time
	// userCount is the sum of the sublinks' rates in units of the largest one.
	userCount float64
	usages    []*usage
	byID      map[ir.SublinkID]*usage
}

func (c *class) getShare() float64 { return c.limit / max(c.userCount, 1) }

// getGrowthRate returns the relative growth of limit per second: slow near the rate that last caused lag.
func (c *class) getGrowthRate(now ir.Time) float64 {
	return min(0.06+0.09*now.Sub(c.reducedAt).Std().Seconds(), 2)
}

func (c *class) addCost(id ir.SublinkID, cost float64, now ir.Time) {
	used := c.byID[id]
	if used == nil {
		if c.byID == nil {
			c.byID = map[ir.SublinkID]*usage{}
		}
		used = &usage{id: id, startedAt: now, paidAt: now}
		c.usages, c.byID[id] = append(c.usages, used), used
		c.userCount++
	}
	used.rate.pendingCost += cost
	duration := ir.Duration(2 * cost / c.getShare() * float64(ir.Second))
	used.paidAt = min(max(used.paidAt, now.Add(-startPeriod)), now.Add(ir.Second)).Add(duration)
}

// usesShare reports whether a sublink has recently used at least half of its share.
func (c *class) usesShare(id ir.SublinkID, now ir.Time) bool {
	used := c.byID[id]
	return used != nil && used.paidAt > now
}

// measureUsages updates the measured rates after seconds have passed.
func (c *class) measureUsages(seconds float64, now ir.Time) {
	c.usages = slices.DeleteFunc(c.usages, func(used *usage) bool {
		isIdle := now.Sub(used.paidAt) > idleTimeout
		if isIdle {
			delete(c.byID, used.id)
		}
		return isIdle
	})
	maxRate, knownRate := 1.0, 0.0
	c.total, c.userCount = 0, 0
	for _, used := range c.usages {
		rate := used.rate.updateRate(seconds, usageSeconds)
		c.total += rate
		if now.Sub(used.startedAt) < startPeriod {
			c.userCount++
		} else {
			maxRate, knownRate = max(maxRate, rate), knownRate+rate
		}
	}
	c.userCount += knownRate / maxRate
}
