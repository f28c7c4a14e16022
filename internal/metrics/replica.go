package metrics

import (
	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/internal/transport"
)

func (e emitter) emitRole(status ledger.Status) {
	e.emitFlag("replica_leader", "1 if the replica leads its ledger.", status.Leader)
	e.emitFlag("replica_recovering", "1 if the replica is recovering its state from its peers.", status.Recovering)
	e.emitFlag("replica_diverged", "1 if the replica does not serve because no majority has its state.",
		status.Digests.DisputedHeight > 0)
}

func (e emitter) emitReplica(status ledger.Status) {
	e.emitRole(status)
	e.emitFlag("replica_awaits_restore", "1 if the ledger does not serve because too few replicas have their original disks, or waits for the permit of its restore.",
		status.AwaitsRestore || status.AwaitsPermit)
	e.emitGauge("replica_term", "Raft term.", float64(status.Term))
	e.emitGauge("replica_committed_height", "Height of the last committed block.", float64(status.CommittedHeight))
	e.emitGauge("replica_applied_height", "Height of the last applied block.", float64(status.AppliedHeight))
	e.emitGauge("replica_apply_lag_seconds", "How long the oldest block that is not applied has been final.", status.ApplyLag.Std().Seconds())
	e.emitGauge("replica_refused_clock_step_seconds",
		"On a leader, the median of the wall clocks minus block time, if block time does not follow it.",
		status.ClockOffset.Std().Seconds())
	e.emitGauge("replica_clock_offset_seconds", "The replica's wall clock minus block time.",
		status.OwnClockOffset.Std().Seconds())
	e.emitGauge("replica_diverged_peers", "Members whose state differed from the replica's at the last comparison.",
		float64(len(status.Digests.DifferingPeers)))
	e.emitGauge("replica_forwarded_agents", "Agents that reach this leader only through another replica.",
		float64(len(status.ForwardedAgents)))
	e.emitGauge("replica_tick_interval_seconds", "On a leader, the current time between ticks.", status.TickInterval.Seconds())
	e.emitGauge("replica_uncommitted_bytes", "Size of the proposed blocks that are not committed.", float64(status.UncommittedBytes))
	e.emitGauge("replica_pending_bytes", "Size of the committed blocks that are not applied.", float64(status.PendingBytes))
	e.emitGauge("replica_subscribers", "Subscriptions of agents to the replica's checkpoints.", float64(status.SubscriberCount))
	e.emitCounter("replica_blocks_applied_total", "Blocks applied.", status.BlocksApplied)
	e.emitCounter("replica_transactions_applied_total", "Transactions applied.", status.TransactionsApplied)
	e.emitCounter("replica_overload_refusals_total", "Transactions refused as overloaded.", status.OverloadRefusals)
	e.emitCounter("replica_elections_total", "Elections that the replica started.", status.Elections)
	e.emitCounter("replica_leader_changes_total", "Changes of leader that the replica saw.", status.LeaderChanges)
	e.emitCounter("replica_handovers_total", "Attempts of the replica to give the leadership to a less loaded member.", status.Handovers)
	e.emitCounter("replica_log_syncs_total", "Syncs of the Raft log to disk.", status.LogSyncs)
	e.emitCounter("replica_state_commits_total", "Commits of the state to disk.", status.StateCommits)
	e.emitCounter("replica_certificates_total", "Certificates collected.", status.Certificates)
	e.emitCounter("replica_signature_timeouts_total", "Certificates for which the preferred signers were too slow.", status.SignatureTimeouts)
	e.emitCounter("replica_snapshots_sent_total", "Snapshots sent to peers.", status.SnapshotsSent)
	e.emitCounter("replica_snapshots_installed_total", "Snapshots installed from peers.", status.SnapshotsInstalled)
	e.emitCounter("replica_disk_resets_total", "Times that the replica discarded its state.", status.DiskResets)
	e.emitCounter("replica_malformed_frames_total", "Frames that were undecodable or that their sender may not send.", status.MalformedFrames)
}

func (e emitter) emitTransport(statistics transport.Statistics) {
	e.emitGauge("transport_connections", "Open connections to other processes.", float64(statistics.Connections))
	e.emitCounter("transport_connection_failures_total", "Failed dials and accepts.", statistics.ConnectionsFailed)
	e.emitCounter("transport_sent_frames_total", "Frames sent.", statistics.FramesSent)
	e.emitCounter("transport_sent_bytes_total", "Bytes of the frames sent.", statistics.BytesSent)
	e.emitCounter("transport_received_frames_total", "Frames received.", statistics.FramesReceived)
	e.emitCounter("transport_received_bytes_total", "Bytes of the frames received.", statistics.BytesReceived)
	e.emitCounter("transport_dropped_frames_total", "Frames dropped because their peer was unreachable or slow.", statistics.FramesDropped)
}

func (e emitter) emitLoad(load actor.Load) {
	e.emitGauge("process_run_queue_ratio", "Time waited for a CPU divided by CPU time, in the last 10 s.", load.RunQueueRatio)
	e.emitGauge("process_event_loop_busy_ratio", "Fraction of the last 10 s in which an event ran.", load.LoopBusyFraction)
	e.emitGauge("machine_cpu_cores", "Cores that the process may use, or 0 if unknown.", load.Cores)
	e.emitGauge("machine_cpu_utilization_ratio", "Fraction of those cores that was not idle in the last 10 s.", load.Utilization)
}
