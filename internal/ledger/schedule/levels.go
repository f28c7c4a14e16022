package schedule

import (
	"cmp"
	"math"
	"time"

	"github.com/fallowmere/hopgate/internal/actor"
)

// The p99 overhead is about two intervals plus the waits for a CPU, and the CPU for ticks is inversely proportional to
// the interval. Each further step of the interval therefore costs more latency and frees less CPU, so it needs a
// busier machine. The level is a fixed function of the load, with hysteresis: ledgers that share a machine need no
// coordination to agree on it. journal/decisions/adaptive-ticks.md has the measurements.
var levels = [...]struct {
	// percent of the configured interval is the time between ticks.
	percent time.Duration
	// maxPressure is the utilization above which the next level is better.
	maxPressure float64
}{{80, 0.60}, {100, 0.67}, {125, 0.73}, {160, 0.79}, {200, 0.86}, {280, 0.93}, {400, 2}}

const (
	// baseLevel has the configured interval. The level below it needs a known load and traffic.
	baseLevel, maxLevel = 1, len(levels) - 1
	// The groups' thresholds are spread over thresholdSpread, so that a shared machine's load changes in small steps.
	thresholdSpread = 0.04
	// A longer interval can save no more than the waits for a CPU. It adds at most this percentage of the configured
	// interval per unit of actor.Load.RunQueueRatio, however busy other programs keep the machine.
	percentPerRunQueueRatio = 45
	// Nor does it exceed the configured one by more than delayFactor times the publication delay above ordinaryDelay.
	// The waits of a small network beside other programs are long compared with its work, and still short.
	// A sample counts as at most maxDelay.
	delayFactor, ordinaryDelay, maxDelay = 25, 4 * time.Millisecond, 50 * time.Millisecond
	// If the network fills a machine, its queues grow. At fullUtilization with short delays, other programs take whatever
	// CPU a longer interval would free, so fullDelayFactor applies.
	fullUtilization, fullDelayFactor = 0.98, 5
	// If most machines are busy, no role can leave a saturated one, whose queues then last for seconds. So the median
	// utilization above sharedUtilization counts sharedWeight times, whatever the delays (journal/decisions/saturated-machines.md).
	sharedUtilization, sharedWeight = 0.60, 3
	// Below minNetworkShare, other programs make a machine's load, and no interval frees a useful part of it.
	minNetworkShare = 0.15
)

// Load is the load of a ledger's machines.
type Load struct {
	actor.Load
	// MedianUtilization is that of the members' median machine, or 0 if the ledger has one machine.
	MedianUtilization float64
	// FollowerCores is the size of the follower's machine that has Utilization, or 0 if that is the leader's.
	FollowerCores float64
	// NetworkShare estimates, from above, the part of a machine that the network's processes use. It is 0 if unknown.
	NetworkShare float64
	// IsAlone is set if Utilization is that of a machine on which the network has only the leader.
	IsAlone bool
}

func (l *Load) isOfOtherPrograms() bool {
	return l.NetworkShare > 0 && l.NetworkShare < minNetworkShare
}

// observation is the load of a window, or a moving average of several.
type observation struct {
	Load
	// delay is the mean time in seconds from a block's finality to its publication. Without any it is maxDelay.
	delay float64
}

// thresholds maps a load to a level for one ledger.
type thresholds struct {
	// offset is added to each maxPressure.
	offset   float64
	interval time.Duration
}

func newThresholds(config Config) thresholds {
	return thresholds{offset: (spreadGroup(config.Group) - 0.5) * thresholdSpread, interval: config.Interval}
}

// findLevel returns the level for load, with margin added to its pressures.
func (t *thresholds) findLevel(load observation, margin float64) int {
	factor := float64(delayFactor)
	if load.Utilization >= fullUtilization {
		factor = fullDelayFactor
	}
	maxPercent := 100 + 100*factor*max(load.delay-ordinaryDelay.Seconds(), 0)/t.interval.Seconds()
	// A process that is alone waits for interrupts and its hypervisor, which no run queue shows.
	if !load.IsAlone {
		maxPercent = min(maxPercent, float64(levels[0].percent)+percentPerRunQueueRatio*load.RunQueueRatio)
	}
	if load.isOfOtherPrograms() {
		maxPercent, load.MedianUtilization = min(maxPercent, 100), 0
	}
	if margin > 0 {
		maxPercent *= 1 + 2*margin
	}
	// A process that fills its cores by itself waits for its own work, which is in no run queue of the kernel.
	ownPressure := max(load.LoopBusyFraction, sharedUtilization+sharedWeight*(load.MedianUtilization-sharedUtilization))
	if load.Cores > 0 {
		ownPressure = max(ownPressure, load.OwnCores/load.Cores)
	}
	// Many cores share a burst, so from 10 cores on a smaller idle fraction gives the same waits: two thirds of it on 32.
	idleFactor := 1 / math.Log10(max(cmp.Or(load.FollowerCores, load.Cores), 10))
	for level, current := range levels[:maxLevel] {
		limit := current.maxPressure + t.offset - margin
		machineLimit := limit + (1-current.maxPressure)*(1-idleFactor)
		if ownPressure <= limit && (load.Utilization <= machineLimit || float64(levels[level+1].percent) > maxPercent) {
			return level
		}
	}
	return maxLevel
}
