package mutation

import "github.com/fallowmere/hopgate/internal/sim"

func editGateway(fileName, oldText, newText string) Edit {
	return Edit{Path: "internal/gateway/" + fileName, Old: oldText, New: newText}
}

// listIncidentBugs returns the bugs that rollbacks, stolen keys, clock steps, foreign disks, full applications and
// cuts of agents reveal.
func listIncidentBugs() []Mutation {
	followClockStep := disableCondition("internal/ledger/clock/step.go", "if", "!c.limit.takeStep(step, now)")
	countOutage := Edit{Path: "protocol/optimistic/uptime.go", Old: "if !s.hasRulesV3() || gap", New: "if true || gap"}
	return []Mutation{
		newMutation("settlement_ignores_digest", sim.CheckFalseOutcome,
			editGateway("source/match.go", "case commitment == group.Commitment:", "case true:")),
		newMutation("status_ignores_digest", sim.CheckFalseOutcome,
			Edit{Path: "internal/inspect/digest.go", Old: "case isAny || own == digest:", New: "case true:"}),
		newMutation("unknown_outcome_fails", sim.CheckFalseOutcome,
			editGateway("source/scheduler_retry.go", "s.retry.SuspendMessage(&stream.Retry, g.current, sequence)",
				"s.finishMessage(stream, g, message, &header, ir.Outcome{Verdict: ir.VerdictExpired})")),
		newMutation("deferral_counts_as_execution", sim.CheckFalseOutcome,
			editGateway("destination/execute.go", "return waitApplication, nil",
				"d.decide(stream, packet, header, ir.Outcome{Verdict: ir.VerdictExecuted})\nreturn 0, nil")),
		newMutation("deferred_callback_dropped", sim.CheckCallback,
			editGateway("apphost/callback.go", "case err == nil:", "case err == nil || app.IsDeferral(err):")),
		newMutation("forged_predecessor_accepted", sim.CheckExecution,
			disableCondition("internal/gateway/destination/order.go", "case",
				"isRetained && digest != header.Extension.PredecessorDigest")),
		newMutation("clock_step_moves_block_time", sim.CheckBlockTime, followClockStep),
		newMutation("clock_step_shortens_window", sim.CheckWindow, followClockStep, Edit{
			Path: "internal/ledger/proposer.go", Old: "r.clock.TakeClockStep(p.lastBlockTime, r.machine.HasRulesV5())", New: "0",
		}),
		newMutation("outage_counts_towards_window", sim.CheckForgedClaim, countOutage),
		newMutation("unconfirmed_claim_stands", sim.CheckForgedClaim, Edit{
			Path: "internal/agent/optimisticagent/watcher_dispute.go",
			Old:  "(header != nil || l.isOverdue(claim))", New: "header != nil",
		}),
		newMutation("waiting_message_outlives_revocation", sim.CheckRevokedKeys,
			editGateway("destination/waiting.go", "_, err := d.block.Batch.CheckChain(packet, d.block.LedgerID)",
				"var err *ir.Error")),
		newMutation("attestor_cache_outlives_revocation", sim.CheckRevokedKeys,
			Edit{
				Path: "internal/agent/checker.go",
				Old:  "isEqual && c.host.IsValidatorEpochValid(checkpoint.Ledger, found.epoch)",
				New:  "isEqual",
			},
			disableCondition("internal/agent/checker.go", "for", "len(checked) > 1")),
		newMutation("forged_message_keeps_quota", sim.CheckFinalState,
			disableCondition("internal/gateway/registry.go", "if",
				"countInvalidations(g.block.Registry) > countInvalidations(before)")),
		newMutation("stream_advance_ignored", sim.CheckRemedy,
			editGateway("source/advance.go", "s.skipTo(stream, advance.Next)",
				"s.skipTo(stream, 0)")),
		newMutation("own_checkpoint_stops_ledger", sim.CheckFalseStop,
			editGateway("witness/rollback.go", "own != checkpoint", "own != checkpoint || true")),
		newMutation("stop_outlives_revocation", sim.CheckFalseStop,
			editGateway("witness/rollback.go", "validators.GetEpoch(known.Epoch).Revoked", "validators == nil")),
		newMutation("no_wait_for_witnesses", sim.CheckRollback,
			disableCondition("internal/ledger/witness/poll.go", "if", "!parts.Uptime.HasRunningMajority()")),
		newMutation("true_cursor_contradicts_ledger", sim.CheckFalseStop,
			editGateway("witness/accepted_statement.go", "stated.Sequence > e.chain.Links.GetCursor", "stated.Sequence >= e.chain.Links.GetCursor")),
		newMutation("true_delivery_stops_ledger", sim.CheckFalseStop,
			editGateway("witness/lost_delivery.go", `e.describeMissingBlock(checkpoint) != ""`, "true")),
		newMutation("restore_drops_served_blocks", sim.CheckDigest,
			Edit{Path: "internal/ledger/proof.go", Old: "|| !r.proposer.witnesses.IsBlocking() ||", New: "|| false &&"},
			Edit{
				Path: "internal/ledger/recovery/restore.go",
				Old:  "(restoreTerm, r.proof.GetIndex())", New: "(restoreTerm, r.config.Disk.State().GetPosition().Index)",
			}),
		newMutation("restore_executes_again", sim.CheckExecution,
			editGateway("destination/stream_ends.go", "d.markUnknown(stream, end.Next)", "")),
		newMutation("restore_ignores_scope", sim.CheckResponse,
			editGateway("restore/lost_work.go", "transaction.Incarnation < current:", "false:")),
		newMutation("foreign_disk_accepted", sim.CheckForeignDisk,
			disableCondition("internal/storage/identity.go", "if", "stored != expected")),
		newMutation("no_proxy_for_agents", sim.CheckSettlement,
			disableCondition("internal/ledger/ledgerclient/leader.go", "if", "isSearchLate")),
	}
}
