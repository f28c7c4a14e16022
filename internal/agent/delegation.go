package agent

import (
	"math"
	"time"

	"github.com/fallowmere/hopgate/internal/balance"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// A primary on a slow or saturated machine delays every batch, but not enough for a takeover. So while it has work, it
// asks a standby on another host for its load once a second. If the standby is better, the two exchange their ranks,
// for as long as those queries and their answers arrive. Each keeps watching the other as a standby does.

const delegationInterval = time.Second

// DelegationKey names the pair of agents that serves links out of Ledger.
type DelegationKey struct {
	Ledger           ir.LedgerID
	Primary, Standby string
}

// Delegation is an agent's part in the exchange of one pair.
type Delegation struct {
	DelegationKey
	host    *Host
	ledger  *Ledger
	changed func()
	sampler balance.Sampler
	// isSwapped ends at the monotonic time swappedUntil, unless it is renewed.
	isSwapped    bool
	swappedUntil time.Duration

	// The other fields are the primary's.
	delegator        balance.Delegator
	isRequested      bool
	standbyRoundTrip balance.RoundTrip
	standbyReport    balance.Report
	// standbyReport counts until the monotonic time reportExpiresAt. The primary has work until idleAt.
	reportExpiresAt, idleAt time.Duration
}

// GetDelegation returns the state of a pair that includes this agent. changed, which may be nil, follows each change
// of GetRank. Only that of the first call counts.
func (h *Host) GetDelegation(key DelegationKey, changed func()) *Delegation {
	if h.delegations[key] == nil {
		h.delegations[key] = &Delegation{DelegationKey: key, host: h, ledger: h.Connect(key.Ledger), changed: changed}
		h.Repeat(delegationInterval, h.delegations[key].handleTick)
	}
	return h.delegations[key]
}

// GetRank returns the rank of the agent at index among the primary, the standby and any further ones. d may be nil.
func (d *Delegation) GetRank(index int) int {
	if d != nil && d.isSwapped && (index == 0 || index == 1) {
		return 1 - index
	}
	return index
}

// RecordWork tells the delegation, which may be nil, that the ledger has published a batch for the pair.
func (d *Delegation) RecordWork() {
	if d != nil {
		d.idleAt = d.host.Env.Elapsed() + balance.MaxSampleAge
	}
}

func (d *Delegation) setSwapped(isSwapped bool) {
	d.swappedUntil = d.host.Env.Elapsed() + balance.MaxSampleAge
	if isSwapped != d.isSwapped {
		if d.isSwapped = isSwapped; d.changed != nil {
			d.changed()
		}
	}
}

// sampleLoad returns the agent's report, with a network delay of at most maxNetworkDelay.
func (d *Delegation) sampleLoad(maxNetworkDelay time.Duration) balance.Report {
	env := d.host.Env
	if !d.ledger.isConfirmedWithin(delegationInterval) {
		d.ledger.FetchRevision() // It gives the next report a round trip.
	}
	return d.sampler.AddSample(env.GetLoad(), min(d.ledger.roundTrip.GetDelay(env.Elapsed()), maxNetworkDelay), 0, env.Elapsed())
}

func (d *Delegation) handleTick() {
	env, current := d.host.Env, d.host.Registry()
	now := env.Elapsed()
	if now >= d.swappedUntil {
		d.setSwapped(false)
	}
	if env.Name() != d.Primary || now >= d.idleAt && !d.isRequested || current.GetProcess(d.Primary).Host == current.GetProcess(d.Standby).Host {
		return
	}
	// A long round trip to the ledger counts only with a long one between the two. Alone, it may be the leader's queue.
	own := d.sampleLoad(d.standbyRoundTrip.GetDelay(now))
	var report *balance.Report
	cost := own.OwnCores / float64(len(d.host.delegations))
	if now < d.reportExpiresAt {
		report, cost = &d.standbyReport, max(cost, d.standbyReport.OwnCores-own.OwnCores)
	}
	wasRequested := d.isRequested
	if d.isRequested = d.delegator.Decide(&own, report, cost, now, env.Random()); d.isRequested != wasRequested {
		env.Logger().Info("changing the delegation of a ledger's links to the standby", "ledger", d.Ledger,
			"is_delegated", d.isRequested, "utilization", own.Utilization, "stolen_fraction", own.StolenFraction, "network_delay", own.NetworkDelay)
	}
	if !d.isRequested {
		d.setSwapped(false)
	}
	env.Send(d.Standby, loadQuery{ledger: d.Ledger, sentAt: now, isRequested: d.isRequested}.encode(FrameLoadQuery))
}

// loadQuery is repeated by its answer, before the balance.Report.
type loadQuery struct {
	ledger ir.LedgerID
	// sentAt is the primary's monotonic time.
	sentAt      time.Duration
	isRequested bool
}

func (q loadQuery) encode(kind FrameKind) []byte {
	return wire.AppendBool(wire.AppendUint(wire.AppendUint(StartFrame(kind), q.ledger), q.sentAt), q.isRequested)
}

func readLoadQuery(reader *wire.Reader) loadQuery {
	return loadQuery{
		ledger: ir.LedgerID(reader.Bounded(uint64(ir.MaxLedgerID))), sentAt: time.Duration(reader.Bounded(math.MaxInt64)),
		isRequested: reader.Bool(),
	}
}

func (h *Host) handleLoadQuery(from string, reader *wire.Reader) {
	query := readLoadQuery(reader)
	if d := h.delegations[DelegationKey{Ledger: query.ledger, Primary: from, Standby: h.Env.Name()}]; d != nil && reader.Finish() == nil {
		d.setSwapped(query.isRequested)
		report := d.sampleLoad(math.MaxInt64)
		h.Env.Send(from, report.Append(query.encode(FrameLoadReport), h.Registry().GetLedger(query.ledger).HasRulesV5()))
	}
}

func (h *Host) handleLoadReport(from string, reader *wire.Reader) {
	query, report, now := readLoadQuery(reader), balance.ReadReport(reader), h.Env.Elapsed()
	d := h.delegations[DelegationKey{Ledger: query.ledger, Primary: h.Env.Name(), Standby: from}]
	if d == nil || reader.Finish() != nil || query.sentAt > now {
		return
	}
	d.standbyRoundTrip.AddSample(now-query.sentAt, now)
	report.NetworkDelay = min(report.NetworkDelay, d.standbyRoundTrip.GetDelay(now))
	d.standbyReport, d.reportExpiresAt = report, now+balance.MaxSampleAge
	d.setSwapped(query.isRequested && d.isRequested)
}
