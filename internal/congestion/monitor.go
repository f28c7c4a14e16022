package congestion

import (
	"cmp"
	"math"
	"slices"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// minReportedDelay is the delay from which a link is reported without a limit. Timeouts allow for less.
	minReportedDelay = ir.Second
	// peakLifetime is how long the longest delay stays in the reports, so that the loss of one hides nothing.
	peakLifetime ir.Duration = 1500
	// A batch that is minOutage late, after as long without any batch, ends an outage of its link.
	minOutage = ir.Second
	// maxUpdateGap is the time without an update from which the ledger itself counts as having been down.
	maxUpdateGap = 3 * ir.Second
	// A link's own limit starts at slowLinkDelay if it carries less than minLinkRate, whose measurement is noisy.
	minLinkRate, slowLinkDelay = 200, 1.5
	// While backlogs arrive, and for drainPeriod after, a limit starts only at drainOnsetDelay. Pacing needs
	// that time to take its excess back, whereas a limit would restrict the sources for much longer.
	drainPeriod, drainOnsetDelay = 5 * ir.Second, 1.5
	// minLimitingLag is the lag from which the waits on a ledger's links are attributed to the ledger.
	minLimitingLag ir.Duration = 100
	// A source gets reports for interestLifetime after they last concerned its packets. All ledgers get
	// them once a delay has lasted for broadcastDelay, since their packets may be anywhere in the backlog.
	interestLifetime, broadcastDelay = 15 * ir.Second, 3 * ir.Second
)

// Monitor measures the load of one ledger and of the links into it. The zero value is ready for use.
type Monitor struct {
	ledger    controller
	lag       peak
	baseLag   baseline
	links     []*linkMonitor
	updatedAt ir.Time
	// backlogAt is the time of the last batch of a backlog that pacing limits.
	backlogAt ir.Time
	// The ledger has been the bottleneck of its links from limitingSince, unless that is 0, to limitingAt.
	limitingSince, limitingAt ir.Time
	// delayedSince is when the current series of reports with a delay began, or 0.
	delayedSince ir.Time
	// interestedUntil says until when each ledger gets reports.
	interestedUntil map[ir.LedgerID]ir.Time
}

// peak is the maximum of a delay over about peakLifetime.
type peak struct {
	delay ir.Duration
	time  ir.Time
}

func (p *peak) addSample(delay ir.Duration, now ir.Time) {
	if delay >= p.delay || now.Sub(p.time) > peakLifetime {
		p.delay, p.time = delay, now
	}
}

type linkMonitor struct {
	id ir.LinkID
	controller
	peak     peak
	baseline baseline
	// resumedAt is the end of the last outage. The batches that were ready before it are no sign of congestion.
	arrivedAt, resumedAt ir.Time
	// backlogs are the default sublinks that have not caught up since an outage. The sender has already put a
	// finality delay and a challenge window of later batches behind such a backlog, and they are part of it.
	backlogs         ir.SublinkSet
	sublinkArrivedAt [ir.DefaultSublinkCount]ir.Time
	// Since the last update: the longest wait, and the cost of the new batches with its sum of waits
	// and the part that waited for busyDelay.
	// New batches overtake late ones, so the mean wait hides a queue that maxNewWait shows.
	maxWait, maxNewWait      ir.Duration
	cost, costWait, lateCost float64
}

func (m *Monitor) openLink(id ir.LinkID) *linkMonitor {
	index, isFound := slices.BinarySearchFunc(m.links, id, func(l *linkMonitor, id ir.LinkID) int {
		return cmp.Compare(l.id, id)
	})
	if !isFound {
		m.links = slices.Insert(m.links, index, &linkMonitor{id: id})
	}
	return m.links[index]
}

// AddSends counts the admitted sends of the ledger's own clients.
func (m *Monitor) AddSends(self ir.LedgerID, operations []ir.Operation) {
	var cost int64
	for _, operation := range operations {
		if send, isSend := operation.(*ir.Send); isSend {
			cost += GetCost(len(send.Payload))
		}
	}
	if cost > 0 {
		m.ledger.addArrival(self, float64(cost), 0)
	}
}

// AddBatch counts an admitted batch that could have arrived at readyAt. Its packets need not be verified.
func (m *Monitor) AddBatch(
	current *registry.Registry, sublink ir.SublinkID, packets []ir.RawPacket, readyAt, now ir.Time,
) {
	id := sublink.Link()
	if id.IsSettlement() {
		return
	}
	link, wait := m.openLink(id), min(max(now.Sub(readyAt), 0), ir.MaxHintDelay)
	// The silence is no outage if this ledger has been holding back batches since its start.
	isHeldBack := m.limitingSince > 0 && m.limitingSince <= link.arrivedAt.Add(minOutage) &&
		now.Sub(m.updatedAt) < maxUpdateGap
	if min(wait, now.Sub(link.arrivedAt)) >= minOutage && !isHeldBack {
		link.resumedAt = now
	}
	link.arrivedAt, link.maxWait = now, max(link.maxWait, wait)
	isBacklog, isReported := readyAt < link.resumedAt || sublink.Index() == ir.LateSublink, wait >= minReportedDelay
	if index := sublink.Index(); index < ir.DefaultSublinkCount {
		endsOutage := min(wait, now.Sub(link.sublinkArrivedAt[index])) >= minOutage && !isHeldBack
		isBacklog = isBacklog || endsOutage || link.backlogs.Has(index) && toSeconds(wait) >= onsetDelay
		link.sublinkArrivedAt[index], link.backlogs = now, link.backlogs&^(1<<index)
		if isBacklog {
			link.backlogs |= 1 << index
		}
	}
	if isBacklog && (wait >= ir.MinBacklogDelay || sublink.Index() == ir.LateSublink) {
		m.backlogAt = now
	}
	if !isBacklog {
		wait = link.baseline.addSample(wait, now)
	}
	for len(packets) > 0 {
		attempt, cost := &packets[0].Attempt, 0.0
		for ; len(packets) > 0 && packets[0].Attempt.Path == attempt.Path; packets = packets[1:] {
			cost += float64(GetCost(len(packets[0].Payload)))
		}
		source, reach := findSource(current, attempt, id)
		if isReported {
			m.addInterest(source, now)
		}
		if isBacklog {
			link.backlog.cost, m.ledger.backlog.cost = link.backlog.cost+cost, m.ledger.backlog.cost+cost
			continue
		}
		if reach > maxReach || attempt.Kind == ir.KindAcknowledge {
			source = 0
		}
		link.addArrival(source, cost, toSeconds(reach))
		m.ledger.addArrival(source, cost, toSeconds(reach))
		if toSeconds(wait) >= busyDelay {
			link.lateCost += cost
		}
		link.maxNewWait = max(link.maxNewWait, wait)
		link.cost, link.costWait = link.cost+cost, link.costWait+cost*toSeconds(wait)
	}
}

// findSource returns the ledger whose timeout runs for attempt, or 0, and the floor of its path up to link.
func findSource(current *registry.Registry, attempt *ir.Attempt, link ir.LinkID) (source ir.LedgerID,
	reach ir.Duration) {
	path := attempt.Path
	if attempt.Kind == ir.KindAcknowledge {
		path, link = path.Reverse(), link.Reverse()
	}
	for _, id := range path.Links() {
		profile := current.GetProfile(id)
		if profile == nil {
			break
		}
		source, reach = cmp.Or(source, profile.From.ID), reach+profile.From.FinalityDelay+profile.Link.ChallengeWindow
		if id == link {
			return source, reach
		}
	}
	return 0, 0
}

func (m *Monitor) addInterest(ledger ir.LedgerID, now ir.Time) {
	if m.interestedUntil == nil {
		m.interestedUntil = map[ir.LedgerID]ir.Time{}
	}
	m.interestedUntil[ledger] = now.Add(interestLifetime)
}

// Sample is a leader's measurement of its own ledger.
type Sample struct {
	// Lag is how late it commits or applies blocks.
	Lag ir.Duration
	// IsPacing is set while it holds back batches to keep Lag low.
	IsPacing bool
}

// update ends an interval and returns the hints of the ledger self. others has the senders' own lags.
func (m *Monitor) update(current *registry.Registry, self ir.LedgerID, sample Sample, others Hints, now ir.Time) Hints {
	interval := toSeconds(max(now.Sub(cmp.Or(m.updatedAt, now)), statemachine.LoadInterval))
	m.updatedAt = now
	if now.Sub(m.limitingAt) > maxUpdateGap {
		m.limitingSince = 0
	}
	if sample.IsPacing || sample.Lag >= minLimitingLag {
		m.limitingSince, m.limitingAt = cmp.Or(m.limitingSince, now), now
	}
	onset := onsetDelay
	if now.Sub(m.backlogAt) < drainPeriod {
		onset = drainOnsetDelay
	}
	var hints Hints
	var cost, costWait, lateCost float64
	for _, link := range m.links {
		wait, minOnsetDelay := link.wait.value, onset
		if link.cost > 0 {
			senderLag := others.find(current.GetProfile(link.id).From.ID, 0).Delay
			wait = max(max(link.costWait/link.cost, toSeconds(link.maxNewWait)/2)-toSeconds(senderLag), 0)
		} else if minOnsetDelay = math.Inf(1); now.Sub(link.arrivedAt) >= minOutage {
			wait = 0
		}
		if link.getRate() < minLinkRate {
			minOnsetDelay = max(minOnsetDelay, slowLinkDelay)
		}
		link.update(interval, measurement{wait: wait, isBusy: wait >= busyDelay && link.lateCost > link.cost/2},
			minOnsetDelay)
		link.peak.addSample(link.maxWait, now)
		hints = m.appendHint(hints, ir.CongestionHint{Ledger: self, Link: link.id, Delay: link.peak.delay},
			&link.controller)
		cost, costWait, lateCost = cost+link.cost, costWait+link.cost*wait, lateCost+link.lateCost
		link.maxWait, link.maxNewWait, link.cost, link.costWait, link.lateCost = 0, 0, 0, 0, 0
	}
	wait := 0.0
	if cost > 0 && m.limitingSince > 0 {
		wait = costWait / cost
	}
	lag := toSeconds(m.baseLag.addSample(sample.Lag, now))
	isBusy := lag >= busyDelay || wait+lag >= busyDelay && lateCost > cost/2
	m.ledger.update(interval, measurement{wait: wait, lag: lag, isBusy: isBusy}, onset)
	m.lag.addSample(min(sample.Lag, ir.MaxHintDelay), now)
	hints = m.appendHint(hints, ir.CongestionHint{Ledger: self, Delay: m.lag.delay}, &m.ledger)
	m.broadcastLastingDelay(current, hints)
	return hints
}

// appendHint adds hint with the limit of c, unless there is nothing to report.
func (m *Monitor) appendHint(hints Hints, hint ir.CongestionHint, c *controller) Hints {
	if c.limit == 0 && hint.Delay < minReportedDelay {
		return hints
	}
	for _, f := range c.flows {
		if c.limit > 0 && f.rate >= c.limit/4 {
			m.addInterest(f.source, m.updatedAt)
		}
	}
	hint.Rate = uint64(c.limit)
	return append(hints, hint)
}

func (m *Monitor) broadcastLastingDelay(current *registry.Registry, hints Hints) {
	if !slices.ContainsFunc(hints, func(hint ir.CongestionHint) bool { return hint.Delay >= minReportedDelay }) {
		m.delayedSince = 0
	} else if m.delayedSince = cmp.Or(m.delayedSince, m.updatedAt); m.updatedAt.Sub(m.delayedSince) >= broadcastDelay {
		for _, record := range current.Records().Ledgers {
			m.addInterest(record.ID, m.updatedAt)
		}
	}
}
