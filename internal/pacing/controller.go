package pacing

import (
	"math"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// Capacity is the cost that the leader applies per second of Prepare and Apply. It bounds the rates before
// any lag can: a batch is applied only a finality delay after its admission.
const (
	initialCapacity, minCapacity, maxCapacity = 32 << 20, 256 << 10, 1 << 30
	// The capacity is averaged over capacitySeconds of busy time or over capacityCost, whichever is less.
	capacitySeconds, capacityCost = 0.25, 4 << 20
	// maxUtilization is the part of the capacity up to which a backlog fills the leader.
	maxUtilization = 0.9
)

// Lag shows what capacity cannot: the other processes of the machine, the disks and the network. Lags and
// time constants are in seconds.
const (
	// A backlog may add backlogLag to the lag that the leader has without one, which counts up to maxBaseLag.
	backlogLag, maxBaseLag = 0.008, 0.05
	// overloadLag is the lag above which new batches are limited too, once it has lasted for overloadDelay.
	overloadLag               = 0.1
	overloadDelay ir.Duration = 500
	// The first such lag in overloadMemory may be a stall, so its limit ends with it. An overload recurs.
	overloadMemory = 15 * ir.Second
	// The finality delay hides freeCommitDelay, and a commit takes longer the larger its entry is.
	freeCommitDelay = 0.15

	// While there is lag, admissions fall to drainFactor times the throughput and no lower. That of Apply
	// follows one finality delay later, so the limits do not fall again for a lag that is about to end.
	drainFactor = 0.85

	lagSeconds, baseLagSeconds = 0.3, 10.0
	// A backlog always gets minRate, and guaranteedShare of the rate of new batches.
	minRate, guaranteedShare = 256 << 10, 1.0 / 8
)

// Controller computes a leader's allowances. New batches may take its whole capacity, and backlogs what those
// leave, as long as that adds next to no lag.
type Controller struct {
	fresh, backlog class
	commit, apply  queue
	// admitted counts all transactions.
	admitted meter
	// capacity is recentCost per recentSeconds.
	capacity, recentCost, recentSeconds float64
	// lag is a moving average, and baseLag a slow one of the periods in which no backlog adds to it.
	lag, baseLag float64
	// overloadedSince is 0 unless every lag since then has exceeded overloadLag.
	overloadedSince, observedAt ir.Time
	isStallSuspected            bool
}

// NewController returns the controller of a leader that has measured nothing yet.
func NewController() *Controller {
	c := &Controller{capacity: initialCapacity, recentCost: initialCapacity / 100, recentSeconds: 0.01}
	c.fresh.limit, c.backlog.limit = initialCapacity, initialCapacity/8
	return c
}

// RecordBatch counts an admitted batch with a body of size bytes.
func (c *Controller) RecordBatch(id ir.SublinkID, size int, isBacklog bool, now ir.Time) {
	if isBacklog {
		c.backlog.addCost(id, GetCost(1, size), now)
	} else {
		c.fresh.addCost(id, GetCost(1, size), now)
	}
}

// RecordTransaction counts an admitted transaction of any kind, with size bytes.
func (c *Controller) RecordTransaction(size int) { c.admitted.pendingCost += GetCost(1, size) }

// IsBacklog reports whether a batch on a sublink is part of a backlog when it is late by delay.
func IsBacklog(id ir.SublinkID, delay ir.Duration) bool {
	return id.Index() == ir.LateSublink || delay >= ir.MinBacklogDelay
}

// GetAllowance returns the allowance of a sublink.
func (c *Controller) GetAllowance(id ir.SublinkID) Allowance {
	return Allowance{
		Rate: uint64(c.fresh.getShare()), BacklogRate: uint64(c.backlog.getShare()),
		IsLimited: c.overloadedSince != 0 || c.fresh.usesShare(id, c.observedAt) ||
			c.backlog.usesShare(id, c.observedAt),
	}
}

// IsLimitingNewBatches reports whether new batches have reached their limit.
func (c *Controller) IsLimitingNewBatches() bool { return c.fresh.total > 0.9*c.fresh.limit }

func (c *Controller) getGuaranteedRate() float64 { return max(minRate, guaranteedShare*c.fresh.total) }

// ObserveLoad adjusts the rates.
func (c *Controller) ObserveLoad(load statemachine.Load) {
	elapsed := max(load.Now.Sub(c.observedAt), 1).Std().Seconds()
	c.observedAt = load.Now
	c.fresh.measureUsages(elapsed, load.Now)
	c.backlog.measureUsages(elapsed, load.Now)
	if cost := GetCost(load.BlockCount+load.TransactionCount, load.Size); cost > 0 {
		busySeconds := max(load.BusyTime.Seconds(), cost/maxCapacity)
		weight := max(1-max(busySeconds/capacitySeconds, cost/capacityCost), 0.75)
		c.recentCost, c.recentSeconds = c.recentCost*weight+cost, c.recentSeconds*weight+busySeconds
		c.capacity = max(c.recentCost/c.recentSeconds, minCapacity)
	}
	c.commit.addSample(load.CommitLag.Seconds(), GetCost(load.CommittedCount, load.CommittedSize), elapsed, load.Now)
	c.apply.addSample(load.ApplyLag.Seconds(), GetCost(load.TransactionCount, load.Size), elapsed, load.Now)
	lag, throughput := c.apply.delay, c.apply.throughput.rate
	if commitLag := c.commit.delay - freeCommitDelay; commitLag > lag {
		lag, throughput = commitLag, c.commit.throughput.rate
	}
	if lag <= overloadLag {
		c.overloadedSince = 0
	} else if c.overloadedSince == 0 {
		c.overloadedSince = load.Now
	}
	otherRate := max(c.admitted.updateRate(elapsed, usageSeconds)-c.fresh.total-c.backlog.total, 0)
	drainRate := drainFactor * max(throughput-otherRate, throughput/4)
	c.adjustBacklogLimit(lag, min(elapsed, lagSeconds), drainRate-c.fresh.total)
	c.adjustFreshLimit(min(elapsed, lagSeconds), drainRate-min(c.backlog.total, c.getGuaranteedRate()))
}

func (c *Controller) adjustBacklogLimit(lag, seconds, drainRate float64) {
	// One long stall must not count for more than a few short ones.
	moveAverage(&c.lag, min(lag, c.baseLag+4*backlogLag), seconds/lagSeconds)
	headroom := min(1-(c.lag-c.baseLag)/backlogLag, 1)
	lowest := c.getGuaranteedRate()
	highest := max(maxUtilization*c.capacity-c.fresh.total, lowest)
	backlog := &c.backlog
	if backlog.total < 1.25*lowest {
		moveAverage(&c.baseLag, min(c.lag, maxBaseLag), seconds/baseLagSeconds)
	}
	switch {
	case len(backlog.usages) == 0:
		backlog.limit = highest / 8
	case headroom < 0:
		if backlog.limit > max(drainRate, lowest) {
			backlog.limit, backlog.reducedAt = max(backlog.limit*math.Exp(headroom*seconds), drainRate), c.observedAt
		}
	case backlog.total > backlog.limit/2:
		// The step is relative to the whole load, or a backlog at its guarantee would stay there.
		backlog.limit += (backlog.limit + c.fresh.total) * headroom * seconds * backlog.getGrowthRate(c.observedAt)
	}
	backlog.limit = min(max(backlog.limit, lowest), highest)
}

func (c *Controller) adjustFreshLimit(seconds, drainRate float64) {
	fresh := &c.fresh
	switch {
	case c.overloadedSince != 0:
		if c.observedAt.Sub(c.overloadedSince) >= overloadDelay {
			if c.observedAt.Sub(fresh.reducedAt) > overloadMemory {
				c.isStallSuspected = true
			}
			// The throughput is low after an idle period or a stall too, so the limit approaches it gradually.
			fresh.limit = max(drainRate, min(fresh.limit, fresh.total)*math.Exp(-seconds))
			fresh.reducedAt = c.observedAt
		}
	case c.isStallSuspected:
		fresh.limit, c.isStallSuspected = c.capacity, false
	default:
		fresh.limit = max(drainRate, fresh.limit*math.Exp(seconds*fresh.getGrowthRate(c.observedAt)))
	}
	fresh.limit = min(max(fresh.limit, minCapacity), c.capacity)
}
