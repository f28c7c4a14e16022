package client

import (
	"cmp"
	"math"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// A producer with RefuseWhenOverloaded bounds the messages that no leader has admitted by the rate of their admission. A
// bound on their age would not do: the last one waits for that age times the ratio of the load to the capacity.
// The methods of Producer in this file need its mutex.

const (
	// A full backlog has what the leader admits in maxBacklogDuration. That rate is averaged over admissionDecayTime.
	maxBacklogDuration, admissionDecayTime = time.Second, 2 * time.Second
	// A burst, a failover or a long round trip is no overload. So the bound applies only for backlogBoundTimeout after a message
	// has waited minBacklogAge, within overloadMemory of a refusal or of a write that the stream blocked for minBlockedDuration.
	backlogBoundTimeout, minBacklogAge, minBlockedDuration = 5 * time.Second, 600 * time.Millisecond, 250 * time.Millisecond
)

// backlog describes operations to one destination. The oldest has acceptedAt.
type backlog struct {
	count      int
	acceptedAt time.Time
}

// addLater adds operations that are younger than those of b.
func (b backlog) addLater(later backlog) backlog {
	if b.count == 0 {
		return later
	}
	return backlog{b.count + later.count, b.acceptedAt}
}

func groupBacklogs(operations []*operation) map[ir.LedgerID]backlog {
	backlogs := map[ir.LedgerID]backlog{}
	for _, grouped := range operations {
		destination := getDestination(grouped.value)
		backlogs[destination] = backlogs[destination].addLater(backlog{1, grouped.acceptedAt})
	}
	return backlogs
}

// admissionMeter measures how fast the operations to one destination leave the backlog.
type admissionMeter struct {
	// Of acceptedCount operations, admittedCount had left at sampledAt. rate is in operations per second.
	acceptedCount, admittedCount int
	sampledAt                    time.Time
	rate                         float64
	// boundedUntil is the end of the backlog's bound.
	boundedUntil time.Time
}

// getBacklog returns the operations of queue's destination that no leader is known to have admitted.
func (p *Producer) getBacklog(queue *destinationQueue) (total backlog) {
	for _, pending := range p.window.transactions {
		if pending.results == nil && (pending.tag == 0 || pending.tag > p.processedTag) {
			total = total.addLater(pending.backlogs[queue.destination])
		}
	}
	if len(queue.operations) > 0 {
		total = total.addLater(backlog{len(queue.operations), queue.operations[0].acceptedAt})
	}
	return total
}

// recordAdmissions takes the processed_tag of a heartbeat. Without one, every transmission counts as admitted.
func (p *Producer) recordAdmissions(processedTag *uint64, now time.Time) {
	if !p.options.RefuseWhenOverloaded {
		return
	} else if processedTag == nil {
		processedTag = &p.lastTag
	}
	p.processedTag = max(p.processedTag, *processedTag)
	for _, queue := range p.queue.queues {
		m := &queue.meter
		admittedCount := max(m.acceptedCount-p.getBacklog(queue).count, m.admittedCount)
		m.rate *= math.Exp(-now.Sub(m.sampledAt).Seconds() / admissionDecayTime.Seconds())
		m.rate += float64(admittedCount-m.admittedCount) / admissionDecayTime.Seconds()
		m.admittedCount, m.sampledAt = admittedCount, now
	}
}

// isBacklogFull reports whether a new message to destination would wait maxBacklogDuration for an overloaded leader.
func (p *Producer) isBacklogFull(destination ir.LedgerID, now time.Time) bool {
	if !p.busySince.IsZero() && now.Sub(p.busySince) > minBlockedDuration {
		p.blockedAt = now
	}
	if min(now.Sub(p.window.overloadAt), now.Sub(p.blockedAt)) >= overloadMemory {
		return false
	}
	queue := p.queue.openQueue(destination)
	waiting, batchWait := p.getBacklog(queue), p.getLongBatchInterval()
	if waiting.count > 0 && now.Sub(waiting.acceptedAt) > minBacklogAge+batchWait {
		queue.meter.boundedUntil = now.Add(backlogBoundTimeout)
	}
	return now.Before(queue.meter.boundedUntil) && float64(waiting.count) > queue.meter.rate*(maxBacklogDuration+batchWait).Seconds()
}

// getLongBatchInterval returns how long a message waits for its transaction on an idle ledger, or 0 if the bounds of the backlog
// include that wait, as they do any tick of the default block interval.
func (p *Producer) getLongBatchInterval() time.Duration {
	if interval := cmp.Or(p.options.BatchInterval, p.window.paces.tickInterval); interval > maxTickFactor*registry.DefaultBlockInterval.Std() {
		return interval
	}
	return 0
}
