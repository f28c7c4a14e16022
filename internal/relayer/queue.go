package relayer

import (
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// readCount batches are read from the outbox when at most readThreshold wait for submission. The
	// rest of a backlog, such as the batches within a challenge window, stays on the sender's disk.
	readCount     = 64
	readThreshold = 32
	// A queue takes no further batch above these limits, unless it is empty. A published batch has its own limit,
	// because it has been downloaded already.
	maxEntryCount         = maxWindow + readCount
	maxLinkQueuedBytes    = 4 << 20
	maxLinkPublishedBytes = 8 << 20
	maxQueuedBytes        = 256 << 20

	evidenceRetryDelay = 250 * time.Millisecond
	warningInterval    = 30 * time.Second
)

type entry struct {
	delivery *ir.Delivery
	request  *agent.Request
	// isReady is set once the receiver would accept the delivery.
	isReady, isDropped bool
	// readyAt is the monotonic time at which isReady was set.
	readyAt time.Duration
	// If the receiver has admitted the batch and refused every submission, it came from the other relayer.
	submissionCount, refusalCount int
}

// queue holds the consecutive batches from sequence base on that the receiver has not confirmed.
type queue struct {
	base        uint64
	entries     []*entry
	queuedBytes int
	// isReadDelayed postpones the next read to the next tick.
	isReading, isReadDelayed bool
	nextWarningAt            time.Duration
}

func (q *queue) getQueueEnd() uint64 { return q.base + uint64(len(q.entries)) }

func (l *link) hasRoom() bool { return l.hasRoomWithin(maxLinkQueuedBytes) }

func (l *link) hasRoomWithin(maxBytes int) bool {
	return len(l.entries) == 0 ||
		len(l.entries) < maxEntryCount && l.queuedBytes < maxBytes && l.sender.relayer.queuedBytes < maxQueuedBytes
}

func (l *link) addQueuedBytes(size int) {
	l.queuedBytes += size
	l.sender.relayer.queuedBytes += size
}

func (l *link) enqueue(delivery *ir.Delivery) {
	added := &entry{delivery: delivery}
	l.entries = append(l.entries, added)
	l.addQueuedBytes(len(delivery.Body))
	l.requestEvidence(added)
}

func (l *link) dropEntries(count int) {
	for index, dropped := range l.entries[:count] {
		l.addQueuedBytes(-len(dropped.delivery.Body))
		dropped.isDropped = true
		dropped.request.Done = nil
		l.entries[index] = nil
	}
	l.entries = l.entries[count:]
	l.sentCount = max(l.sentCount-count, 0)
}

func (l *link) clearQueue() {
	l.dropEntries(len(l.entries))
	l.takeBackSubmissions()
}

func (l *link) requestEvidence(waiting *entry) {
	if waiting.isDropped {
		return
	}
	waiting.request = &agent.Request{
		Profile:    l.profile,
		Checkpoint: waiting.delivery.Checkpoint,
		Done: func(evidence []byte, err *ir.Error) {
			now := l.host.Env.Elapsed()
			if err == nil {
				waiting.delivery.Evidence, waiting.delivery.Certificate = evidence, nil
				if current := l.host.Registry(); current.GetLedger(l.profile.To.ID).HasRulesV5() && l.receiver.ledger.Revision >= current.Revision() {
					waiting.delivery.Certificate = waiting.request.Certificate
				}
				if handicap := l.getHandicap(); handicap > 0 {
					l.host.Env.After(handicap, func() { l.setReady(waiting) })
				} else {
					l.setReady(waiting)
				}
				return
			}
			l.lastFailure.RecordError(err, false, now)
			if now >= l.nextWarningAt {
				l.nextWarningAt = now + warningInterval
				l.host.Env.Logger().Warn("cannot get evidence; retrying", "link", l.host.Registry().FormatLink(l.id), "error", err)
			}
			// Another relayer may have delivered the batch, after which the sender no longer certifies it.
			l.isPollDue = true
			l.host.Env.After(evidenceRetryDelay, func() { l.requestEvidence(waiting) })
		},
	}
	l.source.GetEvidence(waiting.request)
}

func (l *link) setReady(ready *entry) {
	ready.isReady, ready.readyAt = true, l.host.Env.Elapsed()
	l.advance()
}

// readOutbox reads the batches that no publication has brought.
func (l *link) readOutbox() {
	first := l.getQueueEnd()
	if l.isReading || l.isReadDelayed || first >= l.next || len(l.entries)-l.sentCount > readThreshold || !l.hasRoom() || !l.isActive {
		return
	}
	count := min(readCount, maxEntryCount-len(l.entries))
	if l.isTentative {
		if count = lossWindow - len(l.entries); count <= 0 {
			return
		}
	}
	l.isReading = true
	l.sender.ledger.ReadBatches(l.id, first, count, func(deliveries []*ir.Delivery, _ *ir.Error) {
		for _, delivery := range deliveries {
			if delivery.Sequence == l.getQueueEnd() && delivery.Checkpoint.Ledger == l.sender.ledger.ID && l.isServed() && l.isActive {
				l.next = max(l.next, delivery.Sequence+1)
				l.enqueue(delivery)
			}
		}
		l.isReading, l.isReadDelayed = false, l.getQueueEnd() == first
		l.isPollDue = l.isPollDue || l.isReadDelayed
		l.advance()
	})
}
