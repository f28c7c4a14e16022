package linkstate

import (
	"time"

	"github.com/fallowmere/hopgate/ir"
)

// All timeouts are counted in ticks. A process that is stopped does not tick, so its own stall is no fault of a link.
const (
	tickInterval   = 500 * time.Millisecond
	ticksPerSecond = int(time.Second / tickInterval)
	// unreachableTickCount ticks without a heartbeat exceed an election.
	unreachableTickCount = 5
	// stalledTickCount ticks with a heartbeat and without progress exceed the takeover by a standby agent.
	stalledTickCount = 5
	// A link that is slow or has a late end gets lateStalledTickCount. An overloaded one advances in bursts, and each stop causes resends.
	lateStalledTickCount = 10 * ticksPerSecond
	// A link is slow after slowTickCount ticks with a delay of at least slowDelay, unless that delay falls.
	slowTickCount, slowDelay = 4, 2 * ir.Second
	// maxNormalDelay is the delay below which a link has caught up.
	maxNormalDelay = ir.Second
)

// A link that has caught up is still reported as slow for a hold-down. Without traffic, a link that lacks capacity looks
// healthy, so a slow link starts with a longer one. A relapse within relapseTickCount multiplies it by holdFactor.
const (
	stoppedHoldTickCount, slowHoldTickCount = 3 * ticksPerSecond, 60 * ticksPerSecond
	holdFactor, maxHoldTickCount            = 4, 240 * ticksPerSecond
	relapseTickCount                        = 60 * ticksPerSecond
)

// queueSample is the head of a queue of batches that wait for the receiver.
type queueSample struct {
	// position is the sequence of the last batch that has left the queue.
	position uint64
	// delay is how long the head could have been taken. It is 0 if the queue is empty.
	delay ir.Duration
	// count is the number of batches in the queue, or 0 if that is unknown.
	count uint64
}

// The queues of a link: the batches that can be delivered, and those that lack a claim.
const (
	deliveryQueue = iota
	claimQueue
	queueCount
)

type sample [queueCount]queueSample

func (s sample) getDelay() ir.Duration { return max(s[deliveryQueue].delay, s[claimQueue].delay) }

// estimateWait returns how long a new batch waits if the queues keep the speed that they have had since previous. A queue
// without progress gets fallback. Sources withhold their messages during a stop, so its oldest batch is far later than that.
func (s sample) estimateWait(previous sample, fallback ir.Duration) (wait ir.Duration) {
	for index, queue := range s {
		switch advance := queue.position - min(previous[index].position, queue.position); {
		case queue.count == 0 || queue.delay < maxNormalDelay:
			wait = max(wait, queue.delay)
		case advance == 0:
			wait = max(wait, min(fallback, queue.delay))
		default:
			wait = max(wait, min(ir.Duration(queue.count*uint64(tickInterval.Milliseconds())/advance), queue.delay))
		}
	}
	return wait
}

// detector decides the fault of one outbound link. The zero value is that of a link that works.
type detector struct {
	fault ir.LinkFault
	// delay is that of the last sample, within a factor of two.
	delay ir.Duration

	// hasLateEnd is set while the sender or the receiver is late with its blocks, which explains a pause of the link.
	hasLateEnd bool

	last sample
	// blockedTickCounts has, per queue, the consecutive samples with a head and without progress.
	blockedTickCounts [queueCount]int
	// lateTickCount consecutive samples had at least slowDelay, and none had less than the first, firstLateDelay.
	lateTickCount  int
	firstLateDelay ir.Duration
	// normalTickCount is the number of consecutive samples below maxNormalDelay. With a fault it runs up to
	// holdTickCount.
	normalTickCount, holdTickCount int
	// relapseTicksLeft is positive while a new fault counts as a relapse.
	relapseTicksLeft int
}

// recordSilence is the tick of a link whose receiver is unreachable.
func (d *detector) recordSilence() {
	d.blockedTickCounts, d.lateTickCount = [queueCount]int{}, 0
	d.setFault(ir.LinkUnreachable, stoppedHoldTickCount)
}

// recordSample is the tick of a link whose receiver has sent a heartbeat since the previous one.
func (d *detector) recordSample(current sample) {
	isBlocked, isStalled, maxBlockedCount := false, false, stalledTickCount
	if d.fault == ir.LinkSlow || d.hasLateEnd {
		maxBlockedCount = lateStalledTickCount
	}
	for index, queue := range current {
		count := &d.blockedTickCounts[index]
		if queue.delay == 0 || queue.position > d.last[index].position {
			*count = 0
		} else if d.last[index].delay > 0 || d.fault.IsStopped() {
			*count++
		}
		isBlocked, isStalled = isBlocked || *count > 0, isStalled || *count >= maxBlockedCount
	}
	previous, reportedDelay := d.last, d.delay
	d.last = current
	d.recordDelay(current.getDelay())
	switch {
	case isStalled:
		d.setFault(ir.LinkStalled, stoppedHoldTickCount)
		d.lateTickCount = 0
	case d.fault.IsStopped() && isBlocked:
	case d.lateTickCount >= slowTickCount && (!isBlocked || d.hasLateEnd):
		if d.setFault(ir.LinkSlow, slowHoldTickCount); d.lateTickCount >= lateStalledTickCount {
			d.holdTickCount = max(d.holdTickCount, slowHoldTickCount) // A link that lacks capacity may stop first.
		}
	case d.fault == 0:
		d.relapseTicksLeft = max(d.relapseTicksLeft-1, 0)
	case d.normalTickCount >= d.holdTickCount:
		d.fault, d.relapseTicksLeft = 0, relapseTickCount
	default:
		d.fault, d.delay = ir.LinkSlow, min(d.delay, current.estimateWait(previous, reportedDelay))
	}
}

// resumeHoldDown continues the hold-down that a previous leader began elapsed ago. One that may be that of a stop is dropped.
func (d *detector) resumeHoldDown(elapsed ir.Duration) {
	if tickCount := int(elapsed.Std() / tickInterval); d.fault == 0 && tickCount > stoppedHoldTickCount+ticksPerSecond && tickCount < slowHoldTickCount {
		d.fault, d.holdTickCount, d.normalTickCount = ir.LinkSlow, slowHoldTickCount, tickCount
	}
}

func (d *detector) recordDelay(delay ir.Duration) {
	switch {
	case delay < slowDelay:
		d.lateTickCount = 0
	case d.lateTickCount == 0 || delay < d.firstLateDelay:
		d.lateTickCount, d.firstLateDelay = 1, delay
	default:
		d.lateTickCount++
	}
	if delay < maxNormalDelay {
		d.delay = 0
		d.normalTickCount++
		return
	}
	if d.normalTickCount = 0; delay >= 2*d.delay || 2*delay <= d.delay {
		d.delay = delay
	}
}

func (d *detector) setFault(fault ir.LinkFault, minHoldTickCount int) {
	if d.fault == 0 && d.relapseTicksLeft > 0 {
		d.holdTickCount = max(min(holdFactor*d.holdTickCount, maxHoldTickCount), minHoldTickCount)
	} else if d.fault == 0 {
		d.holdTickCount = minHoldTickCount
	}
	d.fault, d.normalTickCount = fault, 0
}
