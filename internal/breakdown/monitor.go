package breakdown

import (
	"context"
	"crypto/tls"
	"maps"
	"sync"
	"time"

	"github.com/fallowmere/hopgate/internal/stage"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// answerTimeout is how long Poll waits for the leaders. A later answer goes into the next interval.
	answerTimeout = 300 * time.Millisecond
	// maxPollGap is the longest time between two pages of a leader whose difference counts as current.
	maxPollGap = 4 * PollInterval
	// maxBatchDelay is how long after its challenge window a batch still finds the spans of its sender's block.
	maxBatchDelay = 60 * ir.Second
)

// Monitor measures a running network. It has no timer: only Poll causes requests. Calls of Poll must not overlap.
type Monitor struct {
	newTLSConfig func(processName string) *tls.Config

	mutex   sync.Mutex
	ledgers map[ir.LedgerID]*monitoredLedger
	spans   map[ir.LedgerID]*LedgerSpans
	// open is the interval that the next Poll returns, without its deliveries. It started at closedAt.
	open       Interval
	deliveries []delivery
	closedAt   time.Time
}

// delivery is the admission of a batch.
type delivery struct {
	admission
	link ir.LinkID
	// isDeferred is set once the batch has waited an interval for the sender's page, which may be older than the receiver's.
	isDeferred bool
}

type monitoredLedger struct {
	poller    *poller
	isPolling bool
	// leaderName is the replica that sent the last page, or empty if it did not lead.
	leaderName string
	// overhead and receivedAt are those of the last page.
	overhead   stage.Histogram
	receivedAt time.Time
}

// NewMonitor returns a Monitor that connects with the configurations of newTLSConfig.
func NewMonitor(newTLSConfig func(processName string) *tls.Config) *Monitor {
	return &Monitor{
		newTLSConfig: newTLSConfig, open: NewInterval(),
		ledgers: map[ir.LedgerID]*monitoredLedger{}, spans: map[ir.LedgerID]*LedgerSpans{},
	}
}

// Poll asks every leader for its new records, and returns those since the previous call. The requests end with ctx.
func (m *Monitor) Poll(ctx context.Context, current *registry.Registry) Interval {
	var polls sync.WaitGroup
	m.mutex.Lock()
	m.discardOutdated(time.Now())
	for _, record := range current.Records().Ledgers {
		ledger := m.getLedger(record.ID)
		if ledger.isPolling {
			continue
		}
		if ledger.poller == nil || !ledger.poller.hasReplicas(current, record.ID) {
			ledger.poller = newPoller(current, record.ID, m.newTLSConfig) // The old one's connections time out.
		}
		ledger.isPolling = true
		polls.Go(func() {
			ledger.poller.pollLeader(ctx, func(replicaName string, page stage.Page) {
				m.addPage(record.ID, replicaName, page, time.Now())
			})
			m.mutex.Lock()
			defer m.mutex.Unlock()
			ledger.isPolling = false
		})
	}
	m.mutex.Unlock()
	done := make(chan struct{})
	go func() { polls.Wait(); close(done) }()
	select {
	case <-done:
	case <-time.After(answerTimeout):
	}
	return m.closeInterval(current, time.Now())
}

func (m *Monitor) getLedger(id ir.LedgerID) *monitoredLedger {
	if m.ledgers[id] == nil {
		m.ledgers[id], m.spans[id] = &monitoredLedger{}, NewLedgerSpans()
	}
	return m.ledgers[id]
}

// addPage counts a page only if it continues the same leader's previous page. Any other page reaches back
// over an unknown time, so it only provides the baseline, and the blocks of batches that are under way.
func (m *Monitor) addPage(id ir.LedgerID, replicaName string, page stage.Page, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ledger := m.getLedger(id)
	overhead, isSameProcess := page.Overhead.GetIncrease(ledger.overhead)
	isContinuous := isSameProcess && replicaName == ledger.leaderName && now.Sub(ledger.receivedAt) <= maxPollGap
	ledger.leaderName, ledger.overhead, ledger.receivedAt = "", page.Overhead, now
	if page.LeaderName == replicaName {
		ledger.leaderName = replicaName
	}
	m.spans[id].AddSpans(page.Spans)
	clear(m.spans[id].admissions)
	if !isContinuous {
		return
	}
	added := m.open.Ledgers[id]
	added.Overhead.Add(overhead)
	for _, span := range page.Spans {
		if added.Delays.addSpan(span); span.Origin.Link != 0 {
			m.deliveries = append(m.deliveries, delivery{admission: newAdmission(span), link: span.Origin.Link})
		}
	}
	m.open.Ledgers[id] = added
}

// closeInterval returns the open interval, and starts the next one.
func (m *Monitor) closeInterval(current *registry.Registry, now time.Time) Interval {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	closed, deliveries := m.open, m.deliveries
	m.open, m.deliveries = NewInterval(), nil
	a := attribution{registry: current, spans: m.spans}
	for _, d := range deliveries {
		profile := current.GetProfile(d.link)
		if profile == nil {
			continue
		}
		sentAt := d.earliestAt.Add(-profile.From.FinalityDelay - profile.Link.ChallengeWindow)
		if !d.isDeferred && !a.getSpans(profile.From).isSigned(sentAt) {
			d.isDeferred = true
			m.deliveries = append(m.deliveries, d)
			continue
		}
		a.parts, a.now = a.parts[:0], toUnixTime(sentAt)
		a.attributeDelivery(profile, sentAt, &d.admission)
		link := closed.Links[d.link]
		link.addBatch(a.parts)
		closed.Links[d.link] = link
	}
	m.closedAt = now
	m.deleteOldBlocks(current, now)
	return closed
}

// discardOutdated empties the open interval if its records are late answers from before a pause of the polls.
func (m *Monitor) discardOutdated(now time.Time) {
	if now.Sub(m.closedAt) > maxPollGap {
		m.open, m.deliveries = NewInterval(), nil
	}
}

func (m *Monitor) deleteOldBlocks(current *registry.Registry, now time.Time) {
	for _, ledger := range current.Records().Ledgers {
		var window ir.Duration
		for _, profile := range current.GetOutbound(ledger.ID) {
			window = max(window, profile.Link.ChallengeWindow)
		}
		oldest := ir.Time(now.UnixMilli()).Add(-ledger.FinalityDelay - window - maxBatchDelay)
		if spans := m.spans[ledger.ID]; spans != nil {
			maps.DeleteFunc(spans.blocks, func(blockTime ir.Time, _ blockSpans) bool { return blockTime < oldest })
		}
	}
}
