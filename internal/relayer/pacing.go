package relayer

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/pacing"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// A backlog that is delivered at once overloads the ledgers behind the link, and with them traffic that was not late
// (journal/decisions/backlog-pacing.md). Its speed, in milliseconds of the sender's block time per second, therefore follows the
// load of those ledgers. minSpeed is above real time, so no load and no report of one can stop a link.
const (
	initialSpeed, initialBusySpeed, minSpeed, maxSpeed = 2250, 1400, 1250, 1 << 26
	// A batch counts for no more time than its bytes take at the link's usual rate, or at minBytesPerSecond. Sources withhold
	// their messages during an outage, so most of its batches are small. The usual rate is measured over volumeInterval.
	minBytesPerSecond, volumeInterval = 14 << 10, 4 * ir.Second
	pacingBurst                       = time.Second
	// A backlog has ended after backlogTimeout in which the link has not waited for its pace and has not gained time.
	backlogTimeout = 2 * time.Second
)

// pacer spaces a link's batches.
type pacer struct {
	// nextAt is the monotonic time from which another batch may be submitted.
	nextAt             time.Duration
	lastCheckpointTime ir.Time
	isWaiting          bool
	volume             volumeMeter
	// backlog is nil unless batches have had to wait for nextAt.
	backlog *backlog
}

// volumeMeter measures the bytes per second of block time that a link's sender makes.
type volumeMeter struct {
	startedAt            ir.Time
	byteCount, perSecond int
}

// addBatch counts delivery. The rate falls slowly, so the small batches of a backlog leave most of it.
func (m *volumeMeter) addBatch(delivery *ir.Delivery) {
	if elapsed := delivery.Checkpoint.Time.Sub(m.startedAt); elapsed >= volumeInterval {
		m.perSecond = max(m.byteCount*int(ir.Second)/int(elapsed), m.perSecond-m.perSecond/16)
		m.startedAt, m.byteCount = delivery.Checkpoint.Time, 0
	}
	m.byteCount += len(delivery.Body)
}

// backlog is the state of a link that is catching up.
type backlog struct {
	rate  pacing.Rate
	speed int64
	// laterLinks has the links after this one on the paths of the packets since the last adjustment.
	laterLinks []ir.LinkID
	// At the monotonic time sampledAt, the link's last batch had sampledCheckpointTime.
	sampledAt             time.Duration
	sampledCheckpointTime ir.Time
}

// recordBatch charges a submission of delivery.
func (p *pacer) recordBatch(delivery *ir.Delivery, now time.Duration) {
	speed := int64(initialSpeed)
	cost := min(max(delivery.Checkpoint.Time.Sub(p.lastCheckpointTime), 0).Std(), time.Second,
		time.Duration(len(delivery.Body))*time.Second/time.Duration(max(p.volume.perSecond, minBytesPerSecond)))
	p.volume.addBatch(delivery)
	if b := p.backlog; b != nil {
		speed = b.speed
		b.rate.UsedCount += cost.Milliseconds()
		b.addLaterLinks(delivery)
	}
	p.nextAt, p.lastCheckpointTime = max(p.nextAt, now-pacingBurst)+cost*1000/time.Duration(speed), delivery.Checkpoint.Time
}

func (b *backlog) addLaterLinks(delivery *ir.Delivery) {
	bundle, _ := delivery.DecodeRawBody() // The receiver refuses a malformed body.
	for index := range bundle.Packets {
		packet := &bundle.Packets[index]
		links := packet.Attempt.Path.Links()
		for _, id := range links[min(len(packet.HopIndices)+1, len(links)):] {
			if !slices.Contains(b.laterLinks, id) {
				b.laterLinks = append(b.laterLinks, id)
			}
		}
	}
}

// adjustSpeed applies the report of the receiver of profile. The link's own queue is the backlog, and does not count.
func (b *backlog) adjustSpeed(report *ir.LoadReport, profile *registry.Profile, current *registry.Registry, now ir.Time) {
	load := max(report.GetLedgerLoad(profile.From.ID), report.GetLedgerLoad(profile.To.ID))
	limits := pacing.Limits{
		Initial: initialSpeed, Min: minSpeed, Max: maxSpeed, FeedbackDelay: pacing.GetFeedbackDelay(0, profile.To.FinalityDelay),
	}
	for _, id := range b.laterLinks {
		if later := current.GetProfile(id); later != nil {
			load = max(load, report.GetLinkLoad(id, later.From.ID, later.To.ID))
			limits.FeedbackDelay = max(limits.FeedbackDelay, pacing.GetFeedbackDelay(profile.To.FinalityDelay, later.To.FinalityDelay))
		}
	}
	if report.HasCommonDelay(len(current.Records().Ledgers)) {
		load = ir.LoadQueued
	}
	if load == ir.LoadBusy {
		limits.Initial = initialBusySpeed
	}
	b.speed, b.laterLinks = b.rate.Adjust(load, now, limits), b.laterLinks[:0]
}

// checkBacklog reports whether the link still has a backlog.
func (p *pacer) checkBacklog(now time.Duration) bool {
	b := p.backlog
	if b != nil && now-b.sampledAt >= backlogTimeout {
		if gained := p.lastCheckpointTime.Sub(b.sampledCheckpointTime).Std(); !p.isWaiting && gained*1000 < minSpeed*(now-b.sampledAt) {
			p.backlog = nil
		}
		b.sampledAt, b.sampledCheckpointTime = now, p.lastCheckpointTime
	}
	return p.backlog != nil
}

// acquirePacing reports whether delivery may be submitted now. If not, advance runs again when it may.
func (l *link) acquirePacing(delivery *ir.Delivery) bool {
	now := l.host.Env.Elapsed()
	if now >= l.pacer.nextAt {
		l.pacer.recordBatch(delivery, now)
		return true
	}
	if !l.pacer.isWaiting {
		l.pacer.isWaiting = true
		l.host.Env.After(l.pacer.nextAt-now, func() {
			l.pacer.isWaiting = false
			l.advance()
		})
	}
	// A ledger with earlier rules knows no load, so its links keep initialSpeed.
	if l.pacer.backlog == nil && l.profile.To.HasRulesV4() {
		l.pacer.backlog = &backlog{speed: initialSpeed, sampledAt: now, sampledCheckpointTime: l.pacer.lastCheckpointTime}
		l.pacer.backlog.addLaterLinks(delivery)
		l.receiver.pollLoad()
	}
	return false
}

// pollLoad adjusts the speed of the links that have a backlog, again and again while there is one.
func (r *receiver) pollLoad() {
	if r.isPollingLoad || !slices.ContainsFunc(r.links, func(l *link) bool { return l.pacer.backlog != nil }) {
		return
	}
	r.isPollingLoad = true
	r.ledger.GetLoad(func(report *ir.LoadReport, err *ir.Error) {
		now := r.host.Env.Elapsed()
		for _, served := range r.links {
			if served.pacer.checkBacklog(now) && err == nil {
				served.pacer.backlog.adjustSpeed(report, served.profile, r.host.Registry(), ir.Time(now.Milliseconds()))
			}
		}
		r.host.Env.After(pacing.AdjustmentInterval.Std(), func() {
			r.isPollingLoad = false
			r.pollLoad()
		})
	})
}
