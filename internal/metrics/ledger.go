package metrics

import (
	"cmp"
	"context"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// alertedRefusals are exported from zero on, because increase() misses a series' first value.
var alertedRefusals = []ir.Code{ir.CodeInvalidSignature, ir.CodeBelowThreshold, ir.CodeWrongEndpoint}

// ledgerState is the replicated state's metrics. Only the leader exports them, so that a stale
// follower raises no alert and a sum counts each ledger once.
type ledgerState struct {
	inspect.Overview
	registry *registry.Registry
	limits   registry.Limits
	now      ir.Time
	// unarchivedTime is the block time of the oldest history record that the archive lacks, or 0.
	unarchivedTime  ir.Time
	overhead        overheadHistograms
	congestedQueues []inspect.CongestedQueue
}

// takeSnapshot runs on the actor.
func (c collector) takeSnapshot() snapshot {
	taken := snapshot{status: c.Replica.GetStatus(), stages: c.Replica.GetStages().Histograms}
	c.Replica.Inspect(func(machine statemachine.Machine) {
		gateway, isOpen := machine.(inspect.Gateway)
		if !isOpen {
			return
		}
		taken.registry = gateway.GetRegistry()
		if !taken.status.Leader {
			return
		}
		now := cmp.Or(taken.status.QuorumTime, ir.Time(time.Now().UnixMilli()))
		overview := gateway.GetOverview(now)
		taken.state = &ledgerState{
			Overview: overview, registry: taken.registry, limits: taken.registry.GetLedger(c.Ledger).Limits.WithDefaults(), now: now,
			unarchivedTime: inspect.FindUnarchivedTime(gateway, overview.History.ArchiveCursor),
			overhead:       c.Overhead.histograms, congestedQueues: gateway.ListCongestedQueues(now),
		}
	})
	return taken
}

// readStalledChannels completes the stalled channels of state, one page per event of the actor.
func (c collector) readStalledChannels(ctx context.Context, state *ledgerState) error {
	// The closed channels follow the stalled ones.
	for token := state.NextChannelToken; len(token) > 0 && len(state.ClosedChannels) == 0; {
		page, refusal := inspect.ChannelPage{}, ir.Errorf(ir.CodeUnavailable, "the replica recovers")
		if err := c.RunEvent(ctx, func() {
			c.Replica.Inspect(func(machine statemachine.Machine) {
				if gateway, isOpen := machine.(inspect.Gateway); isOpen {
					page, refusal = gateway.ListChannels(token)
				}
			})
		}); err != nil {
			return err
		}
		if refusal != nil {
			return refusal
		}
		state.StalledChannels = append(state.StalledChannels, page.StalledChannels...)
		state.ClosedChannels, token = page.ClosedChannels, page.NextChannelToken
	}
	return nil
}

// getAge returns the seconds since a block time, or 0 for 0.
func (s *ledgerState) getAge(since ir.Time) float64 {
	if since == 0 {
		return 0
	}
	return max(s.now.Sub(since), 0).Std().Seconds()
}

func (s *ledgerState) emit(output emitter) {
	output.emitFlag("ledger_rolled_back", "1 while the ledger is stopped because it has lost final blocks.",
		s.Rollback != nil)
	s.emitTotals(output)
	s.emitBacklog(output)
	s.emitLinks(output)
	s.emitCongestion(output)
	s.emitChannels(output)
	s.emitApplications(output)
	s.emitHistory(output)
	s.overhead.emit(output)
}

func (s *ledgerState) emitCongestion(output emitter) {
	for _, queue := range s.congestedQueues {
		labels := prometheus.Labels{"stage": queue.Kind.String(), "at": s.registry.GetLedgerName(queue.Ledger), "link": "", "to": ""}
		if profile := s.registry.GetProfile(queue.Link); profile != nil {
			labels["link"], labels["to"] = strconv.FormatUint(uint64(queue.Link), 10), profile.To.Name
		}
		labelled := output.withLabels(labels)
		labelled.emitGauge("congestion_delay_seconds", "Delay of a congested queue anywhere in the network.", queue.Delay.Std().Seconds())
		labelled.emitGauge("congestion_limit", "Messages per second that this source admits towards that queue, or 0 if it refuses none.",
			queue.Rate)
	}
}

func (s *ledgerState) emitTotals(output emitter) {
	output.emitCounter("messages_saved_total", "Messages saved at this source.", s.Totals.Saved)
	output.emitCounter("messages_retried_total", "Further attempts made at this source.", s.Totals.Retried)
	output.emitCounter("messages_settled_total", "Messages whose outcome this source has learned.", s.Totals.Settled)
	output.emitCounter("messages_executed_total", "Messages executed at this destination.", s.Totals.Executed)
	output.emitCounter("messages_failed_total", "Messages failed at this destination.", s.Totals.Failed)
	output.emitCounter("packets_forwarded_total", "Packets forwarded as an intermediate ledger.", s.Totals.Forwarded)
	output.emitCounter("duplicate_attempts_total", "Verified attempts of messages that had an outcome already.", s.Totals.RepeatedAttempts)
	output.emitCounter("callback_errors_total", "Outcome callbacks that failed.", s.Totals.CallbackErrors)
	output.emitCounter("id_conflicts_total", "Messages of this source that failed with id_conflict.",
		s.Totals.IDConflicts)
	refusals := map[ir.Code]uint64{}
	for _, code := range alertedRefusals {
		refusals[code] = 0
	}
	for code, count := range s.Refusals {
		refusals[code] = count
	}
	for code, count := range refusals {
		output.withLabels(prometheus.Labels{"reason": string(code)}).emitCounter("refusals_total", "Refusals of evidence.", count)
	}
}

// emitBacklog merges the streams of each destination, so that applications add no series.
func (s *ledgerState) emitBacklog(output emitter) {
	output.emitGauge("backlog_bytes", "Size of the unsettled messages.", float64(s.BacklogBytes))
	output.emitGauge("backlog_limit_bytes", "Size of the unsettled messages at which sends are refused.", float64(s.limits.BacklogBytes))
	type backlog struct {
		messageCount          uint64
		oldestAge, overdueAge float64
		hasNoPath             bool
	}
	backlogs := map[ir.LedgerID]backlog{}
	var unknownCount uint64
	for _, stream := range s.Streams {
		unknownCount += stream.NeedsResolution
		merged := backlogs[stream.Stream.Destination]
		backlogs[stream.Stream.Destination] = backlog{
			messageCount: merged.messageCount + stream.Unsettled, oldestAge: max(merged.oldestAge, s.getAge(stream.OldestTime)),
			overdueAge: max(merged.overdueAge, s.getAge(stream.OverdueSince)), hasNoPath: merged.hasNoPath || stream.NoPath != "",
		}
	}
	output.emitGauge("unknown_outcomes", "Unsettled messages that wait for an administrator.", float64(unknownCount))
	for id, merged := range backlogs {
		destination := output.withLabels(prometheus.Labels{"destination": s.registry.GetLedgerName(id)})
		destination.emitGauge("backlog_messages", "Unsettled messages.", float64(merged.messageCount))
		destination.emitGauge("backlog_oldest_age_seconds", "Age of the oldest unsettled message.", merged.oldestAge)
		destination.emitGauge("backlog_overdue_seconds", "How long messages have been overdue, or 0.", merged.overdueAge)
		destination.emitFlag("backlog_no_path", "1 if messages have no allowed path for another attempt.", merged.hasNoPath)
	}
}

func (s *ledgerState) labelLink(output emitter, id ir.LinkID) emitter {
	profile := s.registry.GetProfile(id)
	protocol := profile.Link.Protocol
	if id.IsSettlement() {
		protocol = "settlement"
	}
	return output.withLabels(prometheus.Labels{"link": strconv.FormatUint(uint64(id), 10), "from": profile.From.Name, "to": profile.To.Name, "protocol": protocol})
}

func (s *ledgerState) emitLinks(output emitter) {
	output.emitGauge("link_backlog_limit_bytes", "Size of one outbox at which sends over its link are refused.", float64(s.limits.OutboxBytes))
	for _, outbound := range s.Outbound {
		link := s.labelLink(output, outbound.Link)
		link.emitGauge("link_backlog_batches", "Batches in the outbox that the receiver's cursor has not released.", float64(outbound.Next-outbound.First))
		link.emitGauge("link_backlog_bytes", "Size of the outbox.", float64(outbound.Bytes))
		link.emitGauge("link_oldest_age_seconds", "Age of the oldest batch in the outbox, or 0.", s.getAge(outbound.OldestTime))
		link.emitFlag("link_stalled", "1 if the oldest batch is older than the link's delays explain.", outbound.Stalled)
		link.emitCounter("link_sent_packets_total", "Packets put on the link.", outbound.Packets)
	}
	isEmitted := map[ir.LinkReport]bool{} // Both ends of a link may report the same fault.
	for _, avoided := range s.AvoidedLinks {
		if key := (ir.LinkReport{Link: avoided.Link, Fault: avoided.Fault}); !isEmitted[key] {
			isEmitted[key] = true
			s.labelLink(output, avoided.Link).withLabels(prometheus.Labels{"cause": avoided.GetCause()}).
				emitFlag("link_avoided", "1 while the ledger's messages avoid a link, which may be between other ledgers.", true)
		}
	}
	for _, inbound := range s.Inbound {
		link := s.labelLink(output, inbound.Link)
		link.emitCounter("link_received_packets_total", "Packets accepted from the link.", inbound.Packets)
		link.emitCounter("link_received_batches_total", "Batches accepted from the link.", inbound.Cursor)
		link.emitFlag("link_frozen", "1 if the link's protocol accepts nothing until an operator acts.", inbound.Status.Blocked != "")
		link.emitFlag("link_paused", "1 if an operator has paused the link.", s.registry.GetProfile(inbound.Link).Link.Paused)
		for event, count := range inbound.Status.Counters {
			link.withLabels(prometheus.Labels{"event": event}).emitCounter("link_events_total", "Events of the link's protocol, such as claims and challenges.", count)
		}
	}
}

func (s *ledgerState) emitChannels(output emitter) {
	var waitingCount, oldestAge float64
	for _, channel := range s.StalledChannels {
		waitingCount, oldestAge = waitingCount+float64(channel.Waiting), max(oldestAge, s.getAge(channel.Since))
	}
	output.emitGauge("stalled_channels", "Ordered channels that wait for a predecessor.", float64(len(s.StalledChannels)))
	output.emitGauge("stalled_channel_messages", "Messages that wait on those channels.", waitingCount)
	output.emitGauge("stalled_channel_oldest_age_seconds", "Longest wait among those channels, or 0.", oldestAge)
}

func (s *ledgerState) emitHistory(output emitter) {
	history := s.History
	output.emitGauge("history_bytes", "Size of the retained history.", float64(history.Bytes))
	output.emitGauge("history_quota_bytes", "Size to which archived history is pruned.", float64(s.limits.HistoryBytes))
	if cursor := history.ArchiveCursor; cursor > 0 {
		output.emitGauge("archive_lag_records", "History records that the archive lacks.", float64(history.Next-cursor))
		output.emitGauge("archive_lag_seconds", "Age of the oldest retained record that the archive lacks, or 0.", s.getAge(s.unarchivedTime))
		output.emitGauge("archive_limit_bytes", "Size of the history at which undecided messages are refused.", float64(history.LimitBytes))
		output.emitGauge("archive_lost_records", "Records after the archive cursor that are pruned.", float64(max(history.First, cursor)-cursor))
	}
}
