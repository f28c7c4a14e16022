package relayer

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/balance"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// A primary on a slow or saturated machine delays every batch, but not enough for a takeover. So while it has work, it
// asks a standby on another host for its load once a second. If the standby is better, the two exchange their ranks,
// for as long as those queries and their answers arrive. Each keeps watching the other as a standby does.

// delegation is a relayer's part in that exchange, for one sender.
type delegation struct {
	sampler balance.Sampler
	// ledgerRoundTrip is that of the listings of the sender's outboxes.
	ledgerRoundTrip balance.RoundTrip
	// swappedUntil has, by shard, the monotonic time until which the ranks are exchanged.
	swappedUntil [registry.MaxRelayerShards]time.Duration

	// The other fields are a primary's.
	delegator        balance.Delegator
	isRequested      bool
	standbyRoundTrip balance.RoundTrip
	standbyReport    balance.Report
	// standbyReport counts until the monotonic time reportExpiresAt. The primary has work until idleAt.
	reportExpiresAt, idleAt time.Duration
}

// loadMessage is the start of a query, which its answer repeats before the balance.Report.
type loadMessage struct {
	ledger ir.LedgerID
	// sentAt is the primary's monotonic time.
	sentAt      time.Duration
	isRequested bool
}

func (m loadMessage) encode(kind agent.FrameKind) []byte {
	return wire.AppendBool(wire.AppendUint(wire.AppendUint(agent.StartFrame(kind), m.ledger), m.sentAt), m.isRequested)
}

// readLoadMessage also returns the sender that the message is about, or nil.
func (r *relayer) readLoadMessage(reader *wire.Reader) (loadMessage, *sender) {
	message := loadMessage{ledger: ir.LedgerID(reader.Bounded(uint64(ir.MaxLedgerID))), sentAt: time.Duration(reader.Uint()), isRequested: reader.Bool()}
	if index := slices.IndexFunc(r.senders, func(s *sender) bool { return s.ledger.ID == message.ledger }); index >= 0 {
		return message, r.senders[index]
	}
	return message, nil
}

// getRank returns 0 if the relayer delivers the links of shard, 1 if it watches them, and otherwise -1.
func (s *sender) getRank(shard int) int {
	host := s.relayer.host
	rank := slices.Index(s.record.GetShardRelayers(shard), host.Env.Name())
	if rank >= 0 && host.Env.Elapsed() < s.delegation.swappedUntil[shard] {
		return 1 - rank
	}
	return rank
}

// findRemoteStandby returns the name of a primary's standby if that is on another host, or "".
func (s *sender) findRemoteStandby() string {
	current := s.relayer.host.Registry()
	if s.shard < 0 {
		return ""
	}
	names := s.record.GetShardRelayers(s.shard)
	if len(names) < 2 || current.GetProcess(names[0]).Host == current.GetProcess(names[1]).Host {
		return ""
	}
	return names[1]
}

// updateDelegation runs once a second.
func (s *sender) updateDelegation() {
	d, env, standby := &s.delegation, s.relayer.host.Env, s.findRemoteStandby()
	now := env.Elapsed()
	if standby != "" && (now < d.idleAt || d.isRequested) {
		// A long round trip to the ledger alone may be the leader's queue.
		own := d.sampler.AddSample(env.GetLoad(), min(d.ledgerRoundTrip.GetDelay(now), d.standbyRoundTrip.GetDelay(now)), 0, now)
		var report *balance.Report
		cost := own.OwnCores / float64(len(s.relayer.senders))
		if now < d.reportExpiresAt {
			report, cost = &d.standbyReport, max(cost, d.standbyReport.OwnCores-own.OwnCores)
		}
		wasRequested := d.isRequested
		if d.isRequested = d.delegator.Decide(&own, report, cost, now, env.Random()); d.isRequested != wasRequested {
			env.Logger().Info("changing the delegation of a ledger's links to the standby", "ledger", s.ledger.ID,
				"is_delegated", d.isRequested, "utilization", own.Utilization, "network_delay", own.NetworkDelay)
		}
		if !d.isRequested {
			d.swappedUntil[s.shard] = 0
		}
		env.Send(standby, loadMessage{ledger: s.ledger.ID, sentAt: now, isRequested: d.isRequested}.encode(agent.FrameLoadQuery))
	}
	s.updateRanks()
}

// renewSwap exchanges the ranks of shard for the validity of a report, or ends that.
func (s *sender) renewSwap(shard int, isSwapped bool) {
	if s.delegation.swappedUntil[shard] = 0; isSwapped {
		s.delegation.swappedUntil[shard] = s.relayer.host.Env.Elapsed() + balance.MaxSampleAge
	}
	s.updateRanks()
}

func (r *relayer) handleLoadQuery(from string, reader *wire.Reader) {
	query, s := r.readLoadMessage(reader)
	if reader.Finish() != nil || s == nil || s.rank < 0 || s.shard >= 0 {
		return
	}
	if shard := slices.Index(s.record.GetPrimaryRelayers(), from); shard >= 0 {
		d, env := &s.delegation, r.host.Env
		s.renewSwap(shard, query.isRequested)
		report := d.sampler.AddSample(env.GetLoad(), d.ledgerRoundTrip.GetDelay(env.Elapsed()), 0, env.Elapsed())
		env.Send(from, report.Append(query.encode(agent.FrameLoadReport)))
	}
}

func (r *relayer) handleLoadReport(from string, reader *wire.Reader) {
	query, s := r.readLoadMessage(reader)
	report, now := balance.ReadReport(reader), r.host.Env.Elapsed()
	if reader.Finish() != nil || s == nil || from != s.findRemoteStandby() || query.sentAt < 0 || query.sentAt > now {
		return
	}
	d := &s.delegation
	d.standbyRoundTrip.AddSample(now-query.sentAt, now)
	report.NetworkDelay = min(report.NetworkDelay, d.standbyRoundTrip.GetDelay(now))
	d.standbyReport, d.reportExpiresAt = report, now+balance.MaxSampleAge
	s.renewSwap(s.shard, query.isRequested && d.isRequested)
}
